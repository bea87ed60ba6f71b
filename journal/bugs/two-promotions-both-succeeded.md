# Two promotions both succeeded

**Found by** an independent model tester.

**How it showed.** The original's machine was dead, and two standbys were promoted 2 s apart. Both took commits, and a further `promote` said only "was promoted earlier".

**Cause.** Only a node of the original decided between promotions. A search passed over a sibling that was still a rehearsal.

**Fix.** A run marks its rehearsal in the ledger, then searches, and refuses at a related rehearsal's mark (`PromotionMark`). The promotion needs the run's own mark to be still there. A repeated `promote` searches too, and fails if it finds a rival. It retires nothing, since either database may be the newer.

Not built: a mark in memory, which a restart loses in mid-run; a lock, whose lease a paused command outlives; and retiring a marked sibling as a rival, with which two runs could retire each other.

**Cost and limits.** One request, `AmendSource`, and a field of `Promote`. The mark is a note in the source, so no stored format changes. Two runs at once may both refuse. A killed run's mark stays until `promote` is run there again. A rehearsal whose cluster version is 0.5 takes no mark, so [it counts as marked](promotion-trusted-what-it-could-not-check.md). The tool of 0.5.0 heeds none. A search that reaches only a lagging node of the sibling may miss its mark.

**Test.** In `PromotionGapsTest`: `ofTwoPromotionsAtOnce...`, `aKilledPromotionsMark...` and `aRepeatedPromotionFails...`.
