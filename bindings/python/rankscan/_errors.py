"""One exception class for each status code."""

from collections.abc import Sequence


class Error(Exception):
    """A failed call. Unless the outcome is unknown, every rank raises the same class with the same attributes."""

    code = "unknown"

    def __init__(self, message: str, sequence: int = 0, failed_ranks: Sequence[int] = (),
                 is_transient: bool = False) -> None:
        super().__init__(message)
        self.message = message
        self.sequence = sequence
        self.failed_ranks = tuple(failed_ranks)
        self.is_transient = is_transient


class CallTimeoutError(Error):
    """A rank did not reach the call within the timeout."""

    code = "timeout"


class RankFailedError(Error):
    """A rank exited without closing the communicator."""

    code = "rank-failed"


class CallInterruptedError(Error):
    """A rank's wait was interrupted, such as by Ctrl-C."""

    code = "interrupted"


class OperatorFailedError(Error):
    """The operator raised an exception or overflowed."""

    code = "operator-failed"


class MismatchError(Error):
    """The ranks made different calls."""

    code = "mismatch"


class InvalidArgumentError(Error):
    """A rank passed an invalid argument."""

    code = "invalid-argument"


class ResourceExhaustedError(Error):
    """A rank lacked memory or file descriptors."""

    code = "resource-exhausted"


class NoQuorumError(Error):
    """This host reached no majority, so the outcome on other ranks is unknown."""

    code = "no-quorum"


class EvictedError(Error):
    """The other hosts continued without this one, so their outcome is unknown."""

    code = "evicted"


class UnavailableError(Error):
    """connect(), recover() or split() could not assemble all ranks."""

    code = "unavailable"


_ERROR_CLASSES = {error_class.code: error_class for error_class in Error.__subclasses__()}


def make_error(code: str, message: str, sequence: int, failed_ranks: Sequence[int], is_transient: bool) -> Error:
    return _ERROR_CLASSES.get(code, Error)(message, sequence, failed_ranks, is_transient)
