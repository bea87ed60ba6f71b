# A baseline's second name stopped a restore

**Found by** an independent model tester, on 0.5.0.

**How it showed.** A baseline was renamed, or its commit got a second name, between a backup and its increment. `backup verify` called the chain whole.
Every restore ended with `The baseline "released" already names commit N`, and the target stayed unfinished. All commits after the bad increment's base were out of reach.

**Cause.** A backup decides by baseline which stages to write, so the increment had a second stage of that commit. The restore decides by commit, stopped at both stages,
and kept all the commit's names at each. The second stop has another commit number in the target, and `History.keep` refuses a name that is taken.

**Fix.** A stop skips the names that the target already has. It is in the restore, so the files that exist now load.
`RestorePlan` holds the stops and the baselines, and `backup verify` makes the same plan. So it also refuses a salvage of an unfinished restore, which only `restore` did.

**The option not taken.** The tester proposed to give each baseline exactly one stage of the chain. With `--some-parts` each machine sees only its own files, and a stage
can be missing from some parts of one backup. Two machines would then choose different stages, and never wait at the same one. Stopping at all of them needs no agreement.

**Cost.** One more question to the cluster for each baseline at a stop. No format changed.

**Tests.** `BackupBaselinesTest.oneThatIsRenamedAfterTheFullBackupIsRestored`. `BackupChainModelTest` makes random days of commits, idleness and baselines that are kept,
moved, renamed and dropped, backs each up whole or in parts, and restores every prefix. Before the fix all six of its seeds failed, five with this message. Afterwards seeds 1 to 25 passed.
`OutfitSamplesTest` restores such a chain that 0.5.0 wrote. The tester's program passed three times of three.
