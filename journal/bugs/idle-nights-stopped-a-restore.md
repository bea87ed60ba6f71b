# Two idle nights stopped a restore

**Found by** an independent model tester, on 0.5.0.

**How it showed.** Nightly increments in parts, and two nights in a row without a commit. `restore` refused the chain: "sat.1 and sun.1 are both part 1".

**Cause.** Parts are taken apart from one another, so they are matched by database, commit and base. Two idle increments agree in all three.

**Fix.** A repeated part of an increment whose commit is its base's begins the next backup. Such increments differ only in their baselines, so mixing up their parts
cannot give wrong objects. Any other repeated part is still refused.

**Cost.** None. No format changed.

**Tests.** One of the six seeds of `BackupChainModelTest` failed with this message before the fix. The chain from 0.5.0 in `OutfitSamplesTest` has two idle nights.
The tester's program passed three times of three.
