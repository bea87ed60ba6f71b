"""Refuses a write that may have lost the unknown fields of a nested record.

A written record is an outsider unless its `UnknownFields` were read from the stored value. An
outsider that lacks some stored record's unknown fields may be that record, rebuilt. So the stored
one must visibly still be there: unchanged in any place, or with its unknown fields in its own
place. Java has the same rule in `Carriers`.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Iterator
from functools import cache
from typing import NamedTuple

from ._codec import Json, unescape
from ._errors import WrongTypeError
from ._parts import parts, records
from ._records import Fields, RecordCodec, content


class _Carrier(NamedTuple):
    place: tuple[Hashable, ...]
    """The fields, map keys and list indexes that lead to it. In a set it equals no other."""
    record: Fields
    source: tuple[int, int] | None

    def in_place(self) -> Hashable:
        return self.record.codec, self.place, content(self.record.unknown)

    def unchanged(self) -> Hashable:
        return self.record.codec, content(self.record)


def check_unknown_fields(written: Fields, stored: Fields, origin: Callable[[], int]) -> None:
    """Is given the stored value as its class reads it, and what gives that reading's origin."""
    if not (before := [old for old in _carriers(stored) if old.place and old.record.unknown]):
        return
    outsiders: list[_Carrier] = []
    passed_on: dict[Hashable, list[_Carrier]] = defaultdict(list)
    for new in _carriers(written):
        (passed_on[new.source] if new.source and new.source[0] == origin() else outsiders).append(
            new
        )

    @cache
    def lacking(codec: RecordCodec, keys: frozenset[str]) -> set[int]:
        kin = (new.record for new in outsiders if new.record.codec is codec)
        return {id(record) for record in kin if not keys <= record.unknown.keys()}

    def is_safe(old: _Carrier) -> bool:
        suspects = lacking(old.record.codec, frozenset(old.record.unknown))
        return not suspects or any(
            new.in_place() == old.in_place()
            or new.unchanged() == old.unchanged()
            # A tree's node may gain children. In a set it has no place, and nothing else allows it.
            or suspects <= set(map(id, records(new.record)))
            for new in passed_on[old.source]
        )

    at_risk = [old for old in before if not is_safe(old)]
    # A changed record may equal its old neighbour, and a moved one take its neighbour's place.
    lost = _not_brought_again(at_risk, outsiders, _Carrier.in_place, _Carrier.unchanged)
    if lost and _not_brought_again(at_risk, outsiders, _Carrier.unchanged, _Carrier.in_place):
        name, keys = lost[0].record.codec.name, ", ".join(map(unescape, lost[0].record.unknown))
        raise WrongTypeError(
            f"a stored {name} has the fields {keys:.200}, which this value may omit: it has a"
            f" {name} that lacks them, and is new or was read elsewhere. Pass on the UnknownFields"
            f" that modify gives you, as `replace` does. If you do, or if you remove that {name},"
            " add the records that lack them in a modify of their own. To discard them, force the"
            " write"
        )


def _not_brought_again(
    stored: list[_Carrier], outsiders: list[_Carrier], *likenesses: Callable[[_Carrier], Hashable]
) -> list[_Carrier]:
    """Those whose very fields no outsider brings, as one from an earlier version does.

    All the copies of a record that was read count once.
    """
    used: set[Hashable] = set()

    def take_unused(sources: deque[Hashable]) -> bool:
        while sources:
            if (source := sources.popleft()) not in used:
                used.add(source)
                return True
        return False

    for likeness in likenesses if stored else ():
        alike: dict[Hashable, deque[Hashable]] = defaultdict(deque)
        for new in outsiders:
            if new.record.unknown:
                alike[likeness(new)].append(new.source)
        stored = [old for old in stored if not take_unused(alike[likeness(old)])]
    return stored


def _carriers(value: Json) -> Iterator[_Carrier]:
    pending: list[tuple[tuple[Hashable, ...], Json]] = [((), value)]
    while pending:
        place, value = pending.pop()
        if isinstance(value, Fields) and value.rest is not None:
            is_own = value.rest._owner is value.codec.cls
            yield _Carrier(place, value, value.rest._source if is_own else None)
        pending += (((*place, object() if at is None else at), part) for at, part in parts(value))
