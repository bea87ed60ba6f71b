"""Which decoded values several reads may share."""

import enum
from datetime import date, time, timedelta
from decimal import Decimal
from functools import cache, cached_property
from types import MemberDescriptorType, NoneType
from uuid import UUID

from ._handles import Handle
from ._values import FrozenDict, UnknownFields

_WITHOUT_PARTS = (
    *(str, int, float, NoneType, Handle, UnknownFields, enum.Enum),
    *(bytes, Decimal, UUID, date, time, timedelta),
)


def is_immutable(value: object) -> bool:
    """Looks at the value itself: defaults and constructors can put anything into any field."""
    if isinstance(value, _WITHOUT_PARTS):
        return True
    if isinstance(value, tuple | frozenset):
        return all(map(is_immutable, value))
    if isinstance(value, FrozenDict):
        return all(map(is_immutable, value.values()))
    cls: type = type(value)
    slots = _slots_if_frozen(cls)
    return (
        slots is not None
        and all(map(is_immutable, getattr(value, "__dict__", {}).values()))
        and all(is_immutable(getattr(value, slot, None)) for slot in slots)
    )


@cache
def _slots_if_frozen(cls: type) -> list[str] | None:
    """None unless it is a frozen dataclass, whose instances gain no attributes later."""
    options = vars(cls).get("__dataclass_params__")
    members = [member for base in cls.__mro__ for member in vars(base).values()]
    if not (options and options.frozen) or any(isinstance(m, cached_property) for m in members):
        return None
    return [member.__name__ for member in members if isinstance(member, MemberDescriptorType)]
