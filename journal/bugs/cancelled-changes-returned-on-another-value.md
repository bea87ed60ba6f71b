# The undo of a revert left out what had cancelled out

**Found by** an independent model tester, who saw it once with a key. It was then reproduced by reading, for keys, roots and objects.

**How it showed.** A script put a key, removed it, and put it again. A revert took back the last two commits, and an undo the first. The undo of the revert then reported success, and the key stayed absent, though the second put counted as in force.

**Cause.** An undo compares and puts back what its commit wrote. A revert writes nothing where the changes of its commits cancel out, so its undo neither checked nor restored that.
[A trace](an-undo-took-back-a-reverted-commit.md) covered one object of a commit, and only if all of them had stayed.

**A wrong guess.** That entry judged the case harmless, and took it for one of roots and entries alone.

**Fix.** `CancelledChanges` follows a commit's record to all that it took back, and finds the roots and entries that those commits changed and it did not, and the objects that several of them wrote. A later undo or revert of an earlier change to any of that is in the way, until it is undone.
This holds for `undo` and for `revert`, and for the undo of an undo of such a revert.

**Two holes in the first fix,** found by the random programs, on three seeds of 150.

- It left out the objects that the revert had written. But a trace is such a write, and one field may cancel out beside another that does not. A `revert` of that revert then stored the wrong value.
- An undo still took unwritten objects for proof that all which its commit had put back was in force. One of those commits had changed only a key, and had been reverted again. The log is now asked whenever anything that may cancel out has been written.

| option | why not |
|---|---|
| Refuse on any later write, as for what the revert changed | Later work follows the reverted commits either way, so it does no harm. A field that was kept for a conflict is likely to be written again, and would block the undo |
| Write the value that the commits had left | Their removal of the key would then be in force on top of nothing, and its next undo would bring back a value that is out of force |
| Let the revert leave a trace of everything | A leaf's version says nothing of one key, and 0.7.0's reverts would have none |

These were judged by reasoning.

**Cost.** The undo of an undo makes a call for each undo behind it. The undo of a revert of several commits reads their values once more, and the later log if what may cancel out has been written since.

**Left as it is.** Commits that have left the history cannot be read, so their changes are not checked. Nothing can take them back again either.

**Tests.** `CancellingCommitsTest` has the three cases, and random programs against a plain model. Those failed on 4 seeds of 24 before the fix.
