"""Marks the test of a bug that docs/known-issues.md lists."""

import functools
import traceback
import unittest
from collections.abc import Callable
from typing import Any


def expected_to_fail(error: type[Exception]) -> Callable[[Any], Any]:
    """The run fails unless the test raises this very error."""

    def mark(test: Any) -> Any:
        @functools.wraps(test)
        def run(self: unittest.TestCase) -> None:
            try:
                test(self)
            except error:
                raise
            except Exception:
                traceback.print_exc()  # Returning is an unexpected success, which fails the run.

        return unittest.expectedFailure(run)

    return mark
