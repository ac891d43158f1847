# Bug 290: open finds of the last independent tests

**Found by** independent tests of imports, clocks and storage, on real processes of commit 0f25c36. No fix was tried, for lack
of time. The README of 0.3.0 listed each, and named the two that had a test.

| Find | Cause, as far as the finder traced it |
|---|---|
| A reduced fraction is paid again | Both references count as values of one notation |
| A retry hides a labelled payment from `--resume` | The retry skips the comparison, and its reservation moves the later one's start |
| `--resume` refuses the next date range; a regression | Such references are not read as one notation |
| A killed import of two regions is refused both ways; a regression | A find that 6694f93 had fixed returned with d7b4b96 |
| A paused leader with a clock ahead settles expired deadlines | `detect_pause` compares with the leader's own wall clock |
| Restarted followers beside a paused minority book early | Not recorded here |
| A follower that reaches only its leader refuses timed payments; a regression | Since e5f9dea it needs a majority's clocks itself |
| A drain limit ends when clocks are corrected | Not recorded here |
| A short read fault on a majority needs a restore | Unreadable identities are overwritten as behind |
| A later rejoin deletes `retained-*` | Only the first rejoin after the false attestation keeps them |
