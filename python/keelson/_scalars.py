"""The codecs of types without parts."""

import base64
import enum
import math
import re
from collections.abc import Callable
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from typing import Any, SupportsIndex
from uuid import UUID

from ._codec import Codec, Json, Reading, marked, unreadable, unwritable
from ._handles import Handle
from ._values import TimeKind


class _Spelled:
    """A value that writes itself as it was stored: 50 for 50.0, or a time with its nanoseconds."""

    stored: Json = None

    def spelled(self, stored: Json) -> Any:
        self.stored = stored
        return self

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        """Has copies and pickles keep the stored form."""
        return (*super().__reduce_ex__(protocol)[:2], vars(self))


class _Int(_Spelled, int): ...


class _Float(_Spelled, float): ...


class _Decimal(_Spelled, Decimal): ...


class _DateTime(_Spelled, datetime): ...


class _Instant(_DateTime): ...


class _Time(_Spelled, time): ...


class _TimeDelta(_Spelled, timedelta): ...


class Scalar(Codec):
    """`read` returns None, or raises, for what is not such a value.

    A value of the class `spelled` is written as it was stored, even if that was in another field.
    """

    def __init__(
        self,
        kinds: tuple[type, ...],
        read: Callable[[Json], Any],
        write: Callable[[Any], Json],
        what: str = "",
        spelled: type[_Spelled] = _Spelled,
    ) -> None:
        self._spelled = spelled
        self._kinds = kinds
        self._read = read
        self._write = write
        self._what = what or kinds[0].__name__
        self.plain = kinds[0] if kinds[0] in (str, bool, int, float) else None
        self.is_primitive = kinds[0] in (bool, int, float, Decimal)

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickles by type, for an `Index` that holds the codec of its keys."""
        hint = next((hint for hint, codec in SCALARS.items() if codec is self), self._kinds[0])
        return _scalar_of, (hint,)

    def decode(self, stored: Json, reading: Reading) -> Any:
        if type(stored) is self.plain:
            return stored
        try:
            value = self._read(stored)
        except (ArithmeticError, AttributeError, LookupError, TypeError, ValueError):
            value = None
        if value is None:
            raise unreadable(self._what, stored)
        return value

    def encode(self, value: Any) -> Json:
        # Python counts a flag as an int, and a datetime as a date.
        is_narrower = any(isinstance(value, k) and k not in self._kinds for k in (bool, datetime))
        if is_narrower or not isinstance(value, self._kinds):
            raise unwritable(self._what, value)
        written = self._write(value)
        if written is None:
            raise unwritable(self._what, value)
        stored = value.stored if isinstance(value, self._spelled) else None
        return written if stored is None else stored


class HandleCodec(Codec):
    def __init__(self, kind: type[Handle], make: Callable[[int], Handle]) -> None:
        self._kind = kind
        self._make = make

    def decode(self, stored: Json, reading: Reading) -> Any:
        try:
            return self._make(stored["$ref"])
        except (LookupError, TypeError):
            raise unreadable("a reference", stored) from None

    def encode(self, value: Any) -> Json:
        if not isinstance(value, self._kind):
            raise unwritable(self._kind.__name__, value)
        return {"$ref": value.id}


def enum_codec(kind: type[enum.Enum]) -> Codec:
    return Scalar(
        (kind,),
        kind.__members__.get,
        lambda value: value.name if value.name in kind.__members__ else None,
    )


def _scalar_of(hint: Any) -> Codec:
    return SCALARS.get(hint) or enum_codec(hint)


def _number(stored: Json) -> Decimal:
    mark, content = marked(stored)
    if type(stored) is float and abs(stored) >= 2**53:
        return Decimal(stored)  # Its shortest decimal may be another integer, and another key.
    if mark in ("$decimal", "$integer", "$double") or type(stored) in (int, float):
        return Decimal(str(content))
    raise TypeError


def _read_int(stored: Json) -> Any:
    number = _number(stored)
    # A short decimal can stand for a number that takes minutes to write out.
    if number != number.to_integral_value() or int(number.as_tuple().exponent) > 10_000:
        return None
    return _Int(stored if type(stored) is float else number).spelled(stored)


def _write_int(value: int) -> Json:
    return int(value) if -(2**63) <= value < 2**63 else {"$integer": str(Decimal(value))}


def _read_float(stored: Json) -> Any:
    number = _number(stored)
    value = _Float(number)
    return value.spelled(stored) if math.isfinite(value) == number.is_finite() else None


def _write_float(value: float) -> Json:
    if not math.isfinite(value):
        return {"$double": "NaN" if math.isnan(value) else "Infinity" if value > 0 else "-Infinity"}
    return float(value) if float(value) == value else None


def _read_decimal(stored: Json) -> Any:
    number = _number(stored)
    return _Decimal(number).spelled(stored) if number.is_finite() else None


def _date_time(what: str, has_zone: bool, kind: type[_DateTime] = _DateTime) -> Codec:
    def read(stored: Json) -> Any:
        value = kind.fromisoformat(stored)
        fits = "T" in stored and (value.tzinfo is not None) == has_zone
        return value.spelled(stored) if fits else None

    def write(value: datetime) -> Json:
        if (value.utcoffset() is not None) != has_zone:
            return None
        written = value.astimezone(UTC) if kind is _Instant else value
        return re.sub(r"\+00:00$", "Z", written.isoformat())

    return Scalar((datetime,), read, write, what, kind)


_DURATION = re.compile(r"P(?:(-?\d+)D)?(?:T(?:(-?\d+)H)?(?:(-?\d+)M)?(?:(-?\d+)(?:\.(\d*))?S)?)?")


def _read_duration(stored: Json) -> Any:
    parts = _DURATION.fullmatch(stored)
    if not parts or not any(parts.groups()):
        return None
    days, hours, minutes, seconds, fraction = parts.groups("0")
    unit = 10 ** len(fraction)
    total = ((int(days) * 24 + int(hours)) * 60 + int(minutes)) * 60 * unit + int(
        seconds + fraction
    )
    return _TimeDelta(microseconds=total * 10**6 // unit).spelled(stored)


def _write_duration(value: timedelta) -> str:
    seconds, micros = divmod(abs(value) // timedelta(microseconds=1), 10**6)
    return f"PT{'-' if value < timedelta() else ''}{seconds}.{micros:06}S"


SCALARS: dict[object, Codec] = {
    str: Scalar((str,), lambda stored: None, str.__str__),
    bool: Scalar((bool,), lambda stored: None, bool),
    int: Scalar((int,), _read_int, _write_int),
    float: Scalar((float, int), _read_float, _write_float),
    Decimal: Scalar(
        (Decimal,), _read_decimal, lambda v: {"$decimal": str(v)} if v.is_finite() else None
    ),
    bytes: Scalar(
        (bytes,),
        lambda stored: base64.b64decode(stored["$bytes"]),
        lambda value: {"$bytes": base64.b64encode(value).decode()},
    ),
    UUID: Scalar((UUID,), UUID, str),
    date: Scalar((date,), date.fromisoformat, date.isoformat),
    time: Scalar(
        (time,),
        lambda stored: _Time.fromisoformat(stored).spelled(stored),
        lambda value: None if value.tzinfo else value.isoformat(),
        "a time without a zone",
    ),
    timedelta: Scalar((timedelta,), _read_duration, _write_duration),
    datetime: _date_time("a datetime with a zone", True, _Instant),
    TimeKind.OFFSET: _date_time("a datetime with a zone", True),
    TimeKind.LOCAL: _date_time("a datetime without a zone", False),
}
