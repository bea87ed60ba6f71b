"""Calls to the bridge from any thread, and their answers.

A signal's handler can raise anywhere in the program's main thread. So the pipe has threads of its
own for writing and reading, which take no lock that the program's threads take.
"""

import contextlib
import itertools
import json
import os
import re
import subprocess
import threading
import weakref
from queue import Empty, SimpleQueue
from typing import Any

from ._errors import BridgeError, InDoubtError, KeelsonError, error_in

Message = dict[str, Any]

_ID = re.compile(rb'\{"id":(\d+)')
_SENDING = re.compile(rb'\{"id":(\d+),"sending":"([^"]+)"\}\n')
_SENDING_BYTES = 200
_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False)


class Call:
    """A call and its answer, for which any thread may wait any number of times."""

    def __init__(self, message: Message) -> None:
        self.id: int = message["id"]
        self.unwritten = (_ENCODER.encode(message) + "\n").encode()
        self.transaction: str | None = None
        """The id of the last commit that the bridge has sent for this call."""
        self._outcome: bytes | KeelsonError | None = None
        self._waiters: list[SimpleQueue[None]] = []

    def settle(self, outcome: bytes | KeelsonError) -> None:
        self._outcome = self._outcome or outcome
        for waiter in self._waiters.copy():
            waiter.put(None)

    def wait(self, timeout: float | None = None) -> bool:
        """Tells whether it has its answer, or the bridge has ended."""
        waiter: SimpleQueue[None] = SimpleQueue()
        self._waiters.append(waiter)
        try:
            if self._outcome is None:
                waiter.get(timeout=timeout)
        except Empty:
            return False
        finally:
            self._waiters.remove(waiter)
        return True

    def answer(self) -> Message:
        """Waits for the answer, which may be an error."""
        while self._outcome is None:
            self.wait()
        if isinstance(self._outcome, KeelsonError):
            raise self._outcome
        answer: Message = json.loads(self._outcome)
        return answer

    def result(self) -> Message:
        """Waits for the answer, and raises its error if it has one."""
        answer = self.answer()
        if "error" in answer:
            raise error_in(answer)
        return answer


class Pipe:
    def __init__(self, process: "subprocess.Popen[bytes]") -> None:
        assert process.stdin and process.stdout
        self._process = process
        self._calls = process.stdin
        self._answers = process.stdout
        self._owner = os.getpid()
        self._ids = itertools.count(1)
        self._waiting: dict[int, Call] = {}
        self._outbox: SimpleQueue[Call | None] = SimpleQueue()
        self._why_closed: str | None = None
        self._writer = threading.Thread(target=self._write, name="keelson-calls", daemon=True)
        self._reader = threading.Thread(target=self._read, name="keelson-answers", daemon=True)
        _PIPES.add(self)
        self._writer.start()
        self._reader.start()

    def new_id(self) -> int:
        return next(self._ids)

    def call(self, op: str, /, **arguments: object) -> Message:
        """Makes a call outside any transaction, and raises its error if it has one."""
        return self.send(op, arguments).result()

    def send(self, op: str, arguments: Message) -> Call:
        return self.send_once(Call({"id": self.new_id(), "op": op, **arguments}))

    def send_once(self, call: Call) -> Call:
        """Sends a call unless that was done before, which an interrupted caller cannot know."""
        if os.getpid() != self._owner:
            raise BridgeError("A forked process cannot use its parent's connection. Connect again.")
        if call.unwritten:
            # In this order, since the reader says why it has ended and then fails all that wait.
            self._waiting[call.id] = call
            if self._why_closed:
                self._waiting.pop(call.id, None)
                raise BridgeError(self._why_closed)
            self._outbox.put(call)
        return call

    def close(self) -> None:
        if os.getpid() == self._owner:
            with contextlib.suppress(BridgeError):
                self.send("close", {})
            self._reader.join()

    def disown(self) -> None:
        """Lets go of the bridge's input in a forked process, so that it ends with its owner."""
        if not self._calls.closed:
            with open(os.devnull, "wb") as nowhere:
                os.dup2(nowhere.fileno(), self._calls.fileno(), inheritable=False)

    def _write(self) -> None:
        # If the bridge has ended, the reader fails all that wait.
        with contextlib.suppress(OSError), self._calls:
            while call := self._outbox.get():
                self._calls.write(call.unwritten)
                call.unwritten = b""
                self._calls.flush()

    def _read(self) -> None:
        why = None
        for line in self._answers:
            if not line.endswith(b"\n"):
                break
            # No commit's id may be missed, even behind what a crashing JVM prints.
            sending = _SENDING.search(line[-_SENDING_BYTES:])
            if sending and (call := self._waiting.get(int(sending[1]))):
                call.transaction = sending[2].decode()
            elif (head := _ID.match(line)) and (call := self._waiting.pop(int(head[1]), None)):
                call.settle(line)
            else:
                why = why or f"The bridge sent something that answers no call: {line[:300]!r}"
                self._process.kill()
        code = self._process.wait()
        self._why_closed = why or _ending(code)
        self._outbox.put(None)
        self._writer.join()
        self._answers.close()
        for call in self._waiting.copy().values():
            if call.transaction:
                message = f"The commit may have happened. {self._why_closed}"
                call.settle(InDoubtError(message, call.transaction))
            else:
                call.settle(BridgeError(self._why_closed))


_PIPES: weakref.WeakSet[Pipe] = weakref.WeakSet()


def _disown_pipes() -> None:
    for pipe in _PIPES:
        pipe.disown()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_disown_pipes)


def _ending(exit_code: int) -> str:
    if exit_code == 0:
        return "The connection is closed."
    return f"The bridge ended with exit code {exit_code}. See standard error, and connect again."
