# A rolled-back site served on if it lacked one change of voters

**Fixed.** Found by an independent model tester, by reading and then on real processes.

**How it showed.** A voter's name was revoked. All machines of the main site then went back to an earlier snapshot, settings included. The site reached every mirror, yet served old data and took commits. `status` blamed the link.

**Cause.** A node ignores a leader that lacks a committed change of voters, and answers only one that lacks two, which the answer makes step down. So no mirror [compared its log](a-rolled-back-site-overwrote-its-mirrors.md) with a leader that lacked exactly one.

**A wrong guess.** That a second election lets such a site serve before its mirrors answer. It did not, in four tries at a round trip of 200 ms.

**The fix.** A mirror compares logs with that leader too (`Raft.mayBeOfRolledBackSite`). It does not for an older one, which may be a few old disks beside a live site that the mirror would then stop.

**The price.** None in normal running. The mirror's log stays guarded as before.

If the revoked node itself leads, the mirrors see no log. That took [another fix](a-revoked-leader-hid-a-rollback.md).

**Test.** `RolledBackVotersTest`, which reads old data without the fix.
