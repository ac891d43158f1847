//! Decodes and hashes pages on several threads, and delivers them in order.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::Scope;

use zledger_merkle::compute_root;
use zledger_types::encoding::Format;
use zledger_types::{BlockPage, ExportedBlock, TreeHead, compute_event_leaves};

use super::Fault;
use crate::record_file::RecordFile;

/// Blocks whose events match their headers.
pub struct VerifiedPage {
    pub blocks: Vec<ExportedBlock<'static>>,
    pub end_offset: u64,
}

/// Iterates over the pages from `offset` on. The threads end when the iterator is dropped.
pub fn read_pages<'scope>(
    scope: &'scope Scope<'scope, '_>,
    file: &'scope RecordFile,
    offset: u64,
    thread_count: usize,
) -> impl Iterator<Item = Result<VerifiedPage, Fault>> {
    let start_worker = |worker_index| {
        let (sender, receiver) = sync_channel(1);
        scope.spawn(move || {
            if let Err(fault) = verify_pages(file, offset, (worker_index, thread_count), &sender) {
                _ = sender.send(Err(fault));
            }
        });
        receiver
    };
    let receivers: Vec<_> = (0..thread_count).map(start_worker).collect();
    (0..thread_count).cycle().map_while(move |index| receivers[index].recv().ok())
}

/// Handles every page whose index is `worker_index` modulo `thread_count`.
fn verify_pages(
    file: &RecordFile,
    mut offset: u64,
    (worker_index, thread_count): (usize, usize),
    sender: &SyncSender<Result<VerifiedPage, Fault>>,
) -> Result<(), Fault> {
    let mut owners = (0..thread_count).cycle();
    while offset < file.get_length() {
        if owners.next() != Some(worker_index) {
            offset = file.skip_record(offset)?;
            continue;
        }
        let start = offset;
        let BlockPage(blocks) =
            Format::decode(&file.read_record(&mut offset)?).map_err(|cause| {
                Fault::Hash(format!("the page at offset {start} is invalid: {cause}"))
            })?;
        verify_event_trees(&blocks)?;
        if sender.send(Ok(VerifiedPage { blocks, end_offset: offset })).is_err() {
            break;
        }
    }
    Ok(())
}

fn verify_event_trees(blocks: &[ExportedBlock]) -> Result<(), Fault> {
    for ExportedBlock { header, events } in blocks {
        let height = header.height;
        let leaves = compute_event_leaves(events, 0)
            .map_err(|cause| Fault::Hash(format!("block {height}: {cause}")))?;
        if header.events != (TreeHead { size: leaves.len() as u64, root: compute_root(&leaves) }) {
            return Err(Fault::Hash(format!(
                "the events of block {height} do not match its header"
            )));
        }
    }
    Ok(())
}
