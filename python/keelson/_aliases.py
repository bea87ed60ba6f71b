"""Finds the fields in which a change in place would alter two values alike."""

import dataclasses
from collections.abc import Iterator, Mapping
from typing import Any


def shared_fields(first: Any, second: Any) -> list[str]:
    """The fields of two dataclass values that have a mutable object in common."""
    if not dataclasses.is_dataclass(first) or type(first) is not type(second):
        return []
    names = [field.name for field in dataclasses.fields(first)]
    if first is second and not _is_frozen(first):
        return names
    return [
        name
        for name in names
        if not set(_mutable_ids(getattr(first, name))).isdisjoint(
            _mutable_ids(getattr(second, name))
        )
    ]


def _is_frozen(value: Any) -> bool:
    return bool(value.__dataclass_params__.frozen)


def _mutable_ids(value: Any) -> Iterator[int]:
    parts: list[Any] = []
    is_mutable = isinstance(value, list | set | dict | bytearray)
    if dataclasses.is_dataclass(value):
        is_mutable = not _is_frozen(value)
        parts = [getattr(value, field.name) for field in dataclasses.fields(value)]
    elif isinstance(value, Mapping):
        parts = list(value.values())
    elif isinstance(value, list | tuple):
        parts = list(value)
    if is_mutable:
        yield id(value)
    for part in parts:
        yield from _mutable_ids(part)
