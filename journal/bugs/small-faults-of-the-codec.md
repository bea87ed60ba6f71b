# Three small faults of the codec

Independent model testers found them.

**A method of a newer Jackson.** Another program's null threw `NoSuchMethodError` on Jackson 2.19, since `isUndefined` came with 2.20. The test on 2.19 ran only some paths.
`OldestJacksonTest` now reads the class files of `objects` and `bridge`, and looks up every class, method and field that they name in 2.19's jars. Compiling against 2.19 would prove less: what ships is compiled against the newest.

**An untouched 100 became 100.0.** `Spellings` kept a number's form only if its digits would change. It now keeps the notation too, for every type of number: an `int` leaves 3.0, and a `double` the decimal 2.50.
Unlike other digits, a notation stays in its own field, so a 100 that the program sets elsewhere is written as its type has it. In an edited collection that has equal numbers in several notations and changes their count, they may take their type's.
The price is a note of about 200 bytes for each cached record with such a number, as imported JSON often has.

**Very many old sets ran a write out of memory.** Each array that may be a list has a note that guards its order, so 70,000 sets took 80 MB to rewrite, against 56 MB with `@Unordered`.
A smaller note would only move the point of failure. So the notes stop at 20,000, and a write of such an object is refused, naming the mark. It can still be read and deleted.
At first the refusal came after the value had been read back, and 70,000 sets still exhausted 64 MB in one run of three. It now comes before that.
A set past the limit that is copied into another object is stored there as a set. The refusal of a constructor that reorders an old map stays, for [the reasons given before](unmarked-old-sets.md), and is now a stated limit.
