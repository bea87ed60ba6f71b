# A damaged retired run stopped merges

**Found by** a model review of the store.

**How it showed.** A merge met damage in a run of a dropped shard that an old snapshot still showed. It was planned again and again, so a full disk reclaimed nothing.

**Cause.** Only tiers could be marked as stuck, and a retired run is in none.

**Fix.** Its table is left alone until the run goes. By reading, damage met while archiving deletions held up all merges in the same way. That now waits for the store's next change, and has no test.

**Cost.** The waste in that table stays for as long.

**Test.** `StoreDamageTest.damageInARetiredRunFailsOneMergeAndNoMore`.
