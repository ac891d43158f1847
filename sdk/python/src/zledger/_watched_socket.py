"""TLS sockets whose blocking calls a callback can interrupt, without another thread."""

import ssl
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import TYPE_CHECKING, TypeVar

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

POLL_SECONDS = 0.02

Result = TypeVar("Result")
Watcher = Callable[[float], None]
"""Takes the seconds for which a socket has been blocked. Raises `OSError` to end the wait."""

_current_watcher: ContextVar[Watcher | None] = ContextVar("watcher", default=None)


@contextmanager
def watch_sockets(watcher: Watcher | None) -> Iterator[None]:
    """Call `watcher` periodically while this thread is blocked on a `WatchedSocket`."""
    token = _current_watcher.set(watcher)
    try:
        yield
    finally:
        _current_watcher.reset(token)


class WatchedSocket(ssl.SSLSocket):
    """A value for `SSLContext.sslsocket_class`. OpenSSL can repeat a call that timed out."""

    def do_handshake(self, block: bool = False) -> None:  # noqa: FBT001, FBT002 (an override)
        handshake = super().do_handshake
        self._run_watched(lambda: handshake(block))

    def recv(self, buflen: int = 1024, flags: int = 0) -> bytes:
        receive = super().recv
        return self._run_watched(lambda: receive(buflen, flags))

    def send(self, data: "ReadableBuffer", flags: int = 0) -> int:
        send = super().send
        return self._run_watched(lambda: send(data, flags))

    def _run_watched(self, operation: Callable[[], Result]) -> Result:
        watcher, timeout, start_time = _current_watcher.get(), self.gettimeout(), time.monotonic()
        if watcher is None or not timeout:
            return operation()
        try:
            while (remaining_seconds := start_time + timeout - time.monotonic()) > POLL_SECONDS:
                self.settimeout(POLL_SECONDS)
                try:
                    return operation()
                except TimeoutError:
                    watcher(time.monotonic() - start_time)
            self.settimeout(max(remaining_seconds, 1e-3))
            return operation()
        finally:
            self.settimeout(timeout)
