# `vouch` did not say what to do if the survivor was still catching up

**Found by** an independent model tester.

**How it showed.** Two of three disks were lost while the third node fetched 545 missed commits. `vouch` exited with 4, and the cluster stayed unavailable with every replica fetching or copying.

**Cause.** The survivor's log had decisions whose writes only the lost disks had. A replica never skips a decision, since it would then show a state that never was.

**Fix.** Only the advice: `vouch` and the manual now name `salvage`, which wrote the last whole commit from that folder and named the lost ones. The cluster itself cannot go back to it.

**Test.** `OperationsTest.aRestartedMajorityWaitsUntilItIsVouchedFor` checks the advice. **Cost.** None.
