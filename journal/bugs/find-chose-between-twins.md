# `find` chose between twins

**Found by:** `TablePropertyTest`, which failed 6 of its first 40 seeds, on 0.5.0 too.

**Cause, in seeds 33, 36 and 39:** A unique key is checked at the commit, so two members may have it until then. `find` gave either. A program that swaps two tags, or whose colleague has taken the key of an unsaved edit, could change the wrong member.

**Fix:** `find` throws `DuplicateKeyException`, and names both. `where` still gives both.

**Cause, in seeds 8, 19 and 20:** The test's model was wrong. It undid the merge of an alternative without edits twice, and expected the second to pass since no member differed. The first had brought the alternative back, so the refusal was right. The model now follows alternatives, and demands that refusal.

**Cost:** `find` looks at one more entry.

**Tests:** `TableMembersTest.findRefusesAKeyThatTwoMembersHaveUntilTheCommit` and seed 33, which failed without the fix. Seeds 19 and 33 now always run.
