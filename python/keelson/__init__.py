"""Transactions on a Keelson database. The reference is python/README.md."""

from ._database import Aborted, Committed, Database, Unknown, connect
from ._errors import (
    AccessDeniedError,
    BridgeError,
    ConflictError,
    ConstraintError,
    DatabaseReplacedError,
    InDoubtError,
    KeelsonError,
    LimitExceededError,
    LockedError,
    NoSuchObjectError,
    OverloadedError,
    SnapshotTooOldError,
    UnavailableError,
    WrongTypeError,
)
from ._handles import Index, Query, Ref, RefSet, Root, Sum, Table
from ._launch import RELEASE as __version__
from ._tables import BoxIndex, KeyIndex, TableIndex
from ._transaction import Transaction, View
from ._values import (
    EMPTY_NUMBER,
    Document,
    LocalDateTime,
    OffsetDateTime,
    StoredSet,
    UnknownFields,
    UnstatedArray,
    stored_as,
)
from ._watch import Change, Watch

__all__ = [
    "EMPTY_NUMBER",
    "Aborted",
    "AccessDeniedError",
    "BoxIndex",
    "BridgeError",
    "Change",
    "Committed",
    "ConflictError",
    "ConstraintError",
    "Database",
    "DatabaseReplacedError",
    "Document",
    "InDoubtError",
    "Index",
    "KeelsonError",
    "KeyIndex",
    "LimitExceededError",
    "LocalDateTime",
    "LockedError",
    "NoSuchObjectError",
    "OffsetDateTime",
    "OverloadedError",
    "Query",
    "Ref",
    "RefSet",
    "Root",
    "SnapshotTooOldError",
    "StoredSet",
    "Sum",
    "Table",
    "TableIndex",
    "Transaction",
    "UnavailableError",
    "Unknown",
    "UnknownFields",
    "UnstatedArray",
    "View",
    "Watch",
    "WrongTypeError",
    "__version__",
    "connect",
    "stored_as",
]
