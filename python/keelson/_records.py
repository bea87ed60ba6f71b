"""The codecs of dataclasses, nested or as objects of their own."""

import dataclasses
from collections.abc import Callable, Iterable
from functools import cached_property
from types import NoneType
from typing import Any, NamedTuple, cast, get_type_hints

from ._codec import Codec, Json, Losses, escape, fields_of, unescape, unwritable
from ._containers import ANY, EMPTY, OptionalCodec
from ._errors import WrongTypeError
from ._values import Document, UnknownFields, stored_name

_TYPE = "@type"
_ABSENT = object()
_NO_UNKNOWN_FIELDS = UnknownFields()
_MOST_SHAPES = 256

# Attributes of an instance that differs from what it was read from.
_LOSS = "_keelson_loss"
_BLANKS = "_keelson_blanks"


class _Field(NamedTuple):
    name: str
    key: str
    plain: type | None
    codec: Codec


class _Blank(NamedTuple):
    """A field that was absent or empty. It stays as it was while its value encodes as it did."""

    key: str
    stored: Json
    encoded: Json


class RecordCodec(Codec):
    def __init__(self, cls: type, bind: Callable[[Any], Codec]) -> None:
        self.cls = cls
        self.name = stored_name(cls)
        self._bind = bind
        self._options = cast(Any, cls).__dataclass_params__
        self._shapes: dict[tuple[object, ...], list[_Field]] = {}
        """For each usual sequence of keys and JSON types, the fields that need decoding."""
        self._declared = {field.name: field for field in dataclasses.fields(cls) if field.init}

    # These wait for the first use, since classes refer to one another in cycles.

    @cached_property
    def _hints(self) -> dict[str, Any]:
        return get_type_hints(self.cls, localns={self.cls.__name__: self.cls}, include_extras=True)

    @cached_property
    def _carrier(self) -> str | None:
        return next((name for name in self._declared if self._hints[name] is UnknownFields), None)

    @cached_property
    def _only_assigns(self) -> bool:
        """Whether the constructor does no more than fill the instance's dictionary."""
        return (
            cast(Any, self.cls).__init__.__code__.co_filename == "<string>"
            and not any(hasattr(self.cls, name) for name in ("__post_init__", "__slots__"))
            and len(self._declared) == len(dataclasses.fields(self.cls))
        )

    @cached_property
    def _names(self) -> list[str] | None:
        """The fields' names, unless they are the same as their keys."""
        names = [field.name for field in self._fields.values()]
        return None if names == list(self._fields) else names

    @cached_property
    def _fields(self) -> dict[str, _Field]:
        fields = {}
        for name, declared in self._declared.items():
            key = escape(declared.metadata.get("stored_as", name))
            if key in fields:
                raise TypeError(f"Two fields of {self.name} are stored as {key}")
            if name != self._carrier:
                try:
                    codec = self._bind(self._hints[name])
                except TypeError as error:
                    raise TypeError(f"{self.name}.{name}: {error}") from None
                fields[key] = _Field(name, key, codec.plain, codec)
        return fields

    def is_immutable(self, assumed: set[Codec]) -> bool:
        if self in assumed:
            return True
        assumed.add(self)
        parts = (field.codec.is_immutable(assumed) for field in self._fields.values())
        return bool(self._options.frozen) and all(parts)

    def decode(self, stored: Json, losses: Losses) -> Any:
        """Like `read`, but three times as fast for a record of a shape that was read before."""
        if type(stored) is not dict or not self._only_assigns:
            return self.read(stored, losses, [])
        shape = (*stored, *map(type, stored.values()))
        undecoded = self._shapes.get(shape)
        if undecoded is None:
            return self._learn(shape, stored, losses)
        record: object = object.__new__(self.cls)
        values = record.__dict__
        values.update(
            stored if self._names is None else zip(self._names, stored.values(), strict=True)
        )
        if undecoded:
            earlier_losses = len(losses)
            for name, key, _, codec in undecoded:
                try:
                    values[name] = value = codec.decode(stored[key], losses)
                except WrongTypeError as error:
                    raise WrongTypeError(f"{self.name}.{name}: {error}") from None
                if value is None and not codec.is_primitive:
                    values.setdefault(_BLANKS, []).append(_Blank(key, EMPTY, None))
            if len(losses) > earlier_losses:
                values[_LOSS] = losses[-1]
        if self._carrier:
            values[self._carrier] = _NO_UNKNOWN_FIELDS
        return record

    def _learn(self, shape: tuple[object, ...], stored: Json, losses: Losses) -> Any:
        blanks: list[_Blank] = []
        record = self.read(stored, losses, blanks)
        if not blanks and list(stored) == list(self._fields) and len(self._shapes) < _MOST_SHAPES:
            self._shapes[shape] = [
                field
                for key, field in self._fields.items()
                if type(stored[key]) not in (field.plain, NoneType)
            ]
        return record

    def read(self, stored: Json, losses: Losses, blanks: list[_Blank]) -> Any:
        find = fields_of(stored, self.name).get
        earlier_losses = len(losses)
        values = {}
        for name, key, plain, codec in self._fields.values():
            found = find(key, _ABSENT)
            if type(found) is plain:
                values[name] = found
                continue
            try:
                value = (
                    self._default(name, codec) if found is _ABSENT else codec.decode(found, losses)
                )
            except WrongTypeError as error:
                raise WrongTypeError(f"{self.name}.{name}: {error}") from None
            if found is _ABSENT or (value is None and (found is None) == codec.is_primitive):
                blanks.append(_Blank(key, found, _encode_field(codec, value)))
            values[name] = value
        if blanks or self._carrier or len(stored) != len(values):
            self._keep_unknown(stored, values, losses)
        record = self.cls(**values)
        if blanks and hasattr(record, "__dict__"):
            vars(record)[_BLANKS] = blanks
        if len(losses) > earlier_losses:
            if not hasattr(record, "__dict__"):
                raise WrongTypeError(f"{losses[-1]}, and a class with slots must read all")
            vars(record)[_LOSS] = losses[-1]
        return record

    def _default(self, name: str, codec: Codec) -> Any:
        declared = self._declared[name]
        if declared.default is not dataclasses.MISSING:
            return declared.default
        if declared.default_factory is not dataclasses.MISSING:
            return declared.default_factory()
        if isinstance(codec, OptionalCodec):
            return None
        raise WrongTypeError("the stored object has no such field. Give it a default")

    def _keep_unknown(self, stored: Json, values: dict[str, Any], losses: Losses) -> None:
        unknown = {key: value for key, value in stored.items() if key not in self._fields}
        if self._carrier:
            values[self._carrier] = UnknownFields(self.cls, unknown)
        elif unknown:
            losses.append(f"the class {self.name} lacks {', '.join(map(unescape, unknown))}")

    def encode(self, value: Any) -> Json:
        if type(value) is not self.cls:
            raise unwritable(self.cls.__name__, value)
        if loss := getattr(value, _LOSS, None):
            raise WrongTypeError(
                f"This {self.name} was read in part: {loss}."
                " Declare what is stored, or add a field of type UnknownFields"
            )
        fields = {}
        for name, key, _, codec in self._fields.values():
            try:
                fields[key] = _encode_field(codec, getattr(value, name))
            except TypeError as error:
                raise TypeError(f"{self.name}.{name}: {error}") from None
        _restore(getattr(value, _BLANKS, ()), fields)
        if self._carrier:
            unknown = getattr(value, self._carrier)
            if unknown.stored and unknown.owner is not self.cls:
                raise WrongTypeError(f"This {self.name} holds another class's unknown fields")
            fields.update(unknown.stored)
        return fields


def _encode_field(codec: Codec, value: Any) -> Json:
    encoded = codec.encode(value)
    return EMPTY if encoded is None and codec.is_primitive else encoded


def _restore(blanks: Iterable[_Blank], fields: dict[str, Json]) -> None:
    for key, stored, encoded in blanks:
        # Their text tells 0.0 from -0.0, and 1 from True.
        if key in fields and repr(fields[key]) == repr(encoded):
            if stored is None or stored == EMPTY:
                fields[key] = stored
            else:
                del fields[key]


class Family(Codec):
    """The dataclasses that a value may be, told apart by name: Java's sealed interface."""

    def __init__(self, members: list[RecordCodec]) -> None:
        self._by_name = {member.name: member for member in members}
        self._by_class = {member.cls: member for member in members}
        self._names = " or ".join(self._by_name)
        if len(self._by_name) != len(members):
            raise TypeError(f"Two classes of {self._names} have the same stored name")

    def _named(self, name: object) -> RecordCodec:
        if not isinstance(name, str) or name not in self._by_name:
            raise WrongTypeError(f"its type is {name}, not {self._names}")
        return self._by_name[name]

    def is_immutable(self, assumed: set[Codec]) -> bool:
        return all(member.is_immutable(assumed) for member in self._by_name.values())

    def decode(self, stored: Json, losses: Losses) -> Any:
        fields = dict(fields_of(stored, self._names))
        return self._named(fields.pop(_TYPE, None)).decode(fields, losses)

    def encode(self, value: Any) -> Json:
        name, fields = self.write_object(value)
        return {_TYPE: name, **fields}

    def read_object(self, name: str, fields: Json) -> Any:
        return (self._by_name.get(name) or self._named(name)).decode(fields, [])

    def write_object(self, value: Any) -> tuple[str, Json]:
        if type(value) not in self._by_class:
            raise unwritable(self._names, value)
        member = self._by_class[type(value)]
        return member.name, member.encode(value)

    def round_trip(self, name: str, fields: Json, successor: dict[str, Json]) -> Json:
        """Reads an object and writes it again. What it lacks stays out of its successor too."""
        member = self._named(name)
        blanks: list[_Blank] = []
        again = member.encode(member.read(fields, [], blanks))
        _restore(blanks, again)
        _restore(blanks, successor)
        # In the stored order, which keeps the difference that travels to other caches small.
        for key in {**fields, **successor}:
            if key in successor:
                successor[key] = successor.pop(key)
        return again


class Documents:
    """Reads and writes objects of any type, as a `Family` does those of its own."""

    def read_object(self, name: str, fields: Json) -> Document:
        return Document(name, ANY.decode(fields, []))

    def write_object(self, value: Any) -> tuple[str, Json]:
        if not isinstance(value, Document):
            raise unwritable("a Document", value)
        return value.type, ANY.encode(value.fields)

    def round_trip(self, name: str, fields: Json, successor: dict[str, Json]) -> Json:
        return self.write_object(self.read_object(name, fields))[1]
