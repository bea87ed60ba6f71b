# An accessor's copy shuffles another tool's list

**Found by** an independent model tester. It is still open.

**How it shows.** A tool reads a list as a set, and its accessor returns `Set.copyOf` of that. When it copies the object, or moves the instance to another, the list is stored in a chance order.

**Cause.** A read sees only the copies that constructors make, so nothing remembers this order.

**Considered.** Calling every accessor at each read would find it. Such records would then need their stored bytes, and a program that is the only tool
[could not always write them back](copying-record-could-not-be-written-back.md). No fix was tried.

**Test.** `HiddenCopiesShuffleLists` in `rigs/known-bugs`.
