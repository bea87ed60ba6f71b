# An older tool's small values pinned large objects

**Found by** an independent model tester.

**How it showed.** A tool whose record lacks a mesh of 400 KB listed 1,200 names, with a cache of 16 MiB, and ran out of memory. After 600 it kept nothing, and 240 MB stayed in use.

**Cause.** `Origins` holds the stored bytes of each instance that sees only a part of them, so that the rest can follow it. The cache paid for them only until it evicted the value.
Nothing bounded them after that, and those of dead instances stayed until the next read.

**Fix.** `Source` holds an eighth of the heap for certain. Past that it keeps a soft reference, the object's id and a SHA-256. The cache holds the bytes for as long as it pays for them.
If they have gone when a write passes the instance on, it takes the version with that hash from its own view, or else from the history.

**Considered.** Releasing dead entries from a thread does nothing for a program that keeps its list. Soft references alone would refuse a paste after a while. A temporary file would put users' data on a disk that they did not choose.

**Test.** `SmallHeapTest`, `smallValuesOfLargeObjectsPinFewOfThemAndKeepTheirFields`.

**Cost.** Past the eighth, each such read hashes its object, and a write may fetch it, which counts as reading it. If the heap has dropped the bytes, and the version is neither current nor
in the history, the write is refused and says to read again. So it is for an earlier unsaved version. Offline, the fetch can throw `UnavailableException`.
`OlderValueCannotBePutBack` in `rigs/known-bugs` shows the refusal.
