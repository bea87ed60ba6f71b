# The mirror with the least room copied first

**Fixed.** Found by reading, as what [an earlier fix](a-take-over-lost-the-history.md) had left, and shown in the simulation.

**How it showed.** After a long outage one mirror copied while the others kept the last cut. It had no room for the outage's history, which is excused, so the others gave up their state. The main site was lost before they had fetched the history, and the take-over's began after the outage. Two of three mirrors had had room for all of it.

**Cause.** The first group was simply the one with the lowest node.

**The fix.** The first group is one with about the most room for history: within an eighth of the roomiest, so that equal disks keep their order. If that group cannot hold the history, no other could.

Room changes, and two groups that each take themselves for the first leave no state to take over from. So `CopyOrder` has three guards:

- Each mirror reports its choice, and a group goes only once most of the nodes that are heard name it.
- A node reports a new room only when that differs by a sixteenth, so the choice does not flicker.
- A node that has lost room since its last report does not go.

| option | why not |
|---|---|
| The others wait until a mirror has *all* the history | With the small mirror gone ahead, a second must follow, and the one that keeps the cut is no majority. The site would wait for ever, or be unable to take over |
| Order by the configured share alone | It needs no agreement, but a disk that data or another program fills has less than its share |
| All nodes must agree | A link that is cut one way would stop the catch-up |
| Most of *all* the site's nodes must agree | A site that has lost two of three mirrors could never go on, and so never learn of their replacements |

**A wrong guess.** That agreement was enough. The test shrinks the room in the instant in which the link returns, and all three still agreed on the old choice. Hence the third guard.

**The price.** Two fields in a mirror's report. The first group may begin up to 0.4 s later. Beside a mirror of 0.7.0 all go by the old order.

**What is left.** A group that loses its room *while* it copies is still excused. Nobody can know that when the order is chosen, and by the first row of the table no later choice helps.

**Tests.** In `LongOutageTest`: `aTakeOverKeepsTheHistoryThatOnlyTheFirst...`, `aTakeOverHasTheOutagesHistoryOnce...` and `onlyOneMirrorGoesFirst...`.
