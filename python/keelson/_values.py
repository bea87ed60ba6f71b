"""Stored values that Python has no type of its own for."""

import enum
from collections.abc import Callable, Hashable, Mapping
from dataclasses import dataclass
from datetime import datetime
from typing import Annotated, Any, NamedTuple, NoReturn, TypeVar

C = TypeVar("C", bound=type)


class TimeKind(enum.Enum):
    LOCAL = enum.auto()
    OFFSET = enum.auto()


LocalDateTime = Annotated[datetime, TimeKind.LOCAL]
"""A `datetime` without a time zone. A plain `datetime` is Java's `Instant`."""

OffsetDateTime = Annotated[datetime, TimeKind.OFFSET]
"""A `datetime` that is stored with its offset from UTC."""


@dataclass(frozen=True)
class Document:
    """An object of any type, read whole without a class.

    One that was read is shared, so it holds tuples, and dicts that cannot be changed.
    """

    type: str
    fields: Mapping[str, Any]

    def replace(self, /, **changes: Any) -> "Document":
        """A copy with these fields changed or added."""
        return Document(self.type, {**self.fields, **changes})


class FrozenDict(dict[str, Any]):
    """It is a real dict, so that `json` and data frames take it."""

    __slots__ = ()

    def _refuse(self, *arguments: Any, **named: Any) -> NoReturn:
        raise TypeError(
            "What was read cannot be changed in place."
            " Use `document.replace(name=value)`, or `fields | {name: value}`"
        )

    __setitem__ = __delitem__ = __ior__ = _refuse
    clear = pop = popitem = setdefault = update = _refuse

    def __reduce__(self) -> tuple[Any, ...]:
        return FrozenDict, (dict(self),)


class StoredSet(tuple[Any, ...]):
    """In a `Document`: a set, or the pairs of a map whose keys are not text."""


class UnstatedArray(tuple[Any, ...]):
    """An array from an import or an early release, which may be a list or a set."""


class _EmptyNumber(enum.Enum):
    EMPTY_NUMBER = enum.auto()

    def __bool__(self) -> bool:
        return False


EMPTY_NUMBER = _EmptyNumber.EMPTY_NUMBER
"""In a `Document`: a field's number, flag or character that is empty."""


class Blanks(NamedTuple):
    """What a nested record's values do not say of its stored fields."""

    absent: dict[str, Hashable]
    """For each that is not stored, the content of what a factory gave for it, or None."""
    nones: dict[str, Any]
    """The stored form of each `None` that would be written in the other form."""


class UnknownFields:
    """As a field of a dataclass, carries the stored fields that the class does not declare.

    That of a nested record also says which of its fields were absent.
    """

    _source: tuple[int, int] | None = None
    """The origin of the reading that gave it, and its number there."""
    _blanks: Blanks | None = None

    def __init__(self, owner: type | None = None, stored: Mapping[str, Any] | None = None) -> None:
        self._owner = owner
        self._stored = dict(stored or {})

    def __eq__(self, other: object) -> bool:
        return isinstance(other, UnknownFields) and self._stored == other._stored

    def __hash__(self) -> int:
        return hash(frozenset(self._stored))

    def __repr__(self) -> str:
        return f"UnknownFields({', '.join(self._stored)})"


def stored_as(name: str) -> Callable[[C], C]:
    """Gives a dataclass a stored name other than its own."""

    def rename(cls: C) -> C:
        type.__setattr__(cls, "_keelson_name", name)
        return cls

    return rename


def stored_name(cls: type) -> str:
    return str(vars(cls).get("_keelson_name", cls.__name__))
