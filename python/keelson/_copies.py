"""Objects as the bridge last sent them, so that it need not send them again.

A copy is used only when the bridge, having read the object in this transaction, says that its stamp
still fits. So this cache needs no invalidation, and cannot be stale.
"""

import random
import threading
from collections.abc import Callable
from typing import Any

from ._binding import read_object
from ._codec import Json, Made
from ._handles import Ref
from ._misfits import changed_by_class, is_as_stored
from ._sharing import is_immutable
from ._values import Document

_LEAST_BYTES = 16 << 20
_USUAL_BYTES = 64 << 20
_CACHE_SHARE = 8
_ENTRY_BYTES = 64

Held = dict[int, dict[object, Made]]
"""By id and class, what factories gave a transaction, so that its reads agree."""

KeyCheck = Callable[[Ref[Any], int, Json], None]
"""Is given a table's member that its class alters, the table, and what the class makes of it."""


class Copy:
    __slots__ = ("_altered", "_decoded", "stamp", "stored", "weight")

    def __init__(self, stored: Json) -> None:
        self.stored = stored
        self.stamp: int = stored["stamp"]
        self.weight: int = stored["size"] + _ENTRY_BYTES
        self._decoded: tuple[Any, Any] = (None, None)
        self._altered: tuple[Any, Json] = (None, None)

    def read(self, ref: Ref[Any], held: Held, check: KeyCheck | None = None) -> Any:
        """A value that could be changed is never shared, nor one that a factory had a part in."""
        target, value = self._decoded
        if target is not ref.target:
            made = held.get(ref.id, {}).get(ref.target, {})
            value = read_object(ref, self.stored, made)
            if made:
                held.setdefault(ref.id, {})[ref.target] = made
            if altered := self.altered(ref, value):
                if check:
                    check(ref, self.stored["table"], altered)
            elif not made and (ref.target is Document or is_immutable(value)):
                self._decoded = (ref.target, value)
        return value

    def altered(self, ref: Ref[Any], value: object = None) -> Json:
        """For a table's member, `changed_by_class`. The value spares work, if it has been read."""
        if "table" not in self.stored or ref.target is Document:
            return None
        target, altered = self._altered
        if target is not ref.target:
            is_same = is_as_stored(ref, self.stored, value)
            altered = None if is_same else changed_by_class(ref, self.stored)
            self._altered = (ref.target, altered)
        return altered


def budget_beside(cache_bytes: int | None) -> int:
    """In stored bytes. Decoded copies take several times as much."""
    return _USUAL_BYTES if cache_bytes is None else max(_LEAST_BYTES, cache_bytes // _CACHE_SHARE)


class Copies:
    """Evicts at random. Oldest first, a scan that is a little too large would never hit."""

    def __init__(self, budget: int) -> None:
        self._budget = budget
        self._by_id: dict[int, Copy] = {}
        self._ids: list[int] = []
        self._weight = 0
        self._random = random.Random(0)
        self._changing = threading.Lock()
        self.get = self._by_id.get

    def add(self, id: int, stored: Json) -> Copy:
        copy = Copy(stored)
        with self._changing:
            earlier = self._by_id.get(id)
            if not earlier:
                self._ids.append(id)
            self._by_id[id] = copy
            self._weight += copy.weight - (earlier.weight if earlier else 0)
            while self._ids and self._weight > self._budget:
                self._evict()
        return copy

    def _evict(self) -> None:
        at = self._random.randrange(len(self._ids))
        self._ids[at], self._ids[-1] = self._ids[-1], self._ids[at]
        if gone := self._by_id.pop(self._ids.pop(), None):
            self._weight -= gone.weight
