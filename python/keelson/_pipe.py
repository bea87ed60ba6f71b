"""Calls to the bridge from any thread, and their answers."""

import contextlib
import itertools
import json
import os
import re
import subprocess
import threading
from concurrent.futures import Future
from typing import Any

from ._errors import BridgeError, error_in

Message = dict[str, Any]

_SHORT_LINE_BYTES = 16 << 10
_ID = re.compile(rb'\{"id":(\d+)')
_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False)


class Pipe:
    def __init__(self, process: "subprocess.Popen[bytes]") -> None:
        assert process.stdin and process.stdout
        self._process = process
        self._calls = process.stdin
        self._answers = process.stdout
        self._owner = os.getpid()
        self._ids = itertools.count(1)
        self._waiting: dict[int, Future[bytes]] = {}
        self._sending = threading.Lock()
        self._why_closed: str | None = None
        self._reader = threading.Thread(target=self._read, name="keelson-answers", daemon=True)
        self._reader.start()

    def new_id(self) -> int:
        return next(self._ids)

    def call(self, op: str, /, **arguments: object) -> Message:
        """Makes a call outside any transaction, and raises its error if it has one."""
        answer: Message = json.loads(self.send(op, arguments).result())
        if "error" in answer:
            raise error_in(answer)
        return answer

    def send(self, op: str, arguments: Message) -> Future[bytes]:
        if os.getpid() != self._owner:
            raise BridgeError("A forked process cannot use its parent's connection. Connect again.")
        call = {"id": self.new_id(), "op": op, **arguments}
        line = (_ENCODER.encode(call) + "\n").encode()
        answer: Future[bytes] = Future()
        with self._sending:
            if self._why_closed:
                raise BridgeError(self._why_closed)
            self._waiting[call["id"]] = answer
            try:
                self._calls.write(line)
                self._calls.flush()
            except OSError:
                pass  # The bridge has ended, and the reader fails all that wait.
            except BaseException:
                # A short line is in the buffer whole or not at all, and goes with the next.
                if len(line) > _SHORT_LINE_BYTES:
                    self._why_closed = "A large call was interrupted halfway. Connect again."
                    self._process.kill()
                raise
        return answer

    def close(self) -> None:
        if os.getpid() == self._owner:
            # The pipe's end would not do: a forked process may hold it open.
            with contextlib.suppress(BridgeError):
                self.send("close", {})
            self._reader.join()

    def _read(self) -> None:
        why = None
        for line in self._answers:
            if not line.endswith(b"\n"):
                break
            head = _ID.match(line)
            waiting = self._waiting.pop(int(head[1]), None) if head else None
            if waiting is None:
                why = f"The bridge sent something that answers no call: {line[:300]!r}"
                self._process.kill()
                break
            waiting.set_result(line)
        code = self._process.wait()
        with self._sending:
            self._why_closed = self._why_closed or why or _ending(code)
            with contextlib.suppress(OSError):
                self._calls.close()
        self._answers.close()
        while self._waiting:
            self._waiting.popitem()[1].set_exception(BridgeError(self._why_closed))


def _ending(exit_code: int) -> str:
    if exit_code == 0:
        return "The connection is closed."
    return f"The bridge ended with exit code {exit_code}. See standard error, and connect again."
