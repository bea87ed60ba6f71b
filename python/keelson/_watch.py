"""Being told of changes."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Generic, Self, TypeVar, cast

from ._binding import read_object
from ._codec import Json
from ._errors import BridgeError
from ._handles import Ref
from ._pipe import Message, Pipe

T = TypeVar("T")


class Change(Generic[T]):
    """The newest state of a watched object.

    One that has left a followed query, deleted or not, has the value None and the commit 0.
    """

    def __init__(self, ref: Ref[T], commit: int, stored: Json) -> None:
        self.ref = ref
        self.commit = commit
        self._stored = stored

    @property
    def value(self) -> T | None:
        """The new value, or None if the object was deleted. It may raise `WrongTypeError`."""
        return None if self._stored is None else cast(T, read_object(self.ref, self._stored))


class Watch(Generic[T]):
    """The changes to some objects, in commit order. A slow reader gets only the newest of each."""

    def __init__(
        self, pipe: Pipe, ref_of: Callable[[int], Ref[T]], op: str, subject: Message
    ) -> None:
        self._pipe = pipe
        self._ref_of = ref_of
        self._id = pipe.new_id()
        self._is_closed = False
        pipe.call(op, id=self._id, **subject)

    def changes(self, timeout: float | None = None) -> list[Change[T]]:
        """Waits for changes. There are none if `timeout` seconds pass, or the watch is closed."""
        if self._is_closed:
            return []
        millis = None if timeout is None else round(timeout * 1000)
        try:
            answer = self._pipe.call("changes", watch=self._id, waitMillis=millis)
        except KeyboardInterrupt:
            self.close()  # The answer would go to nobody, and leave a gap.
            raise
        except ValueError:
            if self._is_closed:
                return []
            raise
        return [
            Change(self._ref_of(c["object"]), c["commit"], c["state"]) for c in answer["changes"]
        ]

    def __iter__(self) -> Iterator[Change[T]]:
        while not self._is_closed:
            yield from self.changes()

    def close(self) -> None:
        """Ends the watch, from any thread."""
        if not self._is_closed:
            self._is_closed = True
            with contextlib.suppress(BridgeError):
                self._pipe.call("unwatch", watch=self._id)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()
