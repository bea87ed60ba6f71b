"""Walks encoded values."""

from collections.abc import Hashable, Iterator

from ._codec import Json, marked, unescape
from ._containers import TextMap, TextPairs
from ._records import Fields, content


class MapKey(tuple[Hashable]): ...


def parts(value: Json) -> Iterator[tuple[Hashable, Json]]:
    """The records and collections directly in a value, each with its field, `MapKey` or index.

    A set's elements and a map's keys have no place, and come with None.
    """
    return ((place, part) for place, part in _entries(value) if isinstance(part, dict | list))


def _entries(value: Json) -> Iterator[tuple[Hashable, Json]]:
    if isinstance(value, Fields):
        yield from (((value.codec, key), value.get(key)) for key in value.codec.keys)
    elif isinstance(value, TextMap):
        yield from ((MapKey([content(unescape(key))]), part) for key, part in value.items())
    else:
        mark, elements = ("$set", value["$set"]) if isinstance(value, TextPairs) else marked(value)
        for index, element in enumerate(elements if isinstance(elements, list) else ()):
            if isinstance(element, tuple):
                yield None, element[0]
                yield MapKey([content(element[0])]), element[1]
            else:
                yield None if mark == "$set" else index, element


def records(value: Json) -> list[Fields]:
    """Those at any depth. Outer ones come first."""
    found: list[Fields] = []
    level = [value]
    while level:
        found += (each for each in level if isinstance(each, Fields))
        level = [part for each in level for _, part in parts(each)]
    return found
