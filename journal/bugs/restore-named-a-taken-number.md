# A restore named a first node that `init` refused

**Found by** an independent model tester, from reading. A test with real nodes then showed it.

**Cause.** `restore` named the number after the backup's highest. The `init` that made the refused cluster had noted that cluster's numbers as taken, and they can go higher.

**Fix.** It names the number after both. If yet another cluster has been made from the folder, `init` names the one after that, and the message says so.

**Test.** `RestoreTest.initTakesTheFirstNodeThatARestoreNames`. **Cost.** None.
