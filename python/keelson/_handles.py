"""What points at stored objects. Handles outlive transactions, and can be fields and roots."""

from __future__ import annotations

from collections.abc import Generator, Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from ._codec import Codec, Reading

if TYPE_CHECKING:
    from ._tables import BoxIndex, KeyIndex
    from ._transaction import Transaction, View

K = TypeVar("K")
T = TypeVar("T")

_FIRST_BATCH = 16
_LARGEST_BATCH = 4096


class Handle:
    """Handles of the same object are equal."""

    __slots__ = ("id",)

    def __init__(self, id: int) -> None:
        self.id = id

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Handle) and self.id == other.id

    def __hash__(self) -> int:
        return hash(self.id)

    def __repr__(self) -> str:
        return f"{type(self).__name__}#{self.id}"


H = TypeVar("H", bound=Handle)


class Root(Generic[H]):
    """A name and what it leads to, as in `Root("parts", Index[str, Part])`."""

    def __init__(self, name: str, kind: type[H]) -> None:
        self.name = name
        self.kind = kind


class Ref(Handle, Generic[T]):
    """A reference to an object. Its type is checked when it is read."""

    __slots__ = ("target",)

    def __init__(self, target: type[T], id: int) -> None:
        self.id = id
        self.target = target


class Index(Handle, Generic[K, T]):
    """A sorted map from keys to references."""

    __slots__ = ("_keys", "target")

    def __init__(self, keys: Codec, target: type[T], id: int) -> None:
        self.id = id
        self._keys = keys
        self.target = target

    def get(self, view: View, key: K) -> Ref[T] | None:
        return self.get_all(view, [key])[0]

    def get_all(self, view: View, keys: list[K]) -> list[Ref[T] | None]:
        encoded = [self._keys.encode(key) for key in keys]
        answer = view._call("indexGet", index=self.id, keys=encoded, microseconds=True)
        return [None if id is None else Ref(self.target, id) for id in answer["objects"]]

    def range(
        self, view: View, start: K | None = None, end: K | None = None, *, descending: bool = False
    ) -> Iterator[tuple[K, Ref[T]]]:
        """The entries from `start` up to, but not including, `end`.

        They are read in growing batches as they are consumed, which must be inside the body.
        """
        bounds = {
            "from": None if start is None else self._keys.encode(start),
            "to": None if end is None else self._keys.encode(end),
            "descending": descending,
            "microseconds": True,
        }
        after, limit = None, _FIRST_BATCH
        while True:
            changes = view._index_changes[self.id]
            answer = view._call("indexRange", index=self.id, after=after, limit=limit, **bounds)
            for after, id in answer["entries"]:
                yield self._keys.decode(after, Reading()), Ref(self.target, id)
                if changes != view._index_changes[self.id]:
                    limit = _FIRST_BATCH
                    break  # The rest of the batch may be out of date.
            else:
                if len(answer["entries"]) < limit:
                    return
                limit = min(4 * limit, _LARGEST_BATCH)

    def put(self, tx: Transaction, key: K, ref: Ref[T]) -> None:
        self.put_all(tx, {key: ref})

    def put_all(self, tx: Transaction, entries: Mapping[K, Ref[T]]) -> None:
        pairs = [(self._keys.encode(key), checked(ref, Ref).id) for key, ref in entries.items()]
        self._change(tx, "indexPut", entries=pairs)

    def remove(self, tx: Transaction, key: K) -> None:
        self._change(tx, "indexRemove", key=self._keys.encode(key))

    def delete(self, tx: Transaction) -> None:
        """Deletes the index, but not the objects that it refers to."""
        self._change(tx, "indexDelete")

    def _change(self, tx: Transaction, op: str, **arguments: Any) -> None:
        tx._index_changes[self.id] += 1
        tx._call(op, index=self.id, microseconds=True, **arguments)


class Query(Generic[T]):
    """Some members of a table. A view runs it, and `Database.follow` follows it."""

    def __init__(self, table: Table[T], **arguments: object) -> None:
        self._target = table.target
        self._arguments: dict[str, Any] = {"table": table.id, "microseconds": True, **arguments}

    def _run(self, view: View) -> Iterator[Ref[T]]:
        view._check_queryable(self._arguments["table"], self._arguments.get("fields", []))
        return _Members(self._target, _Cursor(view, self._arguments))


class _Cursor:
    """A query's ids, which come in growing batches unless all of them are asked for."""

    def __init__(self, view: View, arguments: dict[str, Any]) -> None:
        self.wants_all = False
        self._view = view
        self._number = view._take_cursor()
        self._has_told = False
        # On an empty cache the first batch takes round trips that fetching all at once would save.
        index = (arguments["table"], *arguments.get("fields", ()))
        self._limit = _FIRST_BATCH if index in view._queried else 0
        answer = view._call("tableQuery", cursor=self._number, limit=self._limit, **arguments)
        self._ids: list[int] = answer["objects"]
        if self._limit == 0:
            view._queried.add(index)
            view._before_commit.append(self._begin)

    def refs(self, target: type[T]) -> Generator[Ref[T], None, None]:
        try:
            while True:
                for id in self._ids:
                    yield Ref(target, id)
                if len(self._ids) < self._limit:
                    return
                self._read_on()
        finally:
            self._view._free_cursors.append(self._number)

    def _begin(self) -> None:
        """So the first query of an index has read as much as any other."""
        if self._limit == 0:
            self._read_on()

    def _read_on(self) -> None:
        tells, self._has_told = self.wants_all and not self._has_told, self.wants_all
        grown = min(4 * self._limit or _FIRST_BATCH, _LARGEST_BATCH)
        self._limit = _LARGEST_BATCH if self.wants_all else grown
        answer = self._view._call(
            "tableNext", cursor=self._number, limit=self._limit, toTheEnd=tells
        )
        self._ids = answer["objects"]


class _Members(Iterator[Ref[T]]):
    """A query's result."""

    def __init__(self, target: type[T], cursor: _Cursor) -> None:
        self._cursor = cursor
        self._refs = cursor.refs(target)

    def __next__(self) -> Ref[T]:
        return next(self._refs)

    def __length_hint__(self) -> int:
        """`list`, `tuple` and `sorted` ask this, and then read to the end."""
        self._cursor.wants_all = True
        return 0

    def close(self) -> None:
        self._refs.close()


class Table(Handle, Generic[T]):
    """A group of objects whose indexes the database maintains."""

    __slots__ = ("target",)

    def __init__(self, target: type[T], id: int) -> None:
        self.id = id
        self.target = target

    def create(self, tx: Transaction, value: T, near: Handle | None = None) -> Ref[T]:
        """Stores a new member."""
        return tx._create(self.target, value, near, self)

    def add(self, tx: Transaction, member: Ref[T]) -> None:
        """Makes an existing object a member, unless it is one.

        If `__post_init__` changes one of its keys, that key is stored. If it also changes other
        stored fields, this raises `WrongTypeError`.
        """
        with tx._writing:
            tx._add_member(self, Ref(self.target, checked(member, Ref).id))

    def remove(self, tx: Transaction, member: Ref[T]) -> None:
        """Takes a member out. The object itself stays."""
        tx._call("tableRemove", table=self.id, member=checked(member, Ref).id)

    def find(self, view: View, index: KeyIndex, key: object) -> Ref[T] | None:
        """The member with this key in a unique index."""
        return self.find_all(view, index, [key])[0]

    def find_all(self, view: View, index: KeyIndex, keys: Iterable[object]) -> list[Ref[T] | None]:
        """Like `find` for each, in one call."""
        encoded = list(map(index._encode, keys))
        named = index._named_for(self.target)
        view._check_queryable(self.id, named["fields"])
        answer = view._call("tableFind", table=self.id, keys=encoded, microseconds=True, **named)
        return [None if id is None else Ref(self.target, id) for id in answer["objects"]]

    def all(self) -> Query[T]:
        return Query(self)

    def where(self, index: KeyIndex, key: object) -> Query[T]:
        return Query(self, key=index._encode(key), **index._named_for(self.target))

    def range(
        self, index: KeyIndex, start: object = None, end: object = None, *, descending: bool = False
    ) -> Query[T]:
        """The members from `start` up to, but not including, `end`, once for each of their keys."""
        bounds = {
            "from": None if start is None else index._encode(start),
            "to": None if end is None else index._encode(end),
        }
        return Query(self, descending=descending, **bounds, **index._named_for(self.target))

    def intersecting(self, index: BoxIndex, box: object) -> Query[T]:
        """The members whose boxes overlap or touch this one."""
        return Query(self, box=index._encode(box), **index._named_for(self.target))


class RefSet(Handle, Generic[T]):
    """A set of references. Adding and removing read nothing, so they never conflict."""

    __slots__ = ("target",)

    def __init__(self, target: type[T], id: int) -> None:
        self.id = id
        self.target = target

    def contains(self, view: View, member: Ref[T]) -> bool:
        answer = view._call("setContains", set=self.id, member=checked(member, Ref).id)
        return bool(answer["contains"])

    def members(self, view: View) -> list[Ref[T]]:
        return [Ref(self.target, id) for id in view._call("setMembers", set=self.id)["objects"]]

    def add(self, tx: Transaction, member: Ref[T]) -> None:
        tx._call("setAdd", set=self.id, member=checked(member, Ref).id)

    def remove(self, tx: Transaction, member: Ref[T]) -> None:
        tx._call("setRemove", set=self.id, member=checked(member, Ref).id)

    def delete(self, tx: Transaction) -> None:
        """Deletes the set, but not its members."""
        tx._call("setDelete", set=self.id)


class Sum(Handle):
    """A whole number of 64 bits. Adding reads nothing, so it never conflicts."""

    __slots__ = ()

    def get(self, view: View) -> int:
        return int(view._call("sumGet", sum=self.id)["value"])

    def add(self, tx: Transaction, amount: int) -> None:
        tx._call("sumAdd", sum=self.id, amount=amount)

    def delete(self, tx: Transaction) -> None:
        tx._call("sumDelete", sum=self.id)


_HOW_TO_MAKE: dict[type, str] = {
    Handle: "Ref(Part, id)",
    Ref: "Ref(Part, id)",
    Root: 'Root("name", Ref[Part])',
    Table: "Table(Part, id)",
    Query: "table.where(index, key)",
}


def checked(given: T, kind: type) -> T:
    """An argument, unless it is something else, such as an id in place of a `Ref`."""
    if not isinstance(given, kind):
        raise TypeError(
            f"Expected a {kind.__name__}, such as {_HOW_TO_MAKE[kind]},"
            f" but got the {type(given).__name__} {given!r:.80}"
        )
    return given
