# A restore under another authority forgot the revoked names

**Found by** an independent model tester.

**How it showed.** The firm certified its own workstations. A backup that listed `ann` as revoked was restored into a cluster from a plain `init` that also trusted the firm's authority, and she committed.

**Cause.** The restore took another cluster authority to mean that no old certificate works. It cannot know that: a node's `ca.pem` may gain an authority at any time.

**Fix.** The clients' names in the backup and in the original's folder are revoked under any authority. Nodes' names and that of the restoring admin are left out, since every `init` issues those anew.

**Cost.** A revoked name cannot be issued again after a change of authority. A certificate from the firm's authority with the restoring admin's name is let in.

**Test.** `LastingWithdrawalsTest.namesStayRevokedUnderAnotherAuthority`, which failed without the fix.
