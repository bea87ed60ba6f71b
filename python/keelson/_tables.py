"""The indexes of tables, and queries of them."""

import dataclasses
import enum
from collections.abc import Mapping
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any, get_args, get_origin, get_type_hints
from uuid import UUID

from ._binding import codec_of, unaliased
from ._codec import Json
from ._handles import Handle, Ref
from ._records import stored_fields
from ._values import Document, LocalDateTime, OffsetDateTime

JAVA_KEY_TYPES: dict[object, str] = {
    str: "String",
    int: "Long",
    float: "Double",
    Decimal: "BigDecimal",
    UUID: "UUID",
    datetime: "Instant",
    date: "LocalDate",
    time: "LocalTime",
    timedelta: "Duration",
    LocalDateTime: "LocalDateTime",
    OffsetDateTime: "OffsetDateTime",
}


class TableIndex:
    """Describes an index that the database maintains. Declare it as a constant."""

    def __init__(self, fields: Mapping[str, Any], **flags: bool) -> None:
        self._types = {path: _java_name(hint) for path, hint in fields.items()}
        if not fields or None in self._types.values():
            raise TypeError(
                f"{fields} cannot be a key. Use text, numbers, flags, enums, UUIDs, times or Ref[T]"
            )
        self._codecs = [codec_of(hint) for hint in fields.values()]
        self._fields = list(fields)
        self._declaration = {"fields": self._fields, "types": [*self._types.values()], **flags}

    def _declared_for(self, members: Any) -> Json:
        """Refuses a misspelt field, whose index would stay empty and enforce nothing."""
        for path, name in self._types.items():
            hints = _held_types(members)
            for step in path.split("."):
                hints = [held for hint in hints for held in _held_types(_fields_of(hint).get(step))]
            if members is not Document and name not in map(_java_name, hints):
                raise TypeError(f'{members} has no field of that type stored as "{path}"')
        return self._declaration


class KeyIndex(TableIndex):
    """An index by some fields, given with their types: `KeyIndex({"flange.bore": int})`.

    A key is a value. For several fields it is a tuple, which may leave out the last ones.
    """

    def __init__(
        self, fields: Mapping[str, Any], *, unique: bool = False, restrict: bool = False
    ) -> None:
        super().__init__(fields, unique=unique, restrict=restrict)

    def _encode(self, key: object) -> Json:
        values = key if isinstance(key, tuple) else (key,)
        if not 0 < len(values) <= len(self._codecs):
            raise TypeError(f"{key!r} is no key of an index on {', '.join(self._fields)}")
        return [codec.encode(value) for codec, value in zip(self._codecs, values, strict=False)]


class BoxIndex(TableIndex):
    """An index by a dataclass of six, four or two numbers: the low corner, then the high one."""

    def __init__(self, field: str, box: type) -> None:
        super().__init__({f"{field}.{k}": hint for k, hint in _fields_of(box).items()}, box=True)
        self._box = codec_of(box)

    def _encode(self, box: object) -> Json:
        return list(self._box.encode(box).values())


def _java_name(hint: Any) -> str | None:
    hint = unaliased(hint)
    if get_origin(hint) is Ref:
        return "Ref"
    if isinstance(hint, enum.EnumType):
        return "String"
    return "Boolean" if hint is bool else JAVA_KEY_TYPES.get(hint)


def _fields_of(cls: Any) -> dict[str, Any]:
    """The types of a dataclass's fields, by their stored names."""
    if not (isinstance(cls, type) and dataclasses.is_dataclass(cls)):
        return {}
    hints = get_type_hints(cls, localns={cls.__name__: cls}, include_extras=True)
    return {f.metadata.get("stored_as", f.name): hints[f.name] for f in stored_fields(cls)}


def _held_types(hint: Any) -> list[Any]:
    """Sees through unions and collections."""
    hint = unaliased(hint)
    origin = get_origin(hint)
    if origin is None or _java_name(hint) or origin in Handle.__subclasses__():
        return [hint]
    return [held for argument in get_args(hint) for held in _held_types(argument)]
