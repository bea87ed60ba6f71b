# Two promoted restores refused each other's calls

**Found by** an independent model tester, in [the fix for returning originals](an-original-came-back-within-reach.md), before its release.

**How it showed.** A `promote` of restore A was interrupted. Restore B was promoted, with A declared gone. Then A was promoted, with B declared gone. Within reach of each other, both took commits.

**Cause.** A database refuses the nodes of those that it has replaced, so that a leaked old key cannot stop it. `promote` notes a promotion in the folder before it makes it, and B took that note of A for a promotion.

**Fix.** The folder gets a second note once a promotion has succeeded. Without that, the later restore records the other as `unfinished`: it calls it and erases its caches, but does not refuse its nodes.
So X refuses Y only if Y's promotion had ended before X's, which cannot hold both ways. In the case above A refuses B and retires it, which is the operator's last word.

**The same mistake elsewhere.**

- A database also refuses its originals, and an original may be a rehearsal that is promoted later. `promote` now refuses that rehearsal unless it can retire all of the other's nodes itself.
- A third promotion took A as dealt with, since the live B named it. It now asks for the operator's word if A has been promoted since.

**A gap that a test without the fix showed.** That test still passed, since a restarted node judged its caller by the ledger that it had applied, which may be from before its restore. So a replaced database could retire its successor
while that waited for an election. The node now also checks its whole log (`aNodeThatHasYetToApplyItsLog...`).

| option | why not |
|---|---|
| Number the promotions, and let the higher one win | A stolen key can claim any number |
| Have a node retire itself when the other's source names it | The same: a replaced node could say so |
| Refuse to promote a restore that was given up | It would cost another restore, and copies of the folder would not know |

**Cost.** The keys of a restore whose promotion was interrupted can retire the later one, as any rehearsal's can. If each saw the other unfinished, both may retire. Deleting `retired` brings back the one that is wanted.

**Tests.** In `ReturningOriginalTest`: `aRestoreThatIsPromotedAfterItWasGivenUp...`, `aLiveRestoreThatGaveUpAnother...`, `aRehearsalIsNotPromotedPast...` and `ofTwoRestores...`, whose notes are now those that an interrupted run leaves.
