"""Works out codecs from type annotations, and refuses any type that cannot be stored."""

import dataclasses
import enum
from collections import abc
from functools import cache, partial
from types import NoneType, UnionType
from typing import Annotated, Any, Union, get_args, get_origin

from ._codec import Codec, Json, Made, Reading
from ._containers import ANY, ListCodec, OptionalCodec, PairsCodec, SetCodec, TextMapCodec
from ._errors import WrongTypeError
from ._handles import Index, Ref, RefSet, Sum, Table
from ._records import Documents, Family, RecordCodec
from ._scalars import SCALARS, HandleCodec, enum_codec
from ._values import Document, TimeKind


def codec_of(hint: Any) -> Codec:
    hint = unaliased(hint)
    origin, arguments = get_origin(hint), get_args(hint)
    if origin is Annotated:
        return codec_of(next((a for a in arguments if isinstance(a, TimeKind)), arguments[0]))
    if origin in (Union, UnionType):
        members = [member for member in arguments if member is not NoneType]
        content = codec_of(members[0]) if len(members) == 1 else _family(members)
        return OptionalCodec(content) if NoneType in arguments else content
    if origin is not None:
        return _generic(hint, origin, arguments)
    if hint is Any:
        return ANY
    if hint in SCALARS:
        return SCALARS[hint]
    if hint is Sum:
        return HandleCodec(Sum, Sum)
    if isinstance(hint, type) and issubclass(hint, enum.Enum):
        return enum_codec(hint)
    return _record(hint)


def _generic(hint: Any, origin: Any, arguments: tuple[Any, ...]) -> Codec:
    if origin in (Ref, RefSet, Table):
        objects_of(arguments[0])
        return HandleCodec(origin, partial(origin, arguments[0]))
    if origin is Index:
        objects_of(arguments[1])
        return HandleCodec(Index, partial(Index, codec_of(arguments[0]), arguments[1]))
    if origin in (list, abc.Sequence) or (origin is tuple and arguments[1:] == (...,)):
        return ListCodec(codec_of(arguments[0]), is_tuple=origin is not list)
    if origin in (set, frozenset, abc.Set):
        return SetCodec(codec_of(arguments[0]), is_frozen=origin is not set)
    if origin in (dict, abc.Mapping):
        key, value = map(codec_of, arguments)
        is_text = key is SCALARS[str] or isinstance(unaliased(arguments[0]), enum.EnumType)
        return TextMapCodec(key, value) if is_text else PairsCodec(key, value)
    raise _unsupported(hint)


def unaliased(hint: Any) -> Any:
    """Sees through a `NewType` and a `type` statement."""
    inner = getattr(hint, "__supertype__", None) or getattr(hint, "__value__", None)
    return hint if inner is None else unaliased(inner)


@cache
def _record(cls: Any) -> RecordCodec:
    if not isinstance(cls, type) or not dataclasses.is_dataclass(cls) or cls is Document:
        raise _unsupported(cls)
    return RecordCodec(cls, codec_of)


def _family(members: abc.Iterable[Any]) -> Family:
    return Family([_record(member) for member in members])


def _unsupported(hint: Any) -> TypeError:
    return TypeError(
        f"{hint} cannot be stored here. An object is a dataclass. A field may also be str, int,"
        " float, bool, bytes, Decimal, UUID, a date or time, an enum, a union of dataclasses,"
        " Ref[T], Index[K, T], RefSet[T], Sum, T | None, list[T], tuple[T, ...], set[T],"
        " Table[T], dict[K, V] or Any"
    )


_OBJECTS: dict[Any, Family | Documents] = {Document: Documents()}


def objects_of(target: Any) -> Family | Documents:
    """What reads and writes the objects that a `Ref[target]` leads to."""
    if (known := _OBJECTS.get(target)) is None:
        hint = unaliased(target)
        is_union = get_origin(hint) in (Union, UnionType)
        known = _OBJECTS[target] = _family(get_args(hint) if is_union else [hint])
    return known


def read_object(ref: Ref[Any], stored: Json, made: Made | None = None) -> Any:
    try:
        if "value" not in stored:
            raise WrongTypeError(stored["why"])
        reading = Reading(ref, stored["value"], made)
        return objects_of(ref.target).read_object(stored["type"], stored["value"], reading)
    except WrongTypeError as error:
        raise WrongTypeError(f"Cannot read object {ref.id}: {error}") from None
