"""Judges a write against the stored object that it replaces, at every depth.

Only the two values count. Where the program got the new one, or any part of it, does not.
Java has the same rules in `NestedAbsences` and `Carriers`.
"""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator

from ._codec import Json, Reading, marked, unescape
from ._containers import TextMap, TextPairs, as_pairs
from ._errors import WrongTypeError
from ._records import Documents, Family, Fields, content

_Groups = dict[Hashable, tuple[list[Json], list[Json]]]
"""New and old values that have something in common."""


class Original(Reading):
    """A stored object, and what the program's class makes of it."""

    def __init__(self, objects: Family | Documents, name: str, stored: Json) -> None:
        super().__init__()
        self._stored = stored
        self._sources: dict[int, tuple[object, Json]] = {}
        self._seen = objects.encode_object(objects.read_object(name, stored, self))[1]

    def note_record(self, record: object, stored: Json) -> None:
        self._sources[id(record)] = record, stored  # Holding the record keeps its id taken.

    def fit(self, successor: dict[str, Json]) -> None:
        """Takes out the defaults that nobody stored, or refuses to drop unknown fields."""
        if isinstance(successor, Fields):
            _check_unknown_fields(list(_records(successor)), list(_records(self._seen)))
            self._fit([successor], [self._seen])
        # In the stored order, which keeps the difference that travels to other caches small.
        for key in {**self._stored, **successor}:
            if key in successor:
                successor[key] = successor.pop(key)

    def as_read(self) -> Json:
        """What the class gives back of the stored fields. This is the last use of the original."""
        for record in list(_records(self._seen)):
            source = self._source(record)
            for key in record.codec.keys:
                if key not in source:
                    del record[key]
                elif all(record.codec.is_none(key, each[key]) for each in (record, source)):
                    record[key] = source[key]
        return self._seen

    def _source(self, seen: Fields) -> Json:
        """The stored fields of a record. One that a constructor made has only its own."""
        return self._sources.get(id(seen.record), (None, seen))[1]

    def _fit_any(self, new: list[Json], old: list[Json]) -> None:
        """Fits values that may have changed places, as the elements of a collection may.

        One that is unchanged answers to its equal. Any other answers to those that are gone, or if
        none is, to all.
        """
        if not new or len(old) <= 1:
            return self._fit(new, old)
        groups = _grouped(_with_identities(new, old), _with_identities(old, new))
        changed, replaced = [], []
        for equal_new, equal_old in groups.values():
            if len(equal_new) == len(equal_old):
                for after, before in zip(equal_new, equal_old, strict=True):
                    self._fit([after], [before])
                continue
            replaced += equal_old
            if len(equal_new) < len(equal_old):
                self._fit(equal_new, equal_old)
            else:
                changed += equal_new
        self._fit(changed, replaced or old)

    def _fit(self, new: list[Json], old: list[Json]) -> None:
        """Gives new values the stored form on which all that they may replace agree."""
        if not new or not old:
            return
        added, removed, old_values = [], [], []
        for place, (after, before) in _grouped(_parts(new), _parts(old)).items():
            self._fit_any(after, before)
            if isinstance(place, _MapKey):
                old_values += before
                if not (after and before):
                    added += after
                    removed += before
        self._fit_any(added, removed or old_values)
        for after, before in _grouped(_by_class(new), _by_class(old)).values():
            if after and before:
                _keep_blanks(after, list(map(self._source, before)))
        if all(isinstance(each, TextPairs) for each in old):
            for entries in new:
                if isinstance(entries, TextMap):
                    pairs = as_pairs(entries)
                    entries.clear()
                    entries.update(pairs)


def _keep_blanks(records: list[Fields], sources: list[Json]) -> None:
    """A default stays absent, and a `None` keeps its form, if all the sources have it so."""
    codec = records[0].codec
    for key in codec.keys:
        forms = [source[key] for source in sources if key in source]
        if not forms:
            for record in records:
                if codec.is_default(key, record[key]):
                    del record[key]
        elif codec.is_none(key, forms[0]) and forms.count(forms[0]) == len(sources):
            for record in records:
                if codec.is_none(key, record[key]):
                    record[key] = forms[0]


def _check_unknown_fields(new: list[Fields], old: list[Fields]) -> None:
    """Refuses if a record goes with its unknown fields, and one of its class comes without them."""
    carriers = {record.codec for record in old if record.unknown}
    for codec, (after, before) in _grouped(_by_class(new), _by_class(old)).items():
        if codec in carriers:
            gone = {key for record in _unmatched(before, after) for key in record.unknown}
            for record in _unmatched(after, before):
                if omitted := sorted(map(unescape, gone - record.unknown.keys())):
                    raise WrongTypeError(
                        f"a stored {record.codec.name} has the fields {', '.join(omitted):.200},"
                        " which this value would omit. Pass on its UnknownFields, as `replace`"
                        " does. To exchange it for another, remove it in one put and add in the"
                        " next. To discard them, force the write"
                    )


def _unmatched(records: list[Fields], others: list[Fields]) -> Iterator[Fields]:
    """A record is known by its unknown fields, or if it has none, by all its content."""
    left = Counter(content(other.unknown or other) for other in others)
    for record in records:
        identity = content(record.unknown or record)
        left[identity] -= 1
        if left[identity] < 0:
            yield record


class _MapKey(tuple[Hashable]): ...


def _parts(values: list[Json]) -> Iterator[tuple[Hashable, Json]]:
    """The records and collections that are directly in these, each with its place there."""
    for value in values:
        for place, part in _entries(value):
            if isinstance(part, dict | list):
                yield place, part


def _entries(value: Json) -> Iterator[tuple[Hashable, Json]]:
    if isinstance(value, Fields):
        yield from (((value.codec, key), value[key]) for key in value.codec.keys)
    elif isinstance(value, TextMap):
        yield from ((_MapKey([content(unescape(key))]), part) for key, part in value.items())
    else:
        elements = value["$set"] if isinstance(value, TextPairs) else marked(value)[1]
        for element in elements if isinstance(elements, list) else ():
            if isinstance(element, tuple):
                yield None, element[0]
                yield _MapKey([content(element[0])]), element[1]
            else:
                yield None, element


def _records(value: Json) -> Iterator[Fields]:
    level = [value]
    while level:
        yield from (each for each in level if isinstance(each, Fields))
        level = [part for _, part in _parts(level)]


def _by_class(values: Iterable[Json]) -> Iterator[tuple[Hashable, Json]]:
    return ((value.codec, value) for value in values if isinstance(value, Fields))


def _with_identities(values: list[Json], others: list[Json]) -> Iterator[tuple[Hashable, Json]]:
    """A value is known by its content, and by its position if the others have it there too."""
    for at, value in enumerate(values):
        own = content(value)
        is_in_place = len(values) == len(others) and own == content(others[at])
        yield (own, at if is_in_place else None), value


def _grouped(new: Iterable[tuple[Hashable, Json]], old: Iterable[tuple[Hashable, Json]]) -> _Groups:
    groups: _Groups = defaultdict(lambda: ([], []))
    for side, values in enumerate((new, old)):
        for key, value in values:
            groups[key][side].append(value)
    return groups
