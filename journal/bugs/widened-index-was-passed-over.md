# A widened index was passed over

**Found by:** An independent model tester, before release. Java widened an indexed `float` and called `addIndex`. A Python class with a default was still answered from the `float` variant: `where` gave three members for one.

**Cause:** Any variant of an index could answer. Only a wholly equal declaration was preferred.

**Fix:** An index answers only if it rounds as the query does, and none of their defaults disagree (`KeyField.covers`). Failing that, an index of floats gives the candidates for a query of doubles, and each member is checked. Other queries are refused, as is an ordered one that meets a member whose key was rounded.

**Wrong guess:** Refusing every other width shut Python, which has only doubles, out of Java's `float` indexes. An existing test showed it.

**Cost:** A query of doubles on an index of floats reads its members. Speed was not measured. After any other change between `float`, `double` and exact numbers, a program must call `addIndex` before it queries.

**Since then:** [a query's own declaration decides](a-query-missed-its-own-default.md), also for a default that only one side has, and an ordered query is answered.

**Tests:** `TableKeysTest.aQueryWithItsOwnDefaultUsesTheVariantOfItsWidth`, `anIndexOfFloatsAnswersAQueryOfDoublesExactly`, `anIndexOfDoublesAnswersNoQueryOfFloats`, and Python's `test_an_index_with_another_default_answers_no_query`. All failed without the fix.
