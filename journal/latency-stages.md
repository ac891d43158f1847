# The stages of a slow local write

A drain raises the local p99 from 4.8 to 7.9 ms at 600,000 holds and outcomes a second, and an outage alone raises it by
35% to 70%. `python3 scripts/measure_latency.py RUN_NUMBER` shows in which stage the slow requests wait. `RUNS` in the script lists
the variants. It has not been run at full size yet.

A phase's first line has the client's p50/p99 over all regions, the delivered holds and outcomes per second and region, the mean
execution time of a signing point's block (`sp`, in 0.1 ms), and the busy percentages of the lower and the upper half of the cores.
Line `m` has the mean stages of the median requests, and `s` those of the slowest 2%, in 0.1 ms:

| Stage | Until |
|---|---|
| `in` | The service has the request. It starts at the scheduled time, and so includes the load generator and HTTP |
| `look` | The id lookup and the checks have ended |
| `round` | The request's round starts |
| `send` | The replica that completes the majority starts its sync. It includes that replica's previous sync |
| `sync` | That sync ends |
| `ack` | The leader passes the block to its executor |
| `xwait` | The executor starts the block |
| `exec` | It ends the block |
| `wake` | The request's task runs again |
| `sign` | The receipt is signed |
| `out` | The client has the reply |
| `own` | Not a stage: the duration of the leader's own sync |

Line `c` has the causes for the slowest 2%, and after `|` for all requests. `kB` is the payload of the majority's last sync, `2sync` the
percentage in which that took two syncs, and `sp` the percentage that found the executor in a signing point's block at their commit.
The others count on the whole host, from the request's start for the length of the p50, so that a long request does not overlap more:
the percentage with a segment change (`seg`), an allocation, removal or directory sync (`meta`), a scrub step (`scrub`), a background
sync or direct write (`bgw`) and one of at least 200 kB (`big`), and the kB of device reads and read-ahead requests (`rdkB`).
