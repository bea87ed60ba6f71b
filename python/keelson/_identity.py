"""Recognises the very values that were handed to the program."""

import copy
import sys
import threading
import weakref
from collections.abc import Callable
from decimal import Decimal
from typing import Any, Generic, TypeVar

N = TypeVar("N")

_FIRST_SWEEP = 256

_REBUILD: dict[type, Callable[[Any], object]] = {
    str: lambda text: (text + " ")[:-1],
    bytes: lambda data: (data + b" ")[:-1],
    int: lambda number: number + 1 - 1,
    float: lambda number: number * 1.0,
    Decimal: lambda number: Decimal(number.as_tuple()),
    tuple: lambda parts: (*parts, None)[:-1],
}
"""For the types that `deepcopy` gives back as they are."""


def distinct_copy(value: object) -> object:
    """An equal value that nobody else holds, or the same if there is only one, as of `True`."""
    copied = copy.deepcopy(value)
    return _REBUILD[type(copied)](copied) if type(copied) in _REBUILD else copied


class IdentityTable(Generic[N]):
    """A note on each of some values, for as long as the program holds it."""

    def __init__(self) -> None:
        self._weak: dict[int, tuple[object, N]] = {}
        self._strong: dict[int, tuple[object, N]] = {}
        """Those that allow no weak reference, such as text. Holding one keeps its id taken."""
        self._sweep_at = _FIRST_SWEEP
        self._sweeping = threading.Lock()

    def add(self, value: object, note: N) -> None:
        key = id(value)
        if type(value).__weakrefoffset__:
            self._weak[key] = weakref.ref(value, lambda _: self._weak.pop(key, None)), note
        else:
            self._strong[key] = value, note
            if len(self._strong) >= self._sweep_at and not self._sweeping.locked():
                self._sweep()

    def find(self, value: object) -> N | None:
        entry = self._weak.get(id(value)) or self._strong.get(id(value))
        return entry[1] if entry else None

    def _sweep(self) -> None:
        """Forgets the values that only this table holds. A record goes before its parts."""
        unshared = (object(),)
        with self._sweeping:
            for key in reversed(list(self._strong)):
                if sys.getrefcount(self._strong[key][0]) <= sys.getrefcount(unshared[0]):
                    del self._strong[key]
            self._sweep_at = _FIRST_SWEEP + 2 * len(self._strong)
