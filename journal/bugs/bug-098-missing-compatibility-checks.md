# Bug 98: release 0.2.0 had no compatibility check, and checks could pass without running

**Found by** a review of the tests.

| Gap | Fix |
|---|---|
| No fixture of 0.2.0 | `crates/cli/tests/fixtures/0.2.0.tar.gz`, written by the unchanged programs of `0dfa02b` before any format changed. It adds ISO 20022 payments and a bank limit, and the clients' keys that its trust root lists |
| `checks/upgrade` started only from 0.1.0 | It upgrades both releases under load. Afterwards it resends a pacs.008 and repeats a labelled and an unlabelled import of the old release, and requires each to be paid once |
| `checks/iso20022/run` counted as passed without its samples | It exits with 77, which `.ci/run` prints as `SKIPPED` |
| `checks/upgrade/run` passed if its filter matched no test | It requires one passed test |
| The check of the auditor's dependencies passed if `cargo tree` failed | The command's failure now ends the script |

**Tests.** `compatibility::release_0_2_0_is_opened_verified_and_continued` and
`upgrade::previous_release_is_upgraded_under_load`.

The new set has four mirror layers in `fra`, which 0.2.0 itself merges at the next start. The test
therefore accepts the removal of a mirror data file once its successor exists. The link is cut at that
time, so the remote reads that the test compares can only come from the stored layers.
