"""Finds the fields in which a change in place would alter two values alike."""

import dataclasses
from collections.abc import Iterator, Mapping, Set
from typing import Any, cast

from ._binding import codec_of
from ._codec import escape
from ._records import RecordCodec
from ._values import Document, FrozenDict


def shared_fields(first: Any, second: Any) -> list[str]:
    """The keys of the stored fields in which two values of one class share a mutable object."""
    (holder, fields), (other_holder, others) = _stored_fields(first), _stored_fields(second)
    if holder is other_holder and _is_mutable(holder):
        return list(fields)
    return [
        key
        for key, value in fields.items()
        if not set(_mutable_ids(value)).isdisjoint(_mutable_ids(others.get(key)))
    ]


def _stored_fields(value: Any) -> tuple[object, dict[str, Any]]:
    """What holds them, and their values by key."""
    if isinstance(value, Document):
        return value.fields, {escape(name): part for name, part in value.fields.items()}
    codec = cast(RecordCodec, codec_of(type(value)))
    return value, {key: codec.value_in(value, key) for key in codec.keys}


def _is_mutable(value: Any) -> bool:
    if dataclasses.is_dataclass(value):
        return not value.__dataclass_params__.frozen  # type: ignore[union-attr]
    return isinstance(value, list | set | dict | bytearray) and not isinstance(value, FrozenDict)


def _mutable_ids(value: Any) -> Iterator[int]:
    parts: list[Any] = []
    if dataclasses.is_dataclass(value):
        parts = [getattr(value, field.name) for field in dataclasses.fields(value)]
    elif isinstance(value, Mapping):
        parts = list(value.values())
    elif isinstance(value, list | tuple | Set):
        parts = list(value)
    if _is_mutable(value):
        yield id(value)
    for part in parts:
        yield from _mutable_ids(part)
