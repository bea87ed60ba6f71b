# A replica that had to copy could not give back the only copy of a version

**Fixed.** Found by the simulation, as seed 1626 at commit `d0c4605c`: "history: all before commit 545 is lost". Only old versions were lost. The code at fault is older than 0.6.0, but that release was not run on the scripts.

For a while `main` passed that seed without a fix. We had put the [priced guesses](../decisions/the-price-of-a-guess.md) back so that other changes could land, and with them every seed took another course. That bent the rule on fault tests.

## Cause

1. A version is staged on two replicas. One loses its disk. The other, the holder, crashes with a checkpoint below the shard's floor. That is the usual state of one replica in three.
2. The third replica asks for the version, hears that a later one has replaced it, and goes on with a gap. It trusts the holder to "give it as history when it is back".
3. The holder returns below the floor, so it must copy the shard. It does apply its staged write, and keeps it. But history was fetched only in whole stretches, and a replica offers none from before the end of its copy.
4. Every node says that it lacks the stretch, and the horizon rises past it.

The first diagnosis blamed the end of a move, and said that the holder refuses the version to a repair. Both were wrong. The holder gave a version at once when it was asked, and a script without any move loses history in the same way.

## Options

`VersionOnOneDiskTest` has the scripts. The two that were written first fail on the old code.

| option | as a move ends | after a copy | holder without its log | cost |
|---|---|---|---|---|
| The old code | loses | loses | not run | |
| A: the floor waits for every sound replica. B: a replica that lacks a version holds the floor. C: one that the floor has passed makes a checkpoint. [The diff](a-leaver-had-the-only-copy.diff) | passes | passes | **loses** | A new field in a report, a longer ledger, more checkpoints |
| The same without A, or without C | passes | passes | not run | |
| The same without B | **loses** | passes | not run | |
| An empty replica withholds nothing while it copies. Not built, so by reasoning | passes | loses | passes | |
| **Piece the stretch together by versions** | passes | passes | passes | None until every peer has said no |

The rules on the floor tried to keep the holder from having to copy, and each left a case for the next rule. The first form of A also let a starved replica's backlog grow past its bound, which `ScenarioTest` caught.

## Fix

The ledger already keeps the decisions of such a hole, above the floor or as a [replay window](a-long-absence-lost-the-last-copy-of-some-versions.md). They name every version in it.
So when no peer offers a stretch, a node asks all nodes for those exact versions, itself included, and makes a patch of them (`PatchFetch.pieceTogether`). History is given up only if some version is on no node.

Two smaller changes were needed. A replica that must copy now applies the replay window too. And donors are asked for exact versions: the holder of the first script becomes one, and the script failed until it was asked.

## What is left

- A peer that had just said that it lacks the stretch, and then took over a second to answer, was taken to lack the version. One such holder was enough. That is [fixed](a-slow-holder-lost-the-history.md).
- It was run in the simulation only.
