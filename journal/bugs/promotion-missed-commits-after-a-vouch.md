# A promotion missed commits after a vouch

**Found by** an independent model tester.

**How it showed.** After a vouch for a lagging node, 20 new commits had numbers below the backup's. A plain `promote` gave them up.

**Cause.** Bare commit numbers were compared.

**Fix.** The restored database's source notes where the backup's last 16 epochs with commits end. A node's last commit must lie within one of them (`Original.covers`). The backup's own epoch alone could not tell a lagging node from one with another history.

**Cost and limits.** A node that lags by more epochs causes a needless refusal. A salvage by 0.5.0, a backup of 0.4.0 or earlier, and a restore that 0.5.0 began name no epochs, so [`promote` refuses there](promotion-trusted-what-it-could-not-check.md).

**Test.** `PromotionTest.commitsThatRepeatTheBackupsNumbersAreNotGivenUpUnasked`. A salvage at first named no epochs either, and `commitsThatRepeatASalvagesNumbers...` covers that.
