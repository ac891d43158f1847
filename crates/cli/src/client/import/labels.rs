//! Records in the ledger which file was imported under a `--label`.
//!
//! A row's id depends on its content, so an edited row is a new payment, and only the user knows
//! whether it replaces one that was paid. The ledger is the only record that all machines share. An
//! import therefore first sends a *marker* to each of its banks and regions: a transfer that is
//! always rejected, whose id is derived from the label and whose reference has the file's digest.
//! Of two concurrent imports, only one can record that id.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use jiff::Timestamp;
use sha2::{Digest, Sha256};
use unicode_normalization::UnicodeNormalization;
use zledger_client::{
    Client,
    api::{AccountId, ProblemCode, Transfer, TransferRequest, Uuid},
};
use zledger_types::{Genesis, ProtocolVersion};

use super::{
    Rows,
    derived_ids::compute_id,
    earlier_debits::{Debit, SearchArguments, SearchScope, search_debits},
    sender::{PriorityClass, Sender, lookup_sent_transfers},
};

/// Changing what is hashed would hide the earlier markers.
const MARKER_DOMAIN: &str = "zledger import label 1";
/// The two highest account numbers. If they exist, the marker's deadline still rejects it.
const MARKER_ACCOUNT_NUMBERS: [u64; 2] = [99_999_999_999_998, 99_999_999_999_999];
const MARKERS_PER_LOOKUP: u64 = 64;
/// An unreachable region that has no row fails the import after this time.
const OTHER_REGION_TIMEOUT: Duration = Duration::from_secs(3);

/// The rows of one file under a label.
pub struct LabeledImport<'a> {
    label: &'a str,
    sender: &'a Sender<'a, TransferRequest>,
    rows: &'a Rows<TransferRequest>,
    /// The `reference` of this file's markers.
    reference: String,
}

/// The markers of one label, bank and region. They are numbered from 0, one for each file.
#[derive(Default)]
struct Markers {
    count: u64,
    last_reference: Option<String>,
}

/// The markers that must be recorded before the first row is sent.
#[derive(Default)]
pub struct NewMarkers<'a>(Vec<(&'a Client, TransferRequest)>);

impl<'a> LabeledImport<'a> {
    pub fn new(
        label: &'a str,
        sender: &'a Sender<'a, TransferRequest>,
        rows: &'a Rows<TransferRequest>,
    ) -> Self {
        let mut ids: Vec<_> = rows.items.iter().map(|transfer| transfer.id).collect();
        ids.sort_unstable();
        let digest = ids.iter().fold(Sha256::new(), Sha256::chain_update).finalize();
        let digest = u128::from_be_bytes(*digest.first_chunk().expect("SHA-256 has 32 bytes"));
        let reference = format!("zledger import marker, not a payment; file {digest:032x}");
        Self { label, sender, rows, reference }
    }

    /// Fails if the label was last used for another file and a row is not recorded, unless
    /// `allows_new_rows` is set. Also fails if it cannot find out.
    pub async fn check_rows(
        &self,
        genesis: &Genesis,
        allows_new_rows: bool,
        skipped_regions: &[String],
        search: &SearchArguments,
    ) -> Result<NewMarkers<'a>> {
        let lanes = self.sender.list_partitions();
        let reads = lanes.iter().map(|lane| self.read_markers(&lane.client, &lane.region));
        let markers = try_join_all(reads).await?;
        let is_this_file = |it: &Markers| it.last_reference.as_ref() == Some(&self.reference);
        let has_other_file = markers.iter().any(|it| it.count > 0 && !is_this_file(it));
        if has_other_file || !markers.iter().any(is_this_file) {
            let recorded: HashSet<_> =
                self.sender.find_recorded_rows().await?.into_iter().collect();
            let indexes = 0..self.rows.items.len();
            let new_indexes: Vec<_> = indexes.filter(|index| !recorded.contains(index)).collect();
            if new_indexes.is_empty() {
                return Ok(NewMarkers::default());
            }
            if !allows_new_rows
                && (has_other_file
                    || !recorded.is_empty()
                    || self.has_marker_in_other_region(genesis, skipped_regions).await?
                    || self.has_unmarked_import(genesis, search).await?)
            {
                bail!(self.describe_new_rows(&new_indexes));
            }
        }
        let pairs = lanes.iter().zip(&markers).filter(|(_, markers)| !is_this_file(markers));
        Ok(NewMarkers(pairs.map(|(it, old)| (&it.client, self.build_marker(it, old))).collect()))
    }

    fn describe_new_rows(&self, indexes: &[usize]) -> String {
        format!(
            "the label {:?} was used before, and {} of {} rows, from line {} on, are not known to \
             be in that file. A row that differs in any way, even in an invisible character or its \
             deadline, would be paid again.\n  \
             If those rows are further payments, pass --allow-new-rows, or import them under a new \
             --label.\n  \
             If they are payments of the earlier file, import that file.",
            self.label,
            indexes.len(),
            self.rows.items.len(),
            self.rows.lines[indexes[0]]
        )
    }

    /// Labels that differ only in case, white space, invisible characters or Unicode form share
    /// their markers.
    fn compute_marker_id(&self, number: u64) -> Uuid {
        let characters = self.label.nfkc().flat_map(char::to_lowercase);
        let label: String = characters.filter(|&it| is_visible(it)).collect();
        let hasher = Sha256::new_with_prefix(MARKER_DOMAIN).chain_update(number.to_le_bytes());
        let digest = hasher.chain_update(label).finalize();
        Uuid::new_v8(*digest.first_chunk().expect("SHA-256 has 32 bytes"))
    }

    fn build_marker(&self, lane: &PriorityClass, earlier: &Markers) -> TransferRequest {
        let [debit_account, credit_account] =
            MARKER_ACCOUNT_NUMBERS.map(|number| AccountId::new(&lane.region, lane.bank, number));
        TransferRequest {
            id: self.compute_marker_id(earlier.count),
            debit_account,
            credit_account,
            amount: "0.01".into(),
            currency: "EUR".into(),
            reference: Some(self.reference.clone()),
            deadline: Some(Timestamp::UNIX_EPOCH),
        }
    }

    async fn read_markers(&self, client: &Client, region: &str) -> Result<Markers> {
        let mut markers = Markers::default();
        loop {
            let numbers = markers.count..markers.count + MARKERS_PER_LOOKUP;
            let ids: Vec<_> = numbers.map(|number| self.compute_marker_id(number)).collect();
            for marker in lookup_sent_transfers(client, region, &ids).await? {
                let Some(marker) = marker else { return Ok(markers) };
                markers = Markers { count: markers.count + 1, last_reference: marker.reference };
            }
        }
    }

    /// Finds an earlier file whose debit accounts were in another region. Fails if it finds none
    /// and a region does not answer.
    async fn has_marker_in_other_region(
        &self,
        genesis: &Genesis,
        skipped_regions: &[String],
    ) -> Result<bool> {
        let lanes = self.sender.list_partitions();
        let mut visited: HashSet<_> = lanes.iter().map(|it| (it.bank, &*it.region)).collect();
        let regions = genesis.regions().iter().filter(|it| !skipped_regions.contains(&it.name));
        let pairs = regions.flat_map(|it| lanes.iter().map(move |lane| (lane, it.name.as_str())));
        let pairs = pairs.filter(|&(lane, region)| visited.insert((lane.bank, region)));
        let searches = pairs.map(async |(lane, region)| {
            let client = lane.client.with_timeout(OTHER_REGION_TIMEOUT);
            (region, self.read_markers(&client, region).await)
        });
        let mut errors = BTreeMap::new();
        for (region, result) in join_all(searches).await {
            match result {
                Ok(markers) if markers.count > 0 => return Ok(true),
                Ok(_) => {}
                Err(error) => _ = errors.insert(region, error),
            }
        }
        let causes = errors.iter().map(|(region, error)| format!("{region} ({error})"));
        let options = errors.keys().map(|region| format!("--skip-region {region}"));
        ensure!(
            errors.is_empty(),
            "cannot check whether the label {:?} was used in {}.\n  \
             If no file under this label had a debit account there, pass {}.",
            self.label,
            Vec::from_iter(causes).join(", "),
            Vec::from_iter(options).join(" ")
        );
        Ok(false)
    }

    /// Finds an import under the label by release 0.1.0, which sent no marker.
    async fn has_unmarked_import(
        &self,
        genesis: &Genesis,
        search: &SearchArguments,
    ) -> Result<bool> {
        // That release cannot read a later trust root, and so has imported nothing.
        if genesis.protocol_version() > ProtocolVersion::V1 {
            return Ok(false);
        }
        let find_labeled = async |lane: &PriorityClass, debits: &[Debit]| {
            let ids: Vec<_> = debits.iter().map(|debit| debit.id).collect();
            let debits = lookup_sent_transfers(&lane.client, &lane.region, &ids).await?;
            Ok(debits.into_iter().flatten().any(|debit| self.is_labeled(debit)).then_some(()))
        };
        let (sender, transfers) = (self.sender, &self.rows.items);
        Ok(search_debits(sender, transfers, search, SearchScope::Banks, find_labeled)
            .await?
            .is_some())
    }

    fn is_labeled(&self, transfer: Transfer) -> bool {
        let request = TransferRequest::from(transfer);
        request.id == compute_id(self.label, &request, 0)
    }
}

/// Excludes white space, the soft hyphen, the byte-order mark, and joiners and direction marks.
fn is_visible(character: char) -> bool {
    !character.is_whitespace()
        && !matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

impl NewMarkers<'_> {
    /// Sends the markers in one order, so that two concurrent imports do not both fail.
    pub async fn record_markers(self) -> Result<()> {
        for (client, marker) in self.0 {
            let result = client.send_transfer(&marker).await;
            ensure!(
                !result.as_ref().is_err_and(|error| error.has_code(ProblemCode::IdConflict)),
                "another file is being imported under the same --label"
            );
            result.context("cannot record the --label")?;
        }
        Ok(())
    }
}
