# A split hid a colleague's index entry from a session

**Found by** an independent model tester, from reading the code. 0.3.0 has it too.

**How it showed.** A session displayed an index entry. A colleague changed it, and the leaf split. The user's edit then replaced the
entry with no clash, against L27.

**Cause.** An edit compares what it writes with what was shown, object by object. The entry had moved to a leaf that was never shown.
A join does the same.

**Ideas that were dropped.** Comparing the branches on the way misses it once any redraw has shown the new branch, or if the split was
the session's own. Remembering each entry is exact, but costs memory and time for every row of a long list.

The first fix kept only each leaf's first and last key. Another tester broke it with a key that had been shown as free, and with an emptied leaf.
The second forgot the clash once the edit was displayed and then discarded, so an edit now notes the leaf as shown at that time.

**Fix.** `ShownSpans` keeps the range of keys of each leaf that was shown. A leaf that was never shown, but whose range has some of those keys,
counts as shown at that time, unless the session's own save wrote it.

**Test.** `SessionDisplayTest.anEntryThatWasShownIsGuardedInTheLeafThatSplitsOff`, the tests beside it, and `ShownSpansTest`.

**Cost.** About 256 bytes and a look-up for each leaf that a display reads. Past 16 MiB every leaf counts as shown, which adds clashes.
The unit is still the leaf: showing one key accepts the others in its leaf.
