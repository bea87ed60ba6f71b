# Python's copies follow `cache_bytes`, and are evicted at random

**This still holds.**

**The problem.** Python keeps decoded copies, so that the bridge need only confirm them. They were limited to 16 MiB whatever `cache_bytes` was, and the oldest went first.
A program that read a little more than that again and again found none: each copy went just before its next use.

| option | |
|---|---|
| The least recently used goes | The same cliff for a repeated scan, and work on every hit |
| Admit only some new copies once full | Keeps more of a scan, but takes many reads to learn a new working set. Not built |
| **A random one goes (chosen)** | No work on a hit. A scan that is a tenth too large still finds over four fifths, as `test_copies.py` shows |

The limit is now an eighth of `cache_bytes` and at least 16 MiB, or 64 MiB by default. Decoded copies take several times their stored size, so a program that reads much uses more memory than before. Reads were not timed again.
