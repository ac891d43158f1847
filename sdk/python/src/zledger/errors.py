"""The errors of the client. A write took no effect unless it raises `OutcomeUnknownError`.

A rejection, such as for insufficient funds, is not an error but a recorded outcome.
"""

from .models import Problem


class ZledgerError(Exception):
    """The base class of this package's errors."""


class RefusedError(ZledgerError):
    """The server answered with a problem document, and the call changed nothing."""

    def __init__(self, problem: Problem) -> None:
        """Keep `problem`, whose `code` identifies the cause."""
        super().__init__(problem)
        self.problem = problem


class UnavailableError(ZledgerError):
    """No replica served the request before the timeout, and the call changed nothing."""


class OutcomeUnknownError(ZledgerError):
    """The write may have taken effect, or may still. Resend it with the same id to find out."""


class InvalidReplyError(ZledgerError):
    """A reply is malformed, or contradicts its request or its receipt."""


class InvalidReceiptError(InvalidReplyError):
    """A receipt is malformed, is not signed by the ledger, or proves something else."""


class UnknownKeyError(InvalidReceiptError):
    """A signature is not that of a known key. A later member set can make it valid."""
