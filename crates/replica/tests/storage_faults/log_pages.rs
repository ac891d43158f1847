//! The pages of the log that a backup copies contain only committed blocks.

use std::sync::Arc;

use zledger_consensus::{Entry, LogSource};
use zledger_replica::LogPage;
use zledger_storage::Log;
use zledger_types::encoding::Format;
use zledger_types::service::ServiceError;
use zledger_types::{Block, QuarantineKind};

use crate::corruption::rewrite_log;
use crate::region::{LOG_OPTIONS, Region, build_transfer, get_account};

/// Stops replica 0, applies `edit` to its block with transfer 77, and starts it without a scrub.
/// Returns the entries up to the one after that block, as they were before.
fn restart_with_edited_block(region: &mut Region, edit: fn(&mut Block)) -> Vec<Entry> {
    region.kill(0);
    let disk = region.machines[0].disk.clone();
    let (_, log) = Log::open(Arc::new(disk.clone()), LOG_OPTIONS).unwrap();
    let mut entries = log.read_entries(1, log.get_last_index() + 1, u64::MAX).unwrap();
    let has_transfer = |entry: &Entry| entry.payload.windows(13).any(|it| it == b"transfer 0077");
    let index = entries.iter().position(has_transfer).unwrap();
    let mut block = Block::decode(&entries[index].payload).unwrap();
    edit(&mut block);
    rewrite_log(&disk, &entries[index].payload, &block.encode());
    region.wait_for_leader();
    region.machines[0].is_maintenance_stalled = true;
    region.start(0);
    region.wait_until("replica 0 is ready", |region| region.is_ready(0));
    entries.truncate(index + 2);
    entries
}

fn read_page(region: &mut Region, entries: &[Entry]) -> Result<Vec<Entry>, ServiceError> {
    let heights = entries[0].index..=entries[entries.len() - 1].index;
    let service = region.get_service(0);
    Ok(LogPage::decode(&region.run_to_completion(service.read_log(heights))?).unwrap().0)
}

#[test]
fn page_of_an_unchanged_log_starts_at_any_height() {
    let mut region = Region::create(3, 600);
    let entries = restart_with_edited_block(&mut region, |_| {});
    for expected in (0..entries.len()).map(|start| &entries[start..]) {
        assert_eq!(read_page(&mut region, expected).unwrap(), expected);
    }
}

#[test]
fn page_with_a_rewritten_block_is_refused() {
    let edits: [fn(&mut Block); 4] = [
        |block| block.requests[0] = build_transfer(7777, get_account(0, 2)),
        |block| block.is_signing_point ^= true,
        |block| block.time_ms += 1,
        |block| block.time_ms = 0,
    ];
    for (edit_index, edit) in edits.into_iter().enumerate() {
        for starts_at_block in [false, true] {
            let mut region = Region::create(3, 600);
            let entries = restart_with_edited_block(&mut region, edit);
            let start = if starts_at_block { entries.len() - 2 } else { 0 };
            let result = read_page(&mut region, &entries[start..]);
            assert!(result.is_err(), "the page was served after edit {edit_index}");
            region.run_for(100);
            let quarantine = region.get_status(0).storage.quarantine.unwrap();
            assert_eq!(quarantine.kind, QuarantineKind::RewrittenBlock);
        }
    }
}
