# Rebuilt elements filled in a field that nobody had set

**Found by** two independent model testers. No release had it in lists: the fix of K7 caused it.

**How it showed.** A route's points were stored before the field `load` existed. A tool with `int load` moved them, and a tool with `Optional<Integer> load` then read 0 where it had read empty.
The other way round, the points got an empty number, which the `int` tool refused.

**Cause.** A record that is merged keeps its absent fields. An element without a key is not merged but built anew, and `Digits` carried over only inexact numbers.

**Fix.** `Digits` carries absence too. If an element that left had the very value that absence reads as, the written value is stored as it is. Refusing that, as for ambiguous digits,
would refuse every list that holds points from before and after a field was added.

The first fix missed the second half of its own test. Two shortcuts took a stored null, which marks an absent number, for exactly the empty value that the tool wrote, and so stored that instead.

**What stays.** A later tester showed that mixed case: the absent numbers become 0. And a point that is added with 0 beside absent ones is stored as absent. The write is call for call the same whether the points
kept their order or not, so keeping each exactly takes a guess. Refusing it would stop a program that has only ever added an `int` field, which the manual says works. `AbsentBesideZeroIsFilledIn` in `rigs/known-bugs` shows it.

That was checked on 0.3.0 itself. A program that adds `int z`, appends a point with 0 to an older route, and then moves all points, stores `[{x: 1}, {x: 2, z: 0}]` and makes that very write.
Nothing stored says whether some tool reads `z` as an `Optional`, so no refusal can spare that program. Storing 0 is the choice that never drops a stored value.

**Test.** `FaithfulWritesTest.aFieldThatNobodySetStaysAbsentInElementsThatAreRebuilt`.

**Cost.** A write that rebuilds elements looks once more at each number of those that left. An object that holds such a null is written by the full merge.
