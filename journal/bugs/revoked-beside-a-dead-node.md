# A revocation beside a dead node stopped the cluster for good

**Found by** an independent model tester, who read the new check of [revoked-on-the-way.md](revoked-on-the-way.md). One node of three had lost its disk, and another was revoked.
The empty node could be refilled only by a majority, which never formed again.

**Cause.** The check counted every member that was not revoked. **Fix.** The majority must be of voters that are in step, and of replicas that have lately reported themselves ready or only full.
Otherwise the answer is "unavailable", so that the call is repeated until its timeout, as it should be just after an election.

**Test.** `AccessGuardsTest.memberIsNotRevokedWhileTheRestWouldNeedOneThatIsDown`. **Cost.** Among three nodes, a leaked one cannot be revoked while another is down.
A node that failed in the last second or two still counts, as one would that failed just afterwards.
