# Bug 127: connections between replicas outlived their certificates

**Found by** a review of the assumptions about libraries.

**How it showed.** A replica whose certificate had expired kept voting and kept its sessions.

**Cause.** TLS checks a certificate only in the handshake.

**Fix.** Both transports close a connection when the peer's certificate expires. The timer is monotonic
from the handshake on, so a clock that jumps closes nothing.

**Test.** `membership::certificates::connections_between_replicas_end_when_their_certificates_expire`.

**Cost.** A region whose certificates all expire stops then, instead of at its next reconnection.
