# What no node can know

**This holds in part.** In case 3, [a rehearsal keeps the names that it has heard](../bugs/a-restarted-rehearsal-forgot-revoked-names.md), and [the revoked admin](../bugs/a-revoked-admin-commands-a-cut-off-node.md) is an open bug, now only at a node that reaches nobody who knows. It puts four known issues of 0.6.0 outside the failure model, after one more try at each.

Each argument has one form. Two runs give a process the same disk, clock and messages, so it acts alike in both. A promise makes it act in the first, and that act is the harm in the second. To check one, look for an input that differs, or for a promise that could be given up more cheaply.

## 1. A replaced original commits until its successor's call arrives

**Narrowed.**

- After a promotion at cluster version 0.5, no call ever came. `promote` now refuses such a rehearsal until `upgrade finish --rehearsal`. That also deleted its second way of promoting.
- A call made two connections, each of four round trips: TCP, TLS, the greeting and the request. With up to 250 ms before the next call, a restarted node's 2 s covered a round trip of about 220 ms. One connection takes five, which covers about 350 ms. These are counts, not measurements.
- Not built: waiting on while any connection is still in its handshake. A port scanner or a TCP health check would then delay each restart, and the wait still needs a bound.

**What remains.** The promises: (a) a database whose quorum runs commits in finite time, with no message from outside it; (b) `promote --unreached-are-gone` succeeds with no message to the original; (c) messages may be delayed for any time.
In run R nothing is promoted, and by (a) the original commits at some time T. In run S a restore is promoted, by (b), and its calls are delayed past T, by (c). The original sees the same in both, so it commits in S. A longer wait only moves T.
Without (a), a third party's lease could stop a healthy database. Without (b), there is no recovery from a disaster. A node that runs 0.5.0 is the case of no wait at all, and that program has shipped.

**What to do.** Wipe or disconnect what you declare gone. `salvage` has the commits. **Test:** `ReturningOriginalTest.anOriginalThatNoCallReaches...` is run S.

## 2. An offline view hides the client's own commit

**No longer holds:** this is [an open bug](../bugs/a-crash-hid-an-own-commit-offline.md#narrowed-a-disk-whose-syncs-hang) within the failure model, and narrower. The argument stands.

The promises: (a) after a crash on a sound disk, what was saved is readable offline; (b) a client can commit while its cache's disk takes no write.
In run A the power fails at time t. In run B the disk stops taking writes at t, the client commits, by (b), and then the power fails. Both leave the same bytes, and the next run is offline and has nothing else. By (a) it shows the old state after A, and so after B.

Giving up (b) [was built](../bugs/a-crash-hid-an-own-commit-offline.md#still-open-a-disk-that-takes-no-write-at-all), and lost the edits of a session in memory whenever the cache's disk died. Giving up (a) leaves nothing to read after each flat battery. A mark that is written before each *session* rather than each commit was considered again, and is (a) given up for all who edit.
What is shown is one consistent older state, and a save validates what its edits read, so no work is lost.

**What to do.** After a disk fault, connect once before you work offline. **Test:** `CrashAfterCommitTest.aCrashWhileTheDiskTakesNoWrite...` is run B.

## 3. A revocation that a node has not heard of

[Who cannot know, refuses](who-cannot-know-refuses.md) wherever refusing leaves a way to recover. In three places it does not.

**An original is put back into service,** and a name was revoked only in its promoted restore. The promise: a cluster that restarts serves its own credentials, with no message from outside it.
In run R it was simply stopped. In run S it was stopped, declared gone and replaced, the name was revoked, and the successor was stopped for good. Nothing reached its nodes, so it serves the name in both. If a call did reach them, they refuse to start, until the operator deletes the only record of that.

Narrowed: `credentials revoke` now notes the name in the original's folder too. So a second restore from that folder keeps it out, which it did not before, and `credentials revoke --noted` tells an original that is put back. Nodes cannot read that folder, which is on the operator's machine. **Tests:** `RevocationWatchTest.anOriginalThatIsPutBack...` is run S, and `aNameThatAPromotedRestoreRevoked...`.

**A restore is promoted after the original is lost,** with a name that was revoked after the backup. The promise: workstations keep their credentials. The restore has the same backup whether or not the name was revoked, and only the original's folder can tell it. `restore` and `promote` now look there unasked. **What to do:** if it has moved, give it as `--folder`. If it is lost, revoke the names again, or make the cluster without `--authority-from`.

**A revoked admin reaches a node that is cut off.** The promise: an admin can `vouch`, `move-nodes` and `promote` from one machine when no quorum exists.
In run R the other nodes are destroyed, and the node must obey. In run S they are cut off from it, and have revoked that admin. It sees the same in both. The admin can read its members, baselines' names and revoked names, vouch for it, suspend it or retire it, but can read no object without a quorum.
This promise could be given up, by taking those commands only on each node's own machine. That was not built: `promote` must suspend, check and retire all survivors in one run. **What to do:** when an admin's key has leaked, stop the nodes that `status` does not reach. **Test:** `CutOffStatusTest.anAdminElsewhere...` is run R.

## 4. Revoked nodes have a client refuse the good ones

This is a refusal, and needs two stolen keys that run as lying servers, which the failure model excludes.
A client that has heard of no revocation meets nodes 2 and 3, which say that node 1 is revoked. In run R that is true, and it must refuse node 1 from then on. In run S nodes 2 and 3 are the revoked ones. Their certificates and words are the same in both.

Revocations that the authority has signed would differ. That was not built: nodes revoke a drained peer by themselves, and so would need the authority's key, whose theft is far worse.

**What to do.** Issue the client's credentials again, into a new folder. **Test:** `RevokedNodesSpeakFirst` is run S.

## An independent check

A model tester who wrote none of this read the arguments, and tried their edges on real processes, at `0692bbfc`.

1. **Sound.** Given (a) to (c), no rule closes it. It covers only a call that has not arrived. A successor whose certificates name no database is refused when its call does arrive, so the stated case needs that proviso.
2. **Sound, given (b),** which is a choice: a program could be refused until it agrees to go on without its cache file. That would make the case deliberate, and would not remove it. A commit waits only 1 s for the disk, so the case includes a sound disk that stalls for longer just before a crash, which nobody would call a fault. This one was read, not run.
3. **Sound in part.**
   - *An original that is put back:* sound. It must serve before `revoke --noted` can reach it, so the operator has to keep workstations away meanwhile.
   - *A restore after the original is lost:* sound if no folder that can be found lists the name. It does not cover a folder that is read-only, which was passed over, or one that has moved, which `promote` can know and did not say. Nor a name that the rehearsal had heard and forgot at a restart, since it could store that.
   - *A revoked admin:* a trade and not an impossibility, as the entry admits, and a fair one, since the nodes that missed a revocation are a minority. It does not cover a rehearsal in doubt, which obeyed a revoked admin's `vouch` although its operator has other credentials.
4. **Outside the model, but not impossible to close.** Nodes that lie were always excluded, and the entry names a design that would work. The test is not run S, though: its nodes 2 and 3 are honest nodes of another database with the same authority, and their certificates say so. So the case needs no stolen key. An operator meets it on going back from a promotion.
