"""Fits a write to the stored object that it replaces."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from typing import Any

from ._absences import keep_nested_blanks, keep_own_blanks
from ._binding import objects_of
from ._carriers import check_unknown_fields
from ._codec import Json, Made, Reading
from ._containers import TextMap, TextPairs, as_pairs
from ._handles import Ref
from ._parts import MapKey, parts, records
from ._records import Fields, content
from ._values import Blanks

_Groups = dict[Hashable, tuple[list[Json], list[Json]]]
"""The values of two sides that have something in common."""


class _Ignored(list[str]):
    def append(self, loss: str) -> None: ...


class Original(Reading):
    """A stored object, and what the program's class makes of it."""

    def __init__(self, ref: Ref[Any], stored: Json, made: Made, *, in_part: bool = False) -> None:
        """Refuses an object that the class does not read whole, unless `in_part` allows that."""
        super().__init__(ref, stored["value"], made)
        if in_part:
            self.losses = _Ignored()
        objects = objects_of(ref.target)
        self._sources: dict[int, tuple[object, Json]] = {}
        value = objects.read_object(stored["type"], self._whole, self)
        self._seen = objects.encode_object(value)[1]
        self._trace_copies()

    def note_record(self, record: object, stored: Json, blanks: Blanks | None) -> None:
        self._sources[id(record)] = record, stored  # Holding the record keeps its id taken.

    def fit(self, successor: dict[str, Json]) -> None:
        """Takes out the defaults that nobody stored, or refuses to drop unknown fields."""
        if isinstance(successor, Fields):
            check_unknown_fields(successor, self._seen, lambda: self.origin)
            keep_nested_blanks(successor)
        self._take_stored_form(successor)

    def fit_change(self, before: dict[str, Json], after: dict[str, Json]) -> None:
        """The same for a value that was read earlier, and the one that was made from it."""
        if isinstance(before, Fields) and isinstance(after, Fields):
            check_unknown_fields(after, before, lambda: self.origin)
            for key in before.codec.keys:
                _pass_on_unchanged(after[key], before[key])
            keep_nested_blanks(before)
            keep_nested_blanks(after)
            for key in (before.keys() & before.codec.keys) - self._whole.keys():
                if before.codec.default_may_vary(key):  # The reading got it from a factory.
                    given = content(before.pop(key))
                    if key in after and content(after[key]) == given:
                        del after[key]
        for each in (before, after):
            self._take_stored_form(each)

    def _take_stored_form(self, successor: dict[str, Json]) -> None:
        if isinstance(successor, Fields):
            keep_own_blanks(successor, self._whole)
            _keep_pairs([successor], [self._seen])
        # In the stored order, which keeps the difference that travels to other caches small.
        for key in {**self._whole, **successor}:
            if key in successor:
                successor[key] = successor.pop(key)

    def as_read(self) -> Json:
        """What the class gives back of the stored fields. This is the last use of the original."""
        for record in records(self._seen):
            source = self._source(record)
            for key in record.codec.keys:
                if key not in source:
                    del record[key]
                elif all(record.codec.is_none(key, each[key]) for each in (record, source)):
                    record[key] = source[key]
        return self._seen

    def as_constructed(self) -> Json:
        """The same, with the absent fields that a constructor supplies and those that it lacks."""
        for record in records(self._seen):
            codec, source = record.codec, self._source(record)
            if record.rest is None:
                record |= {key: part for key, part in source.items() if key not in codec.keys}
            for key in codec.keys:
                if key not in source and (
                    codec.default_may_vary(key) or codec.is_default(key, record[key])
                ):
                    del record[key]
                elif key in source and all(codec.is_none(key, it[key]) for it in (record, source)):
                    record[key] = source[key]
        return self._seen

    def _source(self, seen: Fields) -> Json:
        """The stored fields of a record. One that a constructor made has only its own."""
        return self._sources.get(id(seen.record), (None, seen))[1]

    def _trace_copies(self) -> None:
        """Finds the stored fields of the records that a constructor copied from its arguments."""
        if self._is_traced(self._seen):
            return
        for record in records(self._seen):
            source = self._source(record)
            for key in record.codec.keys:
                if source is record or key not in source or self._is_traced(record[key]):
                    continue
                given = record.codec.encode_argument(key, source[key], self)
                for copy, original in _copies(record[key], given):
                    if id(original.record) in self._sources:
                        noted = copy.record, self._source(original)
                        self._sources.setdefault(id(copy.record), noted)

    def _is_traced(self, value: Json) -> bool:
        return all(id(each.record) in self._sources for each in records(value))


def _pass_on_unchanged(new: Json, old: Json) -> None:
    """Has the copies of a field's records, as from `deepcopy`, count as those very records."""
    if content(new) == content(old):
        _pass_on(new, old)
        return
    originals = {id(record.record) for record in records(old)}
    passed_on = {id(record.record) for record in records(new)}
    by_content: dict[Hashable, list[Fields]] = defaultdict(list)
    for record in reversed(records(old)):
        by_content[record.codec, content(record)].append(record)
    for record in records(new):
        equal = by_content[record.codec, content(record)]
        while equal and id(record.record) not in originals:
            if id((original := equal.pop()).record) not in passed_on:
                _pass_on(record, original)
                passed_on.update(id(each.record) for each in records(original))


def _pass_on(new: Json, old: Json) -> None:
    for copy, original in _copies(new, old):
        copy.record, copy.rest = original.record, original.rest


def _copies(kept: Json, given: Json) -> Iterator[tuple[Fields, Fields]]:
    """The records of a copy of a value, each with the one that the value has in that place."""
    if isinstance(kept, Fields) and isinstance(given, Fields) and kept.codec is given.codec:
        yield kept, given
    for copies, originals in _grouped(_by_place(kept), _by_place(given)).values():
        for pair in zip(copies, originals, strict=False):
            yield from _copies(*pair)


def _by_place(value: Json) -> Iterator[tuple[Hashable, Json]]:
    return (((at, content(part) if at is None else None), part) for at, part in parts(value))


def _keep_pairs(new: list[Json], old: list[Json]) -> None:
    """Writes maps as pairs where all the stored maps of their field are, as Java's type needs."""
    if not new or not old:
        return
    for after, before in _grouped(_by_field(new), _by_field(old)).values():
        _keep_pairs(after, before)
    if all(isinstance(each, TextPairs) for each in old):
        for entries in new:
            if isinstance(entries, TextMap):
                pairs = as_pairs(entries)
                entries.clear()
                entries.update(pairs)


def _by_field(values: list[Json]) -> Iterator[tuple[Hashable, Json]]:
    """Their parts, with one place for all the elements of lists, and one for the values of maps."""
    for value in values:
        for place, part in parts(value):
            yield type(place).__name__ if isinstance(place, MapKey | int) else place, part


def _grouped(new: Iterable[tuple[Hashable, Json]], old: Iterable[tuple[Hashable, Json]]) -> _Groups:
    groups: _Groups = defaultdict(lambda: ([], []))
    for side, values in enumerate((new, old)):
        for key, value in values:
            groups[key][side].append(value)
    return groups
