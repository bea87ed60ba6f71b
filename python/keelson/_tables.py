"""The indexes of tables, and queries of them."""

import dataclasses
import enum
from collections.abc import Mapping
from dataclasses import MISSING
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from types import NoneType, UnionType
from typing import Annotated, Any, NamedTuple, Union, get_args, get_origin, get_type_hints
from uuid import UUID

from ._binding import codec_of, unaliased
from ._codec import Json
from ._containers import OptionalCodec
from ._handles import Handle, Ref
from ._records import stored_fields
from ._values import Document, LocalDateTime, OffsetDateTime, UnknownFields, stored_name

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
        self._names: dict[Any, dict[str, Json]] = {}

    def _named_for(self, members: Any) -> dict[str, Json]:
        """Names the index in a query, by its fields and by how these members read them."""
        if members not in self._names:
            followed = [_follow(members, path) for path in self._fields]
            if sum(any(route.is_many for route in routes) for routes, _ in followed) > 1:
                raise TypeError(f"At most one of {self._fields} can be in a collection")
            self._names[members] = {
                "fields": self._fields,
                "types": self._declaration["types"],
                "defaults": [each for _, defaults in followed for each in defaults],
            }
        return self._names[members]

    def _declared_for(self, members: Any) -> Json:
        """Refuses a misspelt field, whose index would stay empty and enforce nothing."""
        for path, name in self._types.items():
            routes = _follow(members, path)[0]
            if members is not Document and {_java_name(route.hint) for route in routes} != {name}:
                raise TypeError(f'{members} has no field of just that type stored as "{path}"')
        return self._declaration | self._named_for(members)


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
    fields = [f for f in stored_fields(cls) if hints[f.name] is not UnknownFields]
    return {f.metadata.get("stored_as", f.name): hints[f.name] for f in fields}


class _Route(NamedTuple):
    """One way along a path. A union gives one for each class that has the next name."""

    hint: Any
    records: tuple[str, ...] = ()
    """The stored names of the classes passed. That of a class outside a union is empty."""
    is_many: bool = False
    is_in_union: bool = False


def _follow(members: Any, path: str) -> tuple[list[_Route], list[Json]]:
    """The ways to a field, and the defaults of all fields on them."""
    routes, defaults = _held(_Route(members)), []
    for step in path.split("."):
        holders, routes = routes, []
        for holder in holders:
            if (hint := _fields_of(holder.hint).get(step)) is None:
                continue
            records = (*holder.records, stored_name(holder.hint) if holder.is_in_union else "")
            routes += _held(_Route(hint, records, holder.is_many))
            if (value := _default_of(holder.hint, step, hint)) is not None:
                optional = isinstance(codec_of(hint), OptionalCodec)
                defaults.append(
                    {"field": path, "records": records, "value": value, "optional": optional}
                )
    return routes, defaults


def _default_of(cls: type, name: str, hint: Any) -> Json:
    """A field's default as it would be stored, or None. What a factory makes is no constant."""
    (field,) = (f for f in stored_fields(cls) if f.metadata.get("stored_as", f.name) == name)
    try:
        return None if field.default is MISSING else codec_of(hint).encode(field.default)
    except TypeError:
        return None  # The default is a placeholder, which the constructor replaces.


def _held(route: _Route) -> list[_Route]:
    """Sees through unions, lists and sets."""
    hint = unaliased(route.hint)
    origin = get_origin(hint)
    if origin in (None, dict, Mapping, *Handle.__subclasses__()) or _java_name(hint):
        return [route._replace(hint=hint)]
    inner = [each for each in get_args(hint) if each is not NoneType]
    if origin in (Union, UnionType):
        route = route._replace(is_in_union=len(inner) > 1)
        return [held for each in inner for held in _held(route._replace(hint=each))]
    return _held(route._replace(hint=inner[0], is_many=route.is_many or origin is not Annotated))
