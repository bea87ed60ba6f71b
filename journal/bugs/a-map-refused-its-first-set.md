# A map with lists for keys refused its first set

**Found by** an independent model tester, before its release, in 3 of 2,262 random puts from Python. While all of such a map's values were absent, storing a set in one was refused as turning a list into a set.

**Cause.** [The check of arrays' kinds](put-swaps-a-set-inside-a-list.md) kept a pair's key apart from its value only if the stored ones already differed in kind.

**Fix.** It always does, and the condition is deleted.

**Test.** `test_a_dict_with_tuples_for_keys_takes_its_first_set`.
