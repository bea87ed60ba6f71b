# A large alternative could not be opened

**Found by** an independent model tester, on a real node and without any fault. 0.5.0 has the same code.

**How it showed.** An alternative kept nine edits of an 8 MiB mesh, and 260 more were made and discarded. Every call returned, but no heap could open it again: the confirmed edits were lost.
Fifty edits of 4 MiB could not be reopened with the heap that had made them, and the failed opening kept its claim. Past 64 MiB, `redo` was refused, and so was every change after one in doubt.

**Cause.** Two things took all steps at once. A rewrite was one commit, so past 64 MiB its refusal was swallowed, and garbage piled up for good. And an opening joined all steps in one array, garbage included.

**Fix.**

- `StepReader` decodes the chunks of one commit at a time. A chunk that is not full ends a step, in what 0.5.0 wrote too. Opening, viewing and exporting all use it.
- A rewrite stores each edit as a *part* behind the old steps, 16 MiB in a commit, and its last commit deletes the old steps. Parts count only at the start, so one that is cut short changes nothing, and the next deletes what it left.
- A change of several edits that is too large for that much becomes a rewrite.

| option | why not |
|---|---|
| Append the live edits again, and then drop the start | After a doubt the stored edits may differ from the session's, so a crash in between would leave a mixture |
| A list of staged chunks in the head | 0.5.0 reads heads to list and drop alternatives |
| A timeout for each commit of a rewrite | The edit would outlast its own. A rewrite that only clears garbage is instead tried once, until the steps have doubled |

**Cost.** A rewrite repeats a few bytes for each edit. After a doubt, the next change must send all edits within one timeout. One edit must still fit one commit, with the values that it is the first to replace.

**Tests.** `LargeAlternativeTest`: each case fails without the fix. No test bounds the heap of an opening. The tester's two programs pass, and so does opening and merging the 2 GiB that the real 0.5.0 left, with a heap of 2 GB, in 34 s.
