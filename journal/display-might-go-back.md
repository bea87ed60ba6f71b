# A display might have gone back to an older state

Found by a model review of the code. It was only suspected, and has never been reproduced.

**Cause.** While a save was undecided, a display read that save's witness before it was tied to its snapshot. Until then an attempt may go back to a page that it has cached.

**Fix.** It is tied before its first read.

**Cost.** None.

**Test.** None shows it. The existing tests of displays beside saves pass.
