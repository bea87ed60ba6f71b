"""The runs of a transaction's body, which the bridge starts and ends."""

import contextlib
import threading
from collections.abc import Callable
from typing import TypeVar

from ._errors import BridgeError, error_in
from ._pipe import Call, Message, Pipe

T = TypeVar("T")


class _Rerun(BaseException):
    """Leaves a body whose run was thrown away. `except Exception` lets it through."""


class Run:
    """One run of a body. Once it is over it sends nothing, so no call can reach the next run."""

    def __init__(self, exchange: "Exchange") -> None:
        self.before_commit: list[Callable[[], None]] = []
        self._exchange = exchange
        self._turn = threading.Lock()
        self._ending: BaseException | None = None

    def can_abort(self) -> bool:
        return self._ending is None or isinstance(self._ending, _Rerun)

    def end_for_rerun(self) -> bool:
        """Tells whether the bridge has thrown this run away. If so, any later use is an error."""
        if not isinstance(self._ending, _Rerun):
            return False
        self._ending = RuntimeError("This view or iterator is of an earlier run, which has ended.")
        return True

    def call(self, op: str, /, **arguments: object) -> Message:
        with self._turn:
            if self._ending:
                raise self._ending
            # An answer that nobody reads might have said to run again.
            self._ending = RuntimeError("A call of this transaction was interrupted.")
            answer = self._exchange.send(op, arguments).answer()
            error = error_in(answer) if "error" in answer else None
            if "run" in answer:
                self._ending = _Rerun()
                raise self._ending
            if answer.get("ended"):
                self._exchange.has_ended = True
                self._ending = error or RuntimeError("This transaction has ended.")
            else:
                self._ending = None
            if error:
                raise error
            return answer


class Exchange:
    """A transaction, through all its runs."""

    def __init__(self, pipe: Pipe, kind: str, **options: object) -> None:
        self._pipe = pipe
        self._kind = kind
        self._options = options
        self._id = pipe.new_id()
        self.has_ended = False

    def send(self, op: str, arguments: Message) -> Call:
        return self._pipe.send(op, {"tx": self._id, **arguments})

    def complete(self, body: Callable[[Run], T]) -> tuple[T, int]:
        """Returns the result of the run that committed, and the commit's number."""
        try:
            answer = self._pipe.send(self._kind, {"id": self._id, **self._options}).answer()
            if "error" in answer:
                self.has_ended = True
                raise error_in(answer)
            while True:
                run = Run(self)
                try:
                    return self._run_once(run, body)
                except _Rerun:
                    # It may be another transaction's, while the bridge still has this run's writes.
                    if not run.end_for_rerun():
                        raise
        finally:
            if not self.has_ended:
                with contextlib.suppress(BridgeError):
                    self.send("cancel", {})

    def _run_once(self, run: Run, body: Callable[[Run], T]) -> tuple[T, int]:
        try:
            result = body(run)
            for step in run.before_commit:
                step()
        except Exception:
            if run.can_abort():
                run.call("abort")  # If the error came of stale data, the body runs again.
            raise
        return result, run.call("commit", announce=True)["commit"]
