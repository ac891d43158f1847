# m-fix1: tester5's finds 1 to 3, all fixed
1. The flow report counts the holds that a stopped channel skips as open. The index records the gaps between resolutions, so the unreleased `FlowTable` layout changed. Test: replica `hold_that_a_stopped_channel_skips_stays_open`.
2. `reconcile --require-final` without a period also needs the proof. With 0.3 replicas (no flows) it keeps the old check and prints that checkpoint as the proof. Test: cli `a_report_without_open_holds_is_final_only_with_a_proof`.
3. Activating version 4 records the deadlines of the open channel batch, so those holds expire (an execution rule of version 4). upgrading.md states the limit of 255. Test: state `activation_of_version_4_enables_the_expiry_of_the_open_channel_batch`.
No existing test changed. The changelog needs nothing: all three concern unreleased features.

## Left to do
- Not run: simulator seeds, checks/promises, the whole cluster suite, `--require-final` against real 0.3 replicas.
- Each skipped range in a period costs a flow report two more bounds (the blocks of one table each); not measured with many ranges.
