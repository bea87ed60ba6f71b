"""Judges a write against the stored object that it replaces, at every depth.

Java has the same rules in `NestedAbsences` and `Carriers`.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Any, NamedTuple

from ._binding import objects_of
from ._codec import FROM_FACTORIES, WITH_DEFAULTS, Json, Made, Reading, marked, unescape
from ._containers import EMPTY, TextMap, TextPairs, as_pairs
from ._errors import WrongTypeError
from ._handles import Ref
from ._identity import distinct_copy
from ._records import Fields, content
from ._sharing import is_immutable

_Groups = dict[Hashable, tuple[list[Json], list[Json]]]
"""New and old values that have something in common."""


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

    def note_record(self, record: object, rest: object, stored: Json, *, lacks_field: bool) -> None:
        super().note_record(record, rest, stored, lacks_field=lacks_field)
        self._sources[id(record)] = record, stored  # Holding the record keeps its id taken.

    def fit(self, successor: dict[str, Json]) -> None:
        """Takes out the defaults that nobody stored, or refuses to drop unknown fields."""
        if isinstance(successor, Fields):
            _check_unknown_fields(successor, self._seen)
            for record, sources in list(self._with_sources(successor)):
                self._keep_blanks(record, sources, is_object=record is successor)
            _keep_pairs([successor], [self._seen])
        # In the stored order, which keeps the difference that travels to other caches small.
        for key in {**self._whole, **successor}:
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

    def as_constructed(self) -> Json:
        """The same, but with the absent fields that a constructor supplies."""
        for record in list(_records(self._seen)):
            codec, source = record.codec, self._source(record)
            for key in codec.keys:
                if key not in source and (
                    codec.default_may_vary(key) or codec.is_default(key, record[key])
                ):
                    del record[key]
                elif key in source and all(codec.is_none(key, it[key]) for it in (record, source)):
                    record[key] = source[key]
        return self._seen

    def _with_sources(self, successor: Fields) -> Iterator[tuple[Fields, list[Json]]]:
        """Each written record that may be a stored one, with the fields of all that it may be."""
        pairs = self._certain_pairs(successor)
        kept = {id(each) for pair in pairs if len(set(map(content, pair))) == 1 for each in pair}
        left = [old for old in _records(self._seen) if id(old) not in kept]
        groups = _grouped([], ((content(old), old) for old in left))
        moved = {key: self._distinct_sources(old) for key, (_, old) in groups.items()}
        # A stored default is never dropped. A record that does not say where it was read may be
        # any that has changed or gone.
        defaults: dict[object, dict[str, Json]] = defaultdict(dict)
        for old in left:
            defaults[old.codec] |= self._stored_defaults(old)
        for new, old in pairs:
            source = self._source(old)
            others = [] if id(new) in kept else moved.get(content(new), [])
            if new is not successor and all(
                self._read_from(instance) is not source for instance in (new.record, new.rest)
            ):
                others = [*others, defaults[new.codec]]
            yield new, [source, *others]

    def _stored_defaults(self, old: Fields) -> dict[str, Json]:
        codec, source = old.codec, self._source(old)
        return {
            key: source[key]
            for key in codec.keys
            if key in source and codec.has_fixed_default(key) and codec.is_default(key, old[key])
        }

    def _certain_pairs(self, successor: Fields) -> list[tuple[Fields, Fields]]:
        """Written and stored records. An instance that is passed on overrules places and values."""
        by_source = {id(self._source(old)): old for old in _records(self._seen)}
        nested = [new for new in _records(successor) if new is not successor]

        def known_by(instance: Callable[[Fields], object]) -> list[tuple[Fields, Fields]]:
            found = ((new, by_source.get(id(self._read_from(instance(new))))) for new in nested)
            return [(new, old) for new, old in found if old is not None]

        pairs = known_by(lambda new: new.record)
        passed_on = known_by(lambda new: new.rest)
        sources = {id(new): old for new, old in passed_on}
        claimed = set(map(id, sources.values()))
        # A record whose UnknownFields have gone elsewhere is not the one that has taken its place.
        pairs += [
            (new, old)
            for new, old in _beside(pairs, _counterparts(successor, self._seen))
            if id(old) not in claimed or sources.get(id(new)) is old
        ]
        # A record that is left stands for the one whose UnknownFields only it passes on.
        heirs = _beside(pairs, passed_on)
        claims = Counter(id(old) for _, old in heirs)
        return pairs + [(new, old) for new, old in heirs if claims[id(old)] == 1]

    def _distinct_sources(self, records: list[Fields]) -> list[Json]:
        """Their stored fields, but only once for those that have the same blanks."""
        by_blanks = {
            frozenset((key, value is None, value == EMPTY) for key, value in source.items()): source
            for source in map(self._source, records)
        }
        return list(by_blanks.values())

    def _read_from(self, instance: object) -> Json:
        """Its record's stored fields, if this very instance was read from this stored value."""
        note = WITH_DEFAULTS.find(instance)
        return self._lacking[note[1]] if note and note[0] == self.origin else None

    def _keep_blanks(self, record: Fields, sources: list[Json], *, is_object: bool) -> None:
        """A default stays absent, and a `None` keeps its form, if all the sources have it so."""
        codec = record.codec
        for key in codec.keys:
            stored = [source[key] for source in sources if key in source]
            if not stored:
                if self._is_filled_in(record, key, is_object=is_object):
                    del record[key]
            elif codec.is_none(key, record[key]) and all(codec.is_none(key, it) for it in stored):
                record[key] = record[key] if record[key] in stored else stored[0]

    def _is_filled_in(self, record: Fields, key: str, *, is_object: bool) -> bool:
        """Whether a field holds what a read gave for it, and not a value of the program's own.

        It is not enough to equal what a factory gives, since the next reader's may differ. In the
        object's own fields, a value that the factory does not give again, like a serial, is stored.
        """
        codec = record.codec
        if not codec.default_may_vary(key):
            return codec.is_default(key, record[key])
        if is_object and not codec.is_default(key, record[key]):
            return False
        note = FROM_FACTORIES.find(codec.value_in(record.record, key))
        return note == (self._id, (codec, key, content(record[key]))) or (
            self._read_from(record.record) is not None and is_immutable(record.record)
        )

    def _source(self, seen: Fields) -> Json:
        """The stored fields of a record. One that a constructor made has only its own."""
        return self._sources.get(id(seen.record), (None, seen))[1]

    def _trace_copies(self) -> None:
        """Finds the stored fields of the records that a constructor copied from its arguments."""
        if self._is_traced(self._seen):
            return
        for record in _records(self._seen):
            source = self._source(record)
            for key in record.codec.keys:
                if source is record or key not in source or self._is_traced(record[key]):
                    continue
                given = record.codec.encode_argument(key, source[key], self)
                for copy, original in _counterparts(record[key], given, is_copy=True):
                    if id(original.record) in self._sources:
                        noted = copy.record, self._source(original)
                        self._sources.setdefault(id(copy.record), noted)

    def _is_traced(self, value: Json) -> bool:
        return all(id(each.record) in self._sources for each in _records(value))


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
            pending += reversed([(part, None) for _, part in _parts([value])])
        elif key in value:
            pending.append((value[key], None))
        elif value.codec.default_may_vary(key):
            factory = id(value.codec.factory_of(key))
            calls[factory] += 1
            made[factory, calls[factory]] = distinct_copy(value.codec.value_in(value.record, key))
    return made


def _beside(
    pairs: list[tuple[Fields, Fields]], others: Iterable[tuple[Fields, Fields]]
) -> list[tuple[Fields, Fields]]:
    """Those of the other pairs that share no record with these."""
    taken = {id(each) for pair in pairs for each in pair}
    return [pair for pair in others if taken.isdisjoint(map(id, pair))]


def _counterparts(
    new: Json, old: Json, *, is_copy: bool = False
) -> Iterator[tuple[Fields, Fields]]:
    """Each new record that certainly stands for an old one, with that one. Outer ones come first.

    A field or a map's key says which it is. An element must be unchanged, or in a copied list.
    """
    pending = [(new, old)]
    while pending:
        new, old = pending.pop()
        if isinstance(new, Fields) and isinstance(old, Fields) and new.codec is old.codec:
            yield new, old
        is_set = isinstance(new, dict) and "$set" in new
        for place, (after, before) in _grouped(_parts([new]), _parts([old])).items():
            if place is not None or (is_copy and not is_set):
                pending += zip(after, before, strict=False)
            else:
                pending += _unchanged(after, before, is_set=is_set)


def _unchanged(new: list[Json], old: list[Json], *, is_set: bool) -> Iterator[tuple[Json, Json]]:
    """Pairs the elements whose value occurs as often as it did.

    If a list both loses and gains values, one at another index may be an edited neighbour.
    """
    groups = _grouped(_indexes(new), _indexes(old)).values()
    gains = any(len(after) > len(before) for after, before in groups)
    loses = any(len(after) < len(before) for after, before in groups)
    for after, before in groups:
        if len(after) == len(before):
            for now, was in zip(after, before, strict=True):
                if now == was or is_set or not (gains and loses):
                    yield new[now], old[was]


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


class _Placed(NamedTuple):
    """A record, with the fields, map keys and list indexes that lead to it.

    In a set or a map's key, nothing says which record a changed one replaces, so its place equals
    no other.
    """

    place: tuple[Hashable, ...]
    record: Fields

    def identity(self) -> Hashable:
        """A record is known by its unknown fields, or if it has none, by all its content."""
        return content(self.record.unknown or self.record)

    def unknown_in_place(self) -> Hashable:
        return self.place, content(self.record.unknown)


_Identity = Callable[[_Placed], Hashable]


def _check_unknown_fields(new: Json, old: Json) -> None:
    """Refuses if a new or changed record lacks unknown fields, and may be a stored one, rebuilt.

    It is not if each stored one with those fields is still there: unchanged in any place, or with
    its unknown fields in its own.
    """
    for after, before in _grouped(_by_class(new), _by_class(old)).values():
        keys = {key for each in before for key in each.record.unknown}
        if any(keys - each.record.unknown.keys() for each in after):
            own_content = _own_content([*before, *after])
            if appeared := _appeared(before, after, own_content):
                _check_none_omits(appeared, _gone(before, after, own_content))


def _own_content(records: list[_Placed]) -> _Identity:
    """Leaves out the fields that hold records of the same class, which answer for themselves."""
    codec = records[0].record.codec
    steps = {step for each in records for step in each.place}
    own = {key for each in records for key in each.record if (codec, key) not in steps}
    return lambda each: content({key: part for key, part in each.record.items() if key in own})


def _appeared(before: list[_Placed], after: list[_Placed], own_content: _Identity) -> list[_Placed]:
    """The new records that stand for no old one. An ancestor stays itself when it loses a child."""
    changed = _unmatched(before, after, _Placed.identity)
    ancestors = [each for each in changed if _is_ancestor_of_unknown(each.record)]
    return _unmatched(_unmatched(after, before, _Placed.identity), ancestors, own_content)


def _is_ancestor_of_unknown(record: Fields) -> bool:
    inner = (each for each in _records(record) if each is not record)
    return any(each.unknown and each.codec is record.codec for each in inner)


def _gone(before: list[_Placed], after: list[_Placed], own_content: _Identity) -> list[_Placed]:
    """The old records with unknown fields that no new one stands for.

    A changed record may happen to equal its old neighbour, and a moved one to take its neighbour's
    place, so both ways of pairing are tried.
    """

    def content_in_place(each: _Placed) -> Hashable:
        return each.place, own_content(each)

    def unpaired(*identities: _Identity) -> list[_Placed]:
        old, new = ([each for each in some if each.record.unknown] for some in (before, after))
        for identity in identities:
            old, new = _unmatched(old, new, identity), _unmatched(new, old, identity)
        return old

    if not unpaired(_Placed.unknown_in_place, own_content):
        return []
    return unpaired(content_in_place, own_content, _Placed.unknown_in_place)


def _check_none_omits(appeared: list[_Placed], gone: list[_Placed]) -> None:
    keys = {key for each in gone for key in each.record.unknown}
    for _, record in appeared:
        if omitted := sorted(map(unescape, keys - record.unknown.keys())):
            raise WrongTypeError(
                f"a stored {record.codec.name} has the fields {', '.join(omitted):.200},"
                " which this value may omit. Pass on its UnknownFields, as `replace` does. If you"
                " do, or if you remove it, add or change the records that lack them in a put of"
                " their own. To discard them, force the write"
            )


def _unmatched(records: list[_Placed], others: list[_Placed], identity: _Identity) -> list[_Placed]:
    left = Counter(map(identity, others))
    unmatched = []
    for record in records:
        key = identity(record)
        left[key] -= 1
        if left[key] < 0:
            unmatched.append(record)
    return unmatched


class _MapKey(tuple[Hashable]): ...


def _parts(values: list[Json]) -> Iterator[tuple[Hashable, Json]]:
    """The records and collections that are directly in these, each with its place there."""
    for value in values:
        for place, part in _entries(value):
            if isinstance(part, dict | list):
                yield place, part


def _entries(value: Json) -> Iterator[tuple[Hashable, Json]]:
    if isinstance(value, Fields):
        yield from (((value.codec, key), value.get(key)) for key in value.codec.keys)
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


def _by_class(value: Json) -> Iterator[tuple[Hashable, _Placed]]:
    pending: list[tuple[tuple[Hashable, ...], Json]] = [((), value)]
    while pending:
        place, value = pending.pop()
        if isinstance(value, Fields):
            yield value.codec, _Placed(place, value)
        is_list = isinstance(value, list) or marked(value)[0] == "$array"
        for index, (key, part) in enumerate(_entries(value)):
            if isinstance(part, dict | list):
                pending.append(((*place, index if is_list else key or object()), part))


def _by_field(values: list[Json]) -> Iterator[tuple[Hashable, Json]]:
    """Their parts, with one place for all the values of maps."""
    for place, part in _parts(values):
        yield _MapKey if isinstance(place, _MapKey) else place, part


def _indexes(values: list[Json]) -> Iterator[tuple[Hashable, int]]:
    return ((content(value), at) for at, value in enumerate(values))


def _grouped(new: Iterable[tuple[Hashable, Json]], old: Iterable[tuple[Hashable, Json]]) -> _Groups:
    groups: _Groups = defaultdict(lambda: ([], []))
    for side, values in enumerate((new, old)):
        for key, value in values:
            groups[key][side].append(value)
    return groups
