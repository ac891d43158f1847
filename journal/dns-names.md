# DNS names of replicas

`hosts` took only IP addresses, so moving a host meant editing every other host's configuration.

| Resolve | Why not |
|---|---|
| In `init` | The authority has no network, and a later change would be missed |
| At the start | A DNS outage would block restarts, and a change would need one everywhere |
| At each connection attempt | Attempts at a dead replica repeat many times a second, and a failover would wait for DNS |
| In the background, keeping the last address (chosen) | A change takes up to 10 s |

A host does not bind its own name, which Debian maps to 127.0.1.1. `[advertise]` keeps IP addresses,
because the state machine validates them, and a change there needs a protocol version. Real clusters
were tested only with `localhost`; a changing or failing name only with a stub resolver.
