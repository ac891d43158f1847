//! Targets for the files that an auditor may get from a dishonest party.

use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::Arbitrary;
use base64::prelude::{BASE64_STANDARD, Engine as _};
use bytes::Bytes;
use serde_json::Value;
use zledger_audit::{
    Evidence, EvidenceDocument, Manifest, RegionExport, ReplayOptions, ReplayReport, replay_export,
};
use zledger_merkle::MemoryTree;
use zledger_types::encoding::Format;
use zledger_types::{
    BlockPage, Event, ExportedBlock, Genesis, Hash, Principal, SignedTreeHead, Signer,
    TreeHeadClaim,
};

use crate::cluster::Cluster;
use crate::documents::{Part, edit_document, edit_evidence};
use crate::edit::{Edits, select_item};
use crate::fixture::{create_request, run_workload};

/// The part of an export to edit.
#[derive(Arbitrary, Clone, Copy, Debug, PartialEq)]
pub enum ExportPart {
    Manifest,
    /// The bytes of a region's file, with its length prefixes.
    BlocksFile,
    /// One event, after which the chain is hashed and signed again.
    Event(u8),
}

#[derive(Clone)]
struct RegionHistory {
    signer: Arc<Signer>,
    statement: TreeHeadClaim,
    blocks: Vec<ExportedBlock<'static>>,
}

/// An export that is edited in any way must give a report or an error.
pub fn replay_edited_export((selector, part, edits): (u8, ExportPart, Edits)) {
    static EXPORT: LazyLock<(Arc<Genesis>, Vec<RegionHistory>)> = LazyLock::new(|| {
        let mut cluster = Cluster::new(2, 1, Box::new(|_, _| Vec::new()));
        run_workload(&mut cluster);
        let histories: Vec<_> = (0..2).map(|index| read_history(&mut cluster, index)).collect();
        let report = replay_files(&cluster.genesis, encode_files(&cluster.genesis, &histories));
        assert!(
            report.is_some_and(|report| report.findings.is_empty()),
            "the unedited export is valid"
        );
        (cluster.genesis.clone(), histories)
    });
    let (genesis, mut histories) = EXPORT.clone();
    let region_index = usize::from(selector) % histories.len();
    if let ExportPart::Event(selector) = part {
        let history = &mut histories[region_index];
        let mut events: Vec<_> =
            history.blocks.iter_mut().flat_map(|block| &mut block.events).collect();
        let event = events.swap_remove(usize::from(selector) % events.len());
        let Ok(edited) = Event::decode(&edits.apply(&event.encode())) else { return };
        *event = edited;
        rebuild_chain(history, genesis.id());
    }
    let mut files = encode_files(&genesis, &histories);
    match part {
        ExportPart::Manifest => files[0].1 = edits.apply(&files[0].1),
        ExportPart::BlocksFile => {
            files[1 + region_index].1 = edits.apply(&files[1 + region_index].1)
        }
        ExportPart::Event(_) => {}
    }
    replay_files(&genesis, files);
}

/// Evidence that verifies after an edit must still name the region that signed it.
pub fn verify_evidence((selector, part, edits): (u8, Part, Edits)) {
    static VECTORS: LazyLock<(Genesis, Vec<Value>)> = LazyLock::new(|| {
        let genesis = serde_json::from_str(include_str!("../../../test-vectors/trust-root.json"));
        let vectors = serde_json::from_str(include_str!("../../../test-vectors/evidence.json"));
        let (genesis, mut vectors): (_, Vec<Value>) = (genesis.unwrap(), vectors.unwrap());
        vectors.retain(|vector| vector["valid"] == true);
        (genesis, vectors)
    });
    let (genesis, vector) = (&VECTORS.0, select_item(&VECTORS.1, selector));
    let verdict = match part {
        Part::Inner => edit_evidence::<Evidence>(&vector["evidence"], &edits)
            .and_then(|evidence| evidence.verify(genesis).ok()),
        Part::Outer => {
            let bytes = BASE64_STANDARD.decode(vector["evidence"].as_str().unwrap()).unwrap();
            let document = EvidenceDocument::new(&Evidence::decode(&bytes).unwrap(), genesis);
            let document = serde_json::to_value(document.unwrap()).unwrap();
            edit_document::<EvidenceDocument>(&document, part, &edits)
                .and_then(|document| Some(document.verify(genesis).ok()?.verdict))
        }
    };
    assert!(verdict.is_none_or(|verdict| vector["region"] == verdict.region));
}

fn read_history(cluster: &mut Cluster, index: usize) -> RegionHistory {
    let signer = cluster.members[index].signer.clone();
    let mut read_body = |uri: String| -> Bytes {
        let request = create_request(uri.as_bytes(), Vec::new()).unwrap();
        let (status, body) = cluster.send_request(index, Principal::Auditor, request);
        assert_eq!(status, 200, "{uri}: {body:?}");
        body
    };
    let reply = read_body(format!("/v1/audit/statement?nonce={}", signer.ledger));
    let reply: Value = serde_json::from_slice(&reply).unwrap();
    let bytes = BASE64_STANDARD.decode(reply["statement"].as_str().unwrap()).unwrap();
    let statement = SignedTreeHead::decode(&bytes).unwrap().statement;
    let (mut blocks, last) = (Vec::new(), statement.blocks.size);
    while (blocks.len() as u64) < last {
        let page = read_body(format!("/v1/audit/blocks?first={}&last={last}", blocks.len() + 1));
        blocks.extend(BlockPage::decode(&page).unwrap().0);
    }
    RegionHistory { signer, statement, blocks }
}

fn rebuild_chain(history: &mut RegionHistory, mut previous: Hash) {
    let mut headers = MemoryTree::default();
    for ExportedBlock { header, events } in &mut history.blocks {
        let leaves = zledger_types::compute_event_leaves(events, 0).unwrap_or_default();
        (header.previous, header.events) = (previous, MemoryTree::from_leaves(leaves).head());
        previous = header.compute_hash();
        headers.push(previous);
    }
    history.statement.blocks = headers.head();
}

/// Returns the name and contents of the manifest, then of each region's file.
fn encode_files(genesis: &Genesis, histories: &[RegionHistory]) -> Vec<(String, Vec<u8>)> {
    let (mut regions, mut files) = (Vec::new(), Vec::new());
    for (region, RegionHistory { signer, statement, blocks }) in
        genesis.regions().iter().zip(histories)
    {
        let pages = blocks.chunks(16).map(|blocks| BlockPage(blocks.to_vec()).encode());
        let records = pages.flat_map(|page| [(page.len() as u32).to_le_bytes().into(), page]);
        let bytes: Vec<u8> = records.flatten().collect();
        let signature = signer.sign(statement.compute_hash());
        let signed = SignedTreeHead { statement: *statement, signature };
        regions.push(RegionExport {
            region: region.name.clone(),
            statement: BASE64_STANDARD.encode(signed.encode()),
            start_height: 0,
            height: statement.blocks.size,
            byte_count: bytes.len() as u64,
        });
        files.push((format!("{}.blocks", region.name), bytes));
    }
    let (member_sets, omissions, start_roots) = Default::default();
    let manifest =
        Manifest { version: 1, ledger: genesis.id(), regions, member_sets, omissions, start_roots };
    files.insert(0, ("manifest.json".into(), serde_json::to_vec(&manifest).unwrap()));
    files
}

fn replay_files(genesis: &Genesis, files: Vec<(String, Vec<u8>)>) -> Option<ReplayReport> {
    let directory = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        std::fs::write(directory.path().join(name), bytes).unwrap();
    }
    let options = ReplayOptions {
        work_directory: directory.path().to_owned(),
        hash_thread_count: NonZeroUsize::MIN,
        save_interval: Duration::MAX,
        state_key: [0; 16],
        tables: zledger_audit::TableOptions::default(),
    };
    replay_export(directory.path(), genesis, &options, |_, _| ControlFlow::Continue(())).ok()
}
