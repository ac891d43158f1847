//! Holds that a stopped channel has skipped, and that end many segments after later ones.

use zledger_state::ResolvedRun;

use super::*;

const PEER: RegionId = RegionId(1);
const SKIPPED_COUNT: usize = 200;

impl Model {
    fn edit_view(&mut self, edit: impl FnOnce(&mut view::RegionView)) {
        edit(Arc::make_mut(self.next_view.insert(self.history.get_view())));
    }
}

#[test]
fn feeds_and_statements_have_a_skipped_hold_as_open_until_its_release() {
    let mut model = Model::new();
    while model.channels[0].0.len() < SKIPPED_COUNT {
        model.append_block();
    }
    // The links are down during the first 1,500 blocks.
    assert_eq!(std::mem::replace(&mut model.channels[0].1, SKIPPED_COUNT), 0);
    let sequences = 0..SKIPPED_COUNT as u64;
    model.edit_view(|view| view.channels[1].closure.skipped.push(sequences.clone()));
    (0..4000).for_each(|_| model.append_block());
    model.check_reads();

    let transfers = model.channels[0].0[..SKIPPED_COUNT].to_vec();
    transfers.iter().for_each(|transfer| _ = model.expect_entry(EntryKind::Release, transfer));
    let outcomes = OutcomeBatch { count: SKIPPED_COUNT as u32, ..OutcomeBatch::default() };
    let (command, height) =
        (Command::DeliverLateOutcomes(PEER, 0, outcomes.clone()), model.history.get_height() + 1);
    let run = ResolvedRun { outcomes, refunded: Vec::new(), skips: Vec::new(), was_skipped: true };
    model.add_command(command, CommandResult::ResolvedRuns(vec![run]));
    model.edit_view(|view| {
        view.channels[1].closure.skipped.clear();
        let readmissions = &mut Arc::make_mut(&mut view.administration).readmissions;
        readmissions.add_late_ending(PEER, sequences, height);
    });
    model.finish_block();
    for block_count in [0, 600] {
        (0..block_count).for_each(|_| model.append_block());
        (0..5).for_each(|_| model.check_reads());
    }
    model.run_maintainer(&mut ActivityMaintainer::default(), usize::MAX);
    (0..5).for_each(|_| model.check_reads());
    model.verify_index().unwrap();
}
