# A distant minority cost more than half of the timeout

**Found by.** An independent test of the fixes of the clients.

**Symptom.** With round trips of 450 ms and three of another region's seven replicas isolated, every new
label was refused.

**Cause.** Each hedged attempt opened its connection first, and only then started its share of the
timeout.

**Fix.** The first hedge opens the connections of a majority, and the handshakes of a hedge count toward
its share.

**Tests.** `first_hedge_connects_to_a_majority`.

**Cost.** A hedged call opens up to two more connections with seven replicas.
