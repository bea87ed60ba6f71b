# `drain-node` said that a node had left a cluster which never had it

**Found by** an independent model tester.

**How it showed.** A database was restored at its old address, where the machine was now node 2. `drain-node 1`, run beside the original's folder, said that the node held nothing and could be shut down. That machine had the only copy.

**Cause.** A node counted as having left if the cluster lacked it and a folder with the same authority had its settings. `replace-node` had the same check.

**Fix.** Those settings must also name this database, if they name any.

**Test.** `RestoreTest.aNodeOfTheOriginalIsNotSaidToHaveLeftItsRestore`. **Cost.** None.
