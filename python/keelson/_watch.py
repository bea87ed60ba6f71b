"""Being told of changes."""

import contextlib
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any, Generic, Self, TypeVar, cast

from ._codec import Json
from ._copies import Copy, KeyCheck
from ._errors import BridgeError, error_in
from ._handles import Ref
from ._misfits import changed_key
from ._pipe import Call, Message, Pipe

T = TypeVar("T")


class Change(Generic[T]):
    """The newest state of a watched object.

    One that has left a followed query, deleted or not, has the value None and the commit 0.
    """

    def __init__(self, ref: Ref[T], commit: int, stored: Json, check: KeyCheck | None) -> None:
        self.ref = ref
        self.commit = commit
        self._stored = stored
        self._check = check

    @property
    def value(self) -> T | None:
        """The new value, or None if it was deleted. Raises `WrongTypeError` if `get` would."""
        if self._stored is None:
            return None
        return cast(T, Copy(self._stored).read(self.ref, {}, self._check))


def _check_keys(
    pipe: Pipe, definition: str, stored: Json, member: Ref[Any], table: int, altered: Json
) -> None:
    """Keeps a change from showing a key that a query would miss. It needs no node."""
    try:
        answer = pipe.call("changedKeys", definition=definition, stored=stored["value"], **altered)
    except BridgeError:
        return  # The connection has ended, and answers no query either.
    if answer["fields"]:
        raise changed_key(member, answer["fields"])


class Watch(Generic[T]):
    """The changes to some objects, in commit order. A slow reader gets only the newest of each.

    A change stays in the watch until a call returns it, whatever ends a loop or interrupts a wait.
    """

    # Python runs a signal's handler only at a call or at the end of a loop. So each step below
    # first computes, and then changes the state by assignments alone.

    def __init__(
        self,
        pipe: Pipe,
        ref_of: Callable[[int], Ref[T]],
        op: str,
        subject: Message,
    ) -> None:
        self._pipe = pipe
        self._ref_of = ref_of
        self._id = pipe.new_id()
        self._is_closed = False
        self._changing = threading.RLock()
        self._asked: Call | None = None
        """The call whose answer is not in `_untold` yet."""
        self._untold: list[Change[T]] = []
        """Newest first."""
        self._is_partial = False
        """Whether the bridge has more of the batch that `_untold` ends with."""
        try:
            pipe.call(op, id=self._id, **subject)
        except BaseException:
            with contextlib.suppress(BridgeError):
                pipe.send("unwatch", {"watch": self._id})
            raise

    def changes(self, timeout: float | None = None) -> list[Change[T]]:
        """Waits for changes. There are none if `timeout` seconds pass, or the watch is closed."""
        return self._take(None, None if timeout is None else time.monotonic() + timeout)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Change[T]:
        if taken := self._take(1, None):
            return taken[0]
        raise StopIteration

    def _take(self, most: int | None, deadline: float | None) -> list[Change[T]]:
        oldest = slice(-most if most else 0, None)
        taken: list[Change[T]] = []
        has_time = True
        try:
            while not self._is_closed:
                with self._changing:
                    if self._untold and not self._is_partial:
                        taken = self._untold[oldest][::-1]
                        del self._untold[oldest]
                        break
                    if not has_time and not self._is_partial:
                        break
                    is_own = self._asked is None
                    call = self._asked = self._asked or self._new_call(deadline)
                self._pipe.send_once(call)
                # The bridge times this thread's call. An earlier one may wait for longer.
                if call.wait(None if is_own or self._is_partial else _seconds_until(deadline)):
                    self._receive(call)
                    has_time = not is_own or _seconds_until(deadline) != 0
                else:
                    has_time = False
            return taken
        except BaseException:
            self._untold += taken[::-1]
            raise

    def _new_call(self, deadline: float | None) -> Call:
        seconds = _seconds_until(deadline)
        millis = None if seconds is None else round(seconds * 1000)
        id = self._pipe.new_id()
        return Call({"id": id, "op": "changes", "watch": self._id, "waitMillis": millis})

    def _receive(self, call: Call) -> None:
        answer = call.answer()
        changes = [self._change(told, answer) for told in reversed(answer.get("changes", ()))]
        with self._changing:
            if self._asked is call:
                self._asked = None
                self._untold[:0] = changes
                if "changes" in answer:
                    self._is_partial = "more" in answer
        if "error" in answer and not self._is_closed:
            raise error_in(answer)

    def _change(self, told: Message, answer: Message) -> Change[T]:
        state, check = told["state"], None
        if "table" in told:
            check = partial(_check_keys, self._pipe, answer["tables"][told["table"]], state)
        return Change(self._ref_of(told["object"]), told["commit"], state, check)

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


def _seconds_until(deadline: float | None) -> float | None:
    return None if deadline is None else max(0, deadline - time.monotonic())
