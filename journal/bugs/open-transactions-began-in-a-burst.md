# Open transactions began in a burst on a full link

**Found by** `FullLinksAndDisksTest.aWorkstationsLinkIsFullOfCommits`, after an unrelated change had shifted its schedule. `0860b765` fails it on one seed of 40.

**How it showed.** A program offered three times what its link carries, as open transactions, and then half. Calls still timed out 10 s after the flood had ended.

**Cause.** The limiter of beginnings grew with each one that succeeded, and shrank only at a tick. Whenever the link had a gap, beginnings took a millisecond each. So it grew from 2 places to 12, and some 70 that waited began at once.
Their fetches and commits were 6 s of the link, and each of those has a timeout of its own.

**Fix.** A beginning that ends while calls wait for the link takes places away, and adds none.

| the last failed call, in seconds after the flood | seeds | median | longest | seeds that fail the test |
|---|---|---|---|---|
| Before | 40 | 4 | 11 | 2 |
| [One place at least, in place of two](open-transactions-began-in-a-burst.diff) | 40 | 3 | 11 | 2 |
| **The fix** | 80 | 3 | 4 | 0 |

**Wrong guesses.** We suspected the commits that now [wait for the log](../decisions/a-hiccup-stays-a-hiccup.md), and then that two places were too many. A draft of the second row made the failing seed pass, and so would have hidden the bug. Only the spread over many seeds showed that it cured nothing.

**Cost.** `begin` takes the client's lock once more.

**Test.** `FullLinksAndDisksTest.aFloodOfOpenTransactionsEndsInTimeOnAnySeed`. Two of its twelve seeds fail without the fix.
