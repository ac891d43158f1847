# The local cluster supervisor

Tests, benchmarks and `dev up` all start up to 72 replica processes, kill and pause them, and run
side by side on one machine. Figures are from the `dev` build profile on a shared 32-core machine
with a load average of 10 to 35. Options without a figure were rejected by reasoning, not built.

## No replica outlives its supervisor

| Option | Result |
|---|---|
| Kill the children in a signal handler or destructor | Misses SIGKILL and `panic = "abort"` |
| Replicas exit when a pipe from the supervisor closes | A paused replica cannot react, and the server would carry test code |
| `PR_SET_PDEATHSIG` with SIGKILL, from a runtime's worker or blocking thread | The signal follows the spawning *thread*, so a retired pool thread would kill healthy replicas |
| The same from one dedicated thread, plus destructors (chosen) | After SIGKILL of a supervisor with 20 replicas, one of them paused, none was alive a second later |

The last needs one `unsafe` block, for `pre_exec`. Other systems get only the destructors. A killed
supervisor leaves its runtime directory in `/dev/shm`, so the next one removes those whose lock is free.

`dev up` with 3 x 7 replicas serves after 1.2-1.3 s (three runs), or 3.4-3.8 s on 2 cores, and stops
in about 0.1 s. The new directory takes 256 MB.

## Ports

Binding port 0 and passing the number on is not enough: while a replica is killed, the kernel may
give its port to any outgoing connection or parallel test. A cluster instead takes a range below the
ephemeral ports and listens on one spare port in it. Unlike a lock file, that claim covers all users
and ends with the process.

## Isolating a replica

Firewall rules and network namespaces need root. A switch inside the server would test the switch
rather than the sockets. A TCP proxy for each ordered pair of replicas needs neither, but costs a
hop. Median latency of 1,000 sequential writes to the leader of 7 replicas, run alternately:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Direct | 1.40 ms | 1.65 ms | 1.52 ms |
| Proxies | 2.22 ms | 2.01 ms | 1.67 ms |

So proxies are off unless `--peer-proxies` asks for them. They stall a connection instead of closing
it, because a close triggers the fast failover that a real partition would not. They can also block
only a replica's inbound traffic, which makes a leader replicate a write that it can never acknowledge.

## Do the cluster tests detect faults?

| Planted bug | Detected by |
|---|---|
| Reads skip ReadIndex | Both tests in `failover.rs` |
| The leader ignores ids that it has proposed but not yet executed | The race test in `idempotency.rs` |

## What went wrong

- The report of an exited replica showed the last 20 lines of its log. At the first real panic,
  `RUST_BACKTRACE` was set and all 20 were stack frames. The tail now omits frames.
- The hot account test started its local traffic once the replay had begun. The pacer admits 5,000
  credits in milliseconds, so the test could pass without any overlap. It now spreads the local
  traffic over the whole wait.
