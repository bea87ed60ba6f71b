"""The codecs of dataclasses, nested or as objects of their own."""

import dataclasses
import json
from collections import Counter
from collections.abc import Callable, Hashable, Iterable
from functools import cached_property, partial
from typing import Any, NamedTuple, get_type_hints

from ._codec import Codec, Json, Reading, escape, fields_of, unescape, unwritable
from ._containers import ANY, EMPTY, OptionalCodec
from ._errors import WrongTypeError
from ._values import Blanks, Document, UnknownFields, stored_name

_TYPE = "@type"

_LOSS = "_keelson_loss"
"""The attribute of an instance that was read in part, which says what it lacks."""


class _Field(NamedTuple):
    name: str
    codec: Codec


class Fields(dict[str, Json]):
    """An encoded dataclass instance."""

    def __init__(self, codec: "RecordCodec", record: object) -> None:
        self.codec = codec
        self.record = record
        self.rest: UnknownFields | None = None
        self.unknown: dict[str, Json] = {}
        """The fields that `rest` gave."""
        self.content: Hashable = None
        """Remembers its `content`, which each level above it asks for."""


def content(encoded: Json) -> Hashable:
    """Equal for values that differ only in the order of sets and fields."""
    if isinstance(encoded, Fields):
        encoded.content = encoded.content or content(dict(encoded))
        return encoded.content
    if isinstance(encoded, list | tuple):
        return tuple(map(content, encoded))
    if not isinstance(encoded, dict):
        return repr(encoded)  # It tells 0.0 from -0.0, and 1 from True.
    if "$set" in encoded:
        return "$set", frozenset(Counter(map(content, encoded["$set"])).items())
    return frozenset((key, content(value)) for key, value in encoded.items())


def stored_fields(cls: type) -> list[dataclasses.Field[Any]]:
    """The fields that the constructor takes. Any other must be marked as not stored.

    Such a field may be derived or may be data, and `dataclasses.replace` resets it.
    """
    for field in dataclasses.fields(cls):
        if field.init != field.metadata.get("stored", True):
            raise TypeError(
                f"{cls.__name__}.{field.name}: exactly the fields that the constructor takes are"
                " stored. To store this one, declare it as usual. To leave it out, declare it with"
                ' field(init=False, metadata={"stored": False})'
            )
    return [field for field in dataclasses.fields(cls) if field.init]


class RecordCodec(Codec):
    def __init__(self, cls: type, bind: Callable[[Any], Codec]) -> None:
        self.cls = cls
        self.name = stored_name(cls)
        self._bind = bind
        self._declared = {field.name: field for field in stored_fields(cls)}

    # These wait for the first use, since classes refer to one another in cycles.

    @cached_property
    def _hints(self) -> dict[str, Any]:
        return get_type_hints(self.cls, localns={self.cls.__name__: self.cls}, include_extras=True)

    @cached_property
    def _carrier(self) -> str | None:
        return next((name for name in self._declared if self._hints[name] is UnknownFields), None)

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
                fields[key] = _Field(name, codec)
        return fields

    @property
    def keys(self) -> Iterable[str]:
        """The stored names of the fields that the class declares."""
        return self._fields

    def decode(self, stored: Json, reading: Reading) -> Any:
        stored = fields_of(stored, self.name)
        if _TYPE in stored and stored[_TYPE] != self.name and _TYPE not in self._fields:
            raise WrongTypeError(f"its type is {stored[_TYPE]!s:.80}, not {self.name}")
        losses = reading.losses
        earlier_losses = len(losses)
        values = {}
        has_blank = False
        for key, (name, codec) in self._fields.items():
            try:
                if key not in stored:
                    values[name] = self._default(key, reading)
                    has_blank = True
                elif type(found := stored[key]) is codec.plain:
                    values[name] = found
                else:
                    values[name] = value = codec.decode(found, reading)
                    has_blank |= value is None
            except WrongTypeError as error:
                raise WrongTypeError(f"{self.name}.{name}: {error}") from None
        if self._carrier or stored.keys() != self._fields.keys():
            self._keep_unknown(stored, values, reading)
        blanks = (
            self._blanks(stored, values) if has_blank and reading.wants_blanks(stored) else None
        )
        if self._carrier:
            reading.note_rest(values[self._carrier], stored, blanks)
        record = self.cls(**values)
        if len(losses) > earlier_losses:
            if not hasattr(record, "__dict__"):
                raise WrongTypeError(f"{losses[-1]}, and a class with slots must read all")
            vars(record)[_LOSS] = losses[-1]
        reading.note_record(record, stored, blanks)
        return record

    def _blanks(self, stored: Json, values: dict[str, Any]) -> Blanks | None:
        blanks = Blanks({}, {})
        for key, (name, codec) in self._fields.items():
            if key not in stored:
                is_made = self.factory_of(key) is not dataclasses.MISSING
                blanks.absent[key] = self._content_of(key, values[name]) if is_made else None
            elif self.is_none(key, stored[key]) and stored[key] != _encode_field(codec, None):
                blanks.nones[key] = stored[key]
        return blanks if any(blanks) else None

    def is_default(self, key: str, encoded: Json) -> bool:
        """Whether this is what the constructor is given if the field is not stored."""
        return self._content_of(key, self._default(key, Reading())) == content(encoded)

    def describe(self, key: str, value: object) -> Hashable:
        """A field, with the content of a value for it."""
        return self, key, self._content_of(key, value)

    def _content_of(self, key: str, value: object) -> Hashable:
        try:
            return content(_encode_field(self._fields[key].codec, value))
        except (TypeError, ValueError, WrongTypeError):
            return None  # It is a placeholder, which the constructor replaces.

    def value_in(self, record: object, key: str) -> object:
        return getattr(record, self._fields[key].name)

    def factory_of(self, key: str) -> Any:
        return self._declared[self._fields[key].name].default_factory

    def default_may_vary(self, key: str) -> bool:
        """Whether a factory makes the default, unless it makes an empty collection."""
        factory = self.factory_of(key)
        return factory is not dataclasses.MISSING and factory() not in ([], (), {}, set())

    def encode_argument(self, key: str, stored: Json, reading: Reading) -> Json:
        """What the constructor is given for a stored field, encoded again."""
        codec = self._fields[key].codec
        return _encode_field(codec, codec.decode(stored, reading))

    def is_none(self, key: str, encoded: Json) -> bool:
        """Whether this reads as `None`, as both a null and an empty number can."""
        return isinstance(self._fields[key].codec, OptionalCodec) and encoded in (None, EMPTY)

    def _default(self, key: str, reading: Reading) -> Any:
        name, codec = self._fields[key]
        declared = self._declared[name]
        if declared.default is not dataclasses.MISSING:
            return declared.default
        if declared.default_factory is not dataclasses.MISSING:
            return reading.make_default(declared.default_factory, partial(self.describe, key))
        if isinstance(codec, OptionalCodec):
            return None
        raise WrongTypeError("the stored object has no such field. Give it a default")

    def _keep_unknown(self, stored: Json, values: dict[str, Any], reading: Reading) -> None:
        unknown = {key: value for key, value in stored.items() if key not in self._fields}
        if self._carrier:
            values[self._carrier] = UnknownFields(self.cls, unknown)
        elif unknown:
            reading.losses.append(
                f"the class {self.name} lacks {', '.join(map(unescape, unknown))}"
            )

    def encode(self, value: Any) -> Json:
        if type(value) is not self.cls:
            raise unwritable(self.cls.__name__, value)
        if loss := getattr(value, _LOSS, None):
            raise WrongTypeError(
                f"This {self.name} was read in part: {loss}."
                " Declare what is stored, or add a field of type UnknownFields"
            )
        fields = Fields(self, value)
        for key, (name, codec) in self._fields.items():
            try:
                fields[key] = _encode_field(codec, getattr(value, name))
            except TypeError as error:
                raise TypeError(f"{self.name}.{name}: {error}") from None
        if self._carrier:
            unknown = getattr(value, self._carrier)
            if not isinstance(unknown, UnknownFields):
                raise unwritable(f"UnknownFields in {self.name}.{self._carrier}", unknown)
            if unknown._stored and unknown._owner is not self.cls:
                raise WrongTypeError(f"This {self.name} holds another class's unknown fields")
            fields.rest, fields.unknown = unknown, unknown._stored
            fields.update(fields.unknown)
        return fields


def _encode_field(codec: Codec, value: Any) -> Json:
    encoded = codec.encode(value)
    return EMPTY if encoded is None and codec.is_primitive else encoded


class Family(Codec):
    """The dataclasses that a value may be, told apart by name: Java's sealed interface."""

    def __init__(self, members: list[RecordCodec]) -> None:
        self._by_name = {member.name: member for member in members}
        self._by_class = {member.cls: member for member in members}
        self._names = " or ".join(self._by_name)
        if len(self._by_name) != len(members):
            raise TypeError(f"Two classes of {self._names} have the same stored name")

    @property
    def names(self) -> list[str]:
        return list(self._by_name)

    def _named(self, name: object) -> RecordCodec:
        if not isinstance(name, str) or name not in self._by_name:
            raise WrongTypeError(f"its type is {name}, not {self._names}")
        return self._by_name[name]

    def decode(self, stored: Json, reading: Reading) -> Any:
        fields = dict(fields_of(stored, self._names))
        return self._named(fields.pop(_TYPE, None)).decode(fields, reading)

    def encode(self, value: Any) -> Json:
        name, fields = self.encode_object(value)
        named = {_TYPE: name, **fields}
        fields.clear()
        fields.update(named)
        return fields

    def read_object(self, name: str, fields: Json, reading: Reading) -> Any:
        return self._named(name).decode(fields, reading)

    def encode_object(self, value: Any) -> tuple[str, Json]:
        if type(value) not in self._by_class:
            raise unwritable(self._names, value)
        member = self._by_class[type(value)]
        return member.name, member.encode(value)

    def write_object(self, value: Any) -> tuple[str, Json]:
        """Encodes a value for a write, and refuses one that would not read back."""
        name, fields = self.encode_object(value)
        cause = None
        try:
            read = self.read_object(name, json.loads(json.dumps(fields)), Reading())
            again = self.encode_object(read)[1]
            if again == fields or content(again) == content(fields):
                return name, fields
        except (TypeError, ValueError, WrongTypeError) as error:
            cause = error
        raise TypeError(
            f"This {name} would not read back as it is written. A class's constructor must accept"
            " the values of its fields by name, and leave them as they are"
        ) from cause


class Documents:
    """Reads and writes objects of any type, as a `Family` does those of its own."""

    @property
    def names(self) -> list[str]:
        return []

    def read_object(self, name: str, fields: Json, reading: Reading) -> Document:
        return Document(name, ANY.decode(fields, reading))

    def encode_object(self, value: Any) -> tuple[str, Json]:
        if not isinstance(value, Document):
            raise unwritable("a Document", value)
        return value.type, ANY.encode(value.fields)

    write_object = encode_object
