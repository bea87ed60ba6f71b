# The mirror with the least room copied first

**Fixed.** Found by reading, as what [an earlier fix](a-take-over-lost-the-history.md) had left, and shown in the simulation.

**How it showed.** After a long outage one mirror copied while the others kept the last cut. It had no room for the outage's history, which is excused, so the others gave up their state. The main site was lost before they had fetched the history, and the take-over's began after the outage. Two of three mirrors had had room for all of it.

**Cause.** The first group was simply the one with the lowest node.

**The fix.** The first group is one with about the most room for history: within an eighth of the roomiest, so that equal disks keep their order. If that group cannot hold the history, no other could.

Room changes, and two groups that each take themselves for the first leave no state to take over from. So each mirror states its room once, when it or another begins to wait, and keeps to that figure while any does. No group goes before all that are heard have stated theirs, and all then choose from the same figures (`CopyOrder`).

| option | why not |
|---|---|
| The others wait until a mirror has *all* the history | With the small mirror gone ahead, a second must follow, and the one that keeps the cut is no majority. The site would wait for ever, or be unable to take over |
| Order by the configured share alone | It needs no agreement, but a disk that data or another program fills has less than its share |
| Each node reports its present room and its choice, and a group goes once most name it | [Built first](the-first-mirror-had-the-least-room.diff), and replaced. See below |

**Wrong guesses.** That a vote would do. The votes could be older than a loss of room, so a node also had to check its own, and the figures needed damping. With zones even that failed: the small node held back, but its roomy neighbour went, and took the zone along. A vote that may change is also no vote, if room changes faster than reports travel.
The first tests missed both. One let a second group fetch the history, and so passed on the old code. The other passed without the vote, since its links were too quick. An old test then caught the guess that a group which is copying need not wait for the figures: after a second outage two are.

**The price.** One field in a mirror's report. The first group begins up to 0.4 s later, or 10 s if a mirror is down. Beside a mirror of 0.7.0 all go by the old order.

**What is left.** A group that loses its room *while* it copies is still excused. Nobody can know that when the order is chosen, and by the first row of the table no later choice helps.
`aTakeOverKeepsTheHistoryIfTheFirstMirrorLoses...` now shows it, and is expected to fail. Once that group has the objects, the others can keep the last cut, and a take-over then loses the outage's commits. Or they go on, and until they have fetched the history a take-over loses that. They go on, since commits count for more.
Only a mirror that stays whole while it copies would keep both, and [those designs](../decisions/catching-up-in-two-groups.md) were not built.

**Tests.** In `LongOutageTest`: `aTakeOverKeepsTheHistoryThatOnlyTheFirst...`, `aTakeOverHasTheOutagesHistoryOnce...` and `onlyOneMirrorGoesFirst...`.

Of 150 random runs with two sites on the final rule, seed 20434 failed: a mirror never caught up. It was not waiting for the order. A value of 438 KB had been sent to it over a link that was narrowed to about 3 KB a second, and a simulated message kept that rate for minutes after the link was widened. Seed 3874 failed in the same way, with 519 KB. That fault of the model was known. It is now mended for the link between the sites (`Network.widen`), and no limit or seed changed. Other links that are narrowed still have it.
