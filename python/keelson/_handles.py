"""What points at stored objects. Handles outlive transactions, and can be fields and roots."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, Any, Generic, TypeVar

if TYPE_CHECKING:
    from ._codec import Codec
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
        answer = view._call("indexGet", index=self.id, keys=[self._keys.encode(k) for k in keys])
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
        }
        after, limit = None, _FIRST_BATCH
        while True:
            changes = view._index_changes[self.id]
            answer = view._call("indexRange", index=self.id, after=after, limit=limit, **bounds)
            for after, id in answer["entries"]:
                yield self._keys.decode(after, []), Ref(self.target, id)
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
        pairs = [(self._keys.encode(key), ref.id) for key, ref in entries.items()]
        self._change(tx, "indexPut", entries=pairs)

    def remove(self, tx: Transaction, key: K) -> None:
        self._change(tx, "indexRemove", key=self._keys.encode(key))

    def delete(self, tx: Transaction) -> None:
        """Deletes the index, but not the objects that it refers to."""
        self._change(tx, "indexDelete")

    def _change(self, tx: Transaction, op: str, **arguments: Any) -> None:
        tx._index_changes[self.id] += 1
        tx._call(op, index=self.id, **arguments)


class RefSet(Handle, Generic[T]):
    """A set of references. Adding and removing read nothing, so they never conflict."""

    __slots__ = ("target",)

    def __init__(self, target: type[T], id: int) -> None:
        self.id = id
        self.target = target

    def contains(self, view: View, member: Ref[T]) -> bool:
        return bool(view._call("setContains", set=self.id, member=member.id)["contains"])

    def members(self, view: View) -> list[Ref[T]]:
        return [Ref(self.target, id) for id in view._call("setMembers", set=self.id)["objects"]]

    def add(self, tx: Transaction, member: Ref[T]) -> None:
        tx._call("setAdd", set=self.id, member=member.id)

    def remove(self, tx: Transaction, member: Ref[T]) -> None:
        tx._call("setRemove", set=self.id, member=member.id)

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
