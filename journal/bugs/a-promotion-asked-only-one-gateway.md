# A promotion asked only one gateway for revoked names

**Found by** an independent model tester, in [the fix for unheard revocations](revocations-that-never-reached-a-log.md), before its release.

**How it showed.** A rehearsal of three nodes heard that ann was revoked. Then the original was lost, and one of the three restarted. The other two still refused ann. But `promote` talked to the restarted one, and ann then committed.

**Cause.** Each node keeps what it has heard in its own memory, and `Retirement.shutOut` asked only the gateway of its session.

**Fix.** It also asks every node of the rehearsal, and revokes all that any of them names.

**Left.** A node that does not answer is passed over, and the command names it. Refusing would make a promotion need every node, and one that is down has forgotten the names anyway. So a name is still let in if every node that had heard of it has restarted or is out of the command's reach.

**Cost.** One call for each node. One that hangs delays the promotion by 5 s.

**Test.** `RevocationWatchTest.aPromotionRevokesWhatOnlyOtherNodesOfTheRehearsalHaveHeard`, with all nodes up and with one down. Both failed without the fix.
