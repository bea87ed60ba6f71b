"""What can go wrong. Each error means what the Java exception of its name does."""

from collections.abc import Iterable
from typing import Any


class KeelsonError(Exception):
    """The base of all of Keelson's errors."""


class AccessDeniedError(KeelsonError):
    """The certificate does not allow this."""


class BridgeError(KeelsonError):
    """The process that holds the connection could not start, or has ended."""


class CommitLostError(KeelsonError):
    """A take-over by the second site has lost the commit."""


class ConflictError(KeelsonError):
    """An update kept losing to others until its timeout."""


class ConstraintError(KeelsonError):
    """The commit would have given a table a duplicate key or a dangling reference."""

    def __init__(self, message: str, members: Iterable[int] = ()) -> None:
        super().__init__(message)
        self.members = list(members)
        """The ids of those that share the key, or of the first 100 that hold the reference."""


class DatabaseReplacedError(KeelsonError):
    """The database was restored from a backup, or a take-over lost what the call had seen."""


class InDoubtError(KeelsonError):
    """A commit was sent and its outcome is not known. It may have committed."""

    def __init__(self, message: str, transaction: str = "") -> None:
        super().__init__(message)
        self.transaction = transaction
        """What to pass to `Database.resolve`, on a new connection if the bridge died."""


class LimitExceededError(KeelsonError):
    """An object, a key, a sum or a transaction is too large."""


class LockedError(KeelsonError):
    """Somebody else has locked or claimed the object."""


class NoSuchObjectError(KeelsonError):
    """The object or the root does not exist."""


class OverloadedError(KeelsonError):
    """The cluster had no room for the call in time. It did nothing."""


class SnapshotTooOldError(KeelsonError):
    """The servers no longer have the versions that the transaction needs."""


class StaleValueError(KeelsonError):
    """A `put` would change a field that is no longer as in the value that it started from."""

    def __init__(self, message: str, fields: Iterable[str] = ()) -> None:
        super().__init__(message)
        self.fields = list(fields)
        """Their stored names."""


class UnavailableError(KeelsonError):
    """The cluster did not answer in time. The call did nothing."""


class WrongTypeError(KeelsonError):
    """An object does not fit its class, or a write would lose something that is stored."""


_BY_KIND: dict[str, type[Exception]] = {
    "BadCall": ValueError,
    **{error.__name__.removesuffix("Error"): error for error in KeelsonError.__subclasses__()},
}


def error_in(answer: dict[str, Any]) -> Exception:
    if answer["error"] == "InDoubt":
        return InDoubtError(answer["message"], answer["transaction"])
    if answer["error"] == "Constraint":
        return ConstraintError(answer["message"], answer["members"])
    if answer["error"] == "StaleValue":
        return StaleValueError(answer["message"], answer["fields"])
    return _BY_KIND.get(answer["error"], KeelsonError)(answer["message"])
