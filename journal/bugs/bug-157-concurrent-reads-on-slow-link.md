# Concurrent reads timed out on a slow link

**Found by.** An independent test of the fixes of the clients.

**Symptom.** At 1 Mbit/s, an import with eight payers reported that the region is unavailable.

**Cause.** It read eight full pages at once, and each had the timeouts of a reply that has the whole
link.

**Fix.** On a slow link, the client times out only if no reply on the connection advances. The search
reads small first pages concurrently and full pages one at a time, because the replica also times each
reply.

**Tests.** `slow_step_times_out_only_if_no_reply_advances`.

**Cost.** Long statements of several payers are no longer read in parallel.
