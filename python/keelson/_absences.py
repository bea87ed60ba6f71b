"""Leaves out of a write the fields that were absent, and that the program has not set.

A nested record keeps its absent fields if the program passes on the record or its `UnknownFields`.
Any other is new, and stores all its fields. Java has the same rule.
"""

from collections import Counter

from ._codec import FROM_FACTORIES, WITH_BLANKS, Json, Made
from ._errors import WrongTypeError
from ._identity import distinct_copy
from ._parts import parts, records
from ._records import Fields, content
from ._sharing import is_immutable


def keep_nested_blanks(written: Json) -> None:
    """Gives each record that was passed on the blanks that it was read with."""
    for record in records(written):
        codec, own = record.codec, WITH_BLANKS.find(record.record)
        rest = record.rest
        blanks = own or (rest._blanks if rest is not None and rest._owner is codec.cls else None)
        if blanks is None:
            continue
        for key, form in blanks.nones.items():
            if codec.is_none(key, record[key]):
                record[key] = form
        for key, given in blanks.absent.items():
            if not codec.default_may_vary(key):
                if codec.is_default(key, record[key]):
                    del record[key]
            elif content(record[key]) == given:
                if not (own and is_immutable(record.record)):
                    _check_is_from_factory(record, key)
                del record[key]


def keep_own_blanks(written: Fields, stored: dict[str, Json]) -> None:
    """The same for an object's own fields, as the version that it replaces has them.

    A value that its factory does not give again, like a serial, is stored.
    """
    codec = written.codec
    for key in written.keys() & codec.keys:
        if key in stored:
            if codec.is_none(key, written[key]) and codec.is_none(key, stored[key]):
                written[key] = stored[key]
        elif codec.is_default(key, written[key]):
            if codec.default_may_vary(key):
                _check_is_from_factory(written, key)
            del written[key]


def _check_is_from_factory(record: Fields, key: str) -> None:
    """An equal value may be the program's own, and the next reader's factory may give another."""
    codec = record.codec
    if FROM_FACTORIES.find(codec.value_in(record.record, key)) != (
        codec,
        key,
        content(record[key]),
    ):
        raise WrongTypeError(
            f"{codec.name}.{key} is not stored, and its value equals what its default_factory gave,"
            " so it is unclear whether you set it. To store it, give force=True. To leave it out,"
            " pass on the very value that was read, or declare a plain default"
        )


def left_unstored(written: Json) -> Made:
    """The factories' values that a write left out, so that reading it back gives them again."""
    made: Made = {}
    calls: Counter[int] = Counter()
    pending: list[tuple[Json, str | None]] = [(written, None)]
    while pending:  # In the order of decoding.
        value, key = pending.pop()
        if key is None and isinstance(value, Fields):
            pending += reversed([(value, each) for each in value.codec.keys])
        elif key is None:
            pending += reversed([(part, None) for _, part in parts(value)])
        elif key in value:
            pending.append((value[key], None))
        elif value.codec.default_may_vary(key):
            factory = id(value.codec.factory_of(key))
            calls[factory] += 1
            made[factory, calls[factory]] = distinct_copy(value.codec.value_in(value.record, key))
    return made
