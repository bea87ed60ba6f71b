"""What turns the bridge's JSON into values of one declared type, and back."""

import reprlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Hashable
from functools import cached_property
from typing import Any

from ._errors import WrongTypeError
from ._identity import IdentityTable, distinct_copy
from ._values import Blanks, UnknownFields

Json = Any

Made = dict[tuple[int, int], object]
"""What default factories have given, by the id of each and the number of its call."""

FROM_FACTORIES: IdentityTable[Hashable] = IdentityTable()
"""The values that reads took from factories, each with its description."""

WITH_BLANKS: IdentityTable[Blanks] = IdentityTable()
"""The nested records that reads gave, if they have any blanks."""


class Reading:
    """One decoding of stored JSON."""

    def __init__(self, ref: Any = None, whole: Json = None, made: Made | None = None) -> None:
        """Is given an object's `Ref` and fields, unless nobody will see what it decodes.

        Decodings of one value as one class that share `made` get equal values from factories.
        """
        self.losses: list[str] = []
        """What the decoded value does not hold of the stored one, in words."""
        self._ref = ref
        self._id: int | None = None if ref is None else ref.id
        self._whole = whole
        self._made = {} if made is None else made
        self._calls: dict[int, int] = {}
        self._carriers = 0
        self._has_unknown_fields = False

    @cached_property
    def origin(self) -> int:
        """Equal for readings of one stored value as one class."""
        return hash((self._ref.target, repr(self._whole)))

    def make_default(
        self, factory: Callable[[], object], describe: Callable[[object], Hashable]
    ) -> object:
        if self._id is None or factory in (list, set, dict, tuple, frozenset):
            return factory()
        self._calls[id(factory)] = count = self._calls.get(id(factory), 0) + 1
        if (call := (id(factory), count)) not in self._made:
            self._made[call] = factory()
        try:
            value = distinct_copy(self._made[call])
        except TypeError:
            return factory()
        if value is not distinct_copy(value):  # Otherwise the program may hold it too.
            FROM_FACTORIES.add(value, describe(value))
        return value

    def note_rest(self, rest: UnknownFields, stored: Json, blanks: Blanks | None) -> None:
        """Tells an `UnknownFields` where it was read, before its record is constructed."""
        if self._id is None:
            return
        is_nested = stored is not self._whole
        self._has_unknown_fields |= bool(is_nested and rest._stored)
        # The object's own comes last, when it is known whether a write will ask.
        if is_nested or self._has_unknown_fields:
            self._carriers += 1
            rest._source = self.origin, self._carriers
            rest._blanks = blanks

    def note_record(self, record: object, stored: Json, blanks: Blanks | None) -> None:
        """Is told of each dataclass instance, and its stored fields."""
        if blanks:
            WITH_BLANKS.add(record, blanks)

    def wants_blanks(self, stored: Json) -> bool:
        """Whether this is a nested record that the program will see."""
        return self._id is not None and stored is not self._whole


class Codec(ABC):
    plain: type | None = None
    """The type of JSON values that decode to themselves, which spares a call."""

    is_primitive = False
    """Whether Java can hold it in a primitive, so that a field's `None` is an empty number."""

    @abstractmethod
    def decode(self, stored: Json, reading: Reading) -> Any:
        """Makes a value that shares nothing changeable with `stored`."""

    @abstractmethod
    def encode(self, value: Any) -> Json:
        """Raises `TypeError` for a value of another type."""


def marked(stored: Json) -> tuple[str | None, Json]:
    """Splits `{"$ref": 7}` and the like. Any other value has no mark."""
    if type(stored) is dict and len(stored) == 1:
        ((key, content),) = stored.items()
        if key.startswith("$") and not key.startswith("$$"):
            return key, content
    return None, stored


def fields_of(stored: Json, what: str) -> dict[str, Json]:
    if type(stored) is not dict or (len(stored) == 1 and marked(stored)[0]):
        raise unreadable(what, stored)
    return stored


def escape(key: str) -> str:
    return "$" + key if key.startswith("$") else key


def unescape(key: str) -> str:
    return key.removeprefix("$")


def unreadable(expected: str, stored: Json) -> WrongTypeError:
    return WrongTypeError(f"expected {expected} but found {reprlib.repr(stored)}")


def unwritable(expected: str, value: object) -> TypeError:
    return TypeError(f"expected {expected} but got {reprlib.repr(value)}")
