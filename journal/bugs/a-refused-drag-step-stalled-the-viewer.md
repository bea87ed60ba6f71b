# A refused step of a drag stalled the viewer

**Found by** an independent model tester, before its release. While the body of a `writeRecent` kept throwing, as a collision check does, nearly every frame waited a round trip. So did the frame after each `clashes()`.

**Cause.** [An earlier fix](a-redraw-went-behind-what-the-session-told.md) kept later views from going behind the *cache* after any exception or list of clashes. But a recent edit has seen only its snapshot, and an empty list tells of nothing.

**Fix.** An edit that throws raises the floor to what it has seen, as one that is kept does. A list raises it only if it has a clash.

**What remains.** A program that keeps listing a standing clash has a frame wait each time. The manual's table of waits says so.

**Test.** `RecentAfterNewsTest.norAreARecentEditThatThrewAndAnEmptyListOfClashes`.
