"""The codecs of collections, optional values, and values of any type."""

import reprlib
from collections.abc import Mapping, Set
from decimal import Decimal
from functools import partial
from typing import Any

from ._codec import (
    Codec,
    Json,
    Reading,
    escape,
    fields_of,
    marked,
    unescape,
    unreadable,
    unwritable,
)
from ._errors import WrongTypeError
from ._handles import Handle, Ref
from ._scalars import SCALARS, HandleCodec
from ._values import EMPTY_NUMBER, Document, FrozenDict, StoredSet, UnstatedArray

EMPTY: Json = {"$empty": True}
_NESTED = (list, dict)


class _UnstatedList(list[Any]): ...


class _DictOfPairs(dict[Any, Any]): ...


class TextMap(dict[str, Json]):
    """An encoded map whose keys are text."""


class TextPairs(dict[str, Json]):
    """The same as a set of pairs, which is how Java stores a map of characters."""


def as_pairs(entries: TextMap) -> TextPairs:
    return TextPairs({"$set": [(unescape(key), value) for key, value in entries.items()]})


def _elements(stored: Json) -> tuple[str | None, list[Json]]:
    mark, elements = marked(stored)
    if type(elements) is not list:
        raise unreadable("a collection", stored)
    return mark, elements


def _two_keys() -> WrongTypeError:
    return WrongTypeError("two keys of the map read as one. Declare a type that tells them apart")


class OptionalCodec(Codec):
    def __init__(self, content: Codec) -> None:
        self._content = content
        self.plain = content.plain
        self.is_primitive = content.is_primitive

    def decode(self, stored: Json, reading: Reading) -> Any:
        return None if stored is None or stored == EMPTY else self._content.decode(stored, reading)

    def encode(self, value: Any) -> Json:
        return None if value is None else self._content.encode(value)


class ListCodec(Codec):
    def __init__(self, element: Codec, is_tuple: bool) -> None:
        self._element = element
        self._is_tuple = is_tuple

    def decode(self, stored: Json, reading: Reading) -> Any:
        mark, elements = _elements(stored)
        plain, decode = self._element.plain, self._element.decode
        values = [each if type(each) is plain else decode(each, reading) for each in elements]
        if mark == "$array":
            return UnstatedArray(values) if self._is_tuple else _UnstatedList(values)
        if mark == "$set":
            reading.losses.append("a set is read as a list")
        return tuple(values) if self._is_tuple else values

    def encode(self, value: Any) -> Json:
        if not isinstance(value, list | tuple):
            raise unwritable("a list or tuple", value)
        elements = [self._element.encode(each) for each in value]
        is_unstated = isinstance(value, UnstatedArray | _UnstatedList)
        return {"$array": elements} if is_unstated else elements


class SetCodec(Codec):
    def __init__(self, element: Codec, is_frozen: bool) -> None:
        self._element = element
        self._is_frozen = is_frozen

    def decode(self, stored: Json, reading: Reading) -> Any:
        mark, elements = _elements(stored)
        decoded = [self._element.decode(each, reading) for each in elements]
        values = set(decoded)
        if len(values) != len(elements):
            self._check_only_repeats(decoded, elements)
        if mark != "$set" or len(values) != len(elements):
            reading.losses.append("a set hides the order or the repeats of an array")
        return frozenset(values) if self._is_frozen else values

    def _check_only_repeats(self, decoded: list[Any], stored: list[Json]) -> None:
        """A set may show the same element once. It must hide no other that it takes for equal."""
        shown: dict[Any, tuple[Any, Json]] = {}
        for value, element in zip(decoded, stored, strict=True):
            first, first_element = shown.setdefault(value, (value, element))
            if first_element != element and not self._are_written_alike(first, value):
                raise WrongTypeError(
                    f"the set would hide {reprlib.repr(element)}, which it takes for another"
                    " element. Declare a list, or a type that tells them apart"
                )

    def _are_written_alike(self, one: Any, other: Any) -> bool:
        try:
            return bool(self._element.encode(one) == self._element.encode(other))
        except (TypeError, WrongTypeError):
            return False  # It was read in part, so the difference lies in what it lacks.

    def encode(self, value: Any) -> Json:
        if not isinstance(value, Set):
            raise unwritable("a set", value)
        return {"$set": [self._element.encode(each) for each in value]}


class TextMapCodec(Codec):
    """A map whose keys are text or constants."""

    def __init__(self, key: Codec, value: Codec) -> None:
        self._key = key
        self._value = value

    def decode(self, stored: Json, reading: Reading) -> Any:
        if marked(stored)[0] in ("$set", "$array"):
            return _DictOfPairs(PairsCodec(self._key, self._value).decode(stored, reading))
        is_text, plain = self._key.plain is str, self._value.plain
        values = {
            key.removeprefix("$") if is_text else self._key.decode(unescape(key), reading): value
            if type(value) is plain
            else self._value.decode(value, reading)
            for key, value in fields_of(stored, "a map").items()
        }
        if len(values) != len(stored):
            raise _two_keys()
        return values

    def encode(self, value: Any) -> Json:
        if not isinstance(value, Mapping):
            raise unwritable("a dict", value)
        entries = TextMap(
            {escape(self._key.encode(k)): self._value.encode(v) for k, v in value.items()}
        )
        return as_pairs(entries) if isinstance(value, _DictOfPairs) else entries


class PairsCodec(Codec):
    """Any other map, which is stored as a set of pairs. Only those are encoded as tuples."""

    def __init__(self, key: Codec, value: Codec) -> None:
        self._key = key
        self._value = value

    def decode(self, stored: Json, reading: Reading) -> Any:
        mark, pairs = _elements(stored)
        values = {}
        for _, pair in map(_elements, pairs):
            if len(pair) != 2:
                raise unreadable("a key and a value", pair)
            key = self._key.decode(pair[0], reading)
            values[key] = self._value.decode(pair[1], reading)
        if len(values) != len(pairs):
            raise _two_keys()
        if mark != "$set":
            reading.losses.append("a dict hides the order of an array")
        return values

    def encode(self, value: Any) -> Json:
        if not isinstance(value, Mapping):
            raise unwritable("a dict", value)
        return {"$set": [(self._key.encode(k), self._value.encode(v)) for k, v in value.items()]}


class AnyCodec(Codec):
    """Gives each stored value the type that holds it exactly."""

    plain = str

    def __init__(self) -> None:
        reference = HandleCodec(Handle, partial(Ref, Document))
        self._map = TextMapCodec(SCALARS[str], self)
        self._by_mark = {
            "$ref": reference,
            "$bytes": SCALARS[bytes],
            "$decimal": SCALARS[Decimal],
            "$integer": SCALARS[int],
            "$double": SCALARS[float],
        }
        self._by_type: list[tuple[Any, Codec]] = [
            *((kind, SCALARS[kind]) for kind in (str, bool, int, float, bytes, Decimal)),
            (Handle, reference),
            (list | tuple, ListCodec(self, is_tuple=False)),
            (Mapping, self._map),
            (Set, SetCodec(self, is_frozen=False)),
        ]

    def decode(self, stored: Json, reading: Reading) -> Any:
        if type(stored) is list:
            return tuple([self.decode(e, reading) if type(e) in _NESTED else e for e in stored])
        if type(stored) is not dict:
            return stored
        mark, content = marked(stored)
        if mark is None:
            return FrozenDict(
                {
                    k.removeprefix("$"): self.decode(v, reading) if type(v) in _NESTED else v
                    for k, v in stored.items()
                }
            )
        if mark in self._by_mark:
            return self._by_mark[mark].decode(stored, reading)
        if mark == "$empty":
            return EMPTY_NUMBER
        return {"$set": StoredSet, "$array": UnstatedArray}[mark](self.decode(content, reading))

    def encode(self, value: Any) -> Json:
        if value is None:
            return None
        if value is EMPTY_NUMBER:
            return EMPTY
        if isinstance(value, StoredSet):
            return {"$set": [self.encode(each) for each in value]}
        for kind, codec in self._by_type:
            if isinstance(value, kind):
                return codec.encode(value)
        raise unwritable("text, a number, a flag, bytes, a handle or a collection of them", value)


ANY = AnyCodec()
