# Two refusals were caught as the wrong type

**Found by** an independent model tester.

**How it showed.** A restore refused the rest of its own backup, if 0.5.0 had begun it or a node had joined between two parts. And a `promote` whose first node refused to retire left the live original suspended.

**Cause.** Both commands had code for the case, behind a `catch` of `IllegalArgumentException`. A node's refusal comes as a `KeelsonException`, so that code never ran, and no test reached it.

**Fix.** The restore catches what is thrown. A refusal to retire has a type of its own, since after any other failure the node may have retired. The tool's other such handlers catch both types, or guard no call to a node.

**Cost.** None.

**Tests.** In `PromotionGapsTest`: `aRestoreGoesOnThough...` and `theOriginalIsResumedIf...`.
