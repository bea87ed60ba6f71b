# A constructor changes a key (partly open)

**What this left open is closed by [keys from stored bytes](../decisions/keys-come-from-stored-bytes.md).**

**Found by:** A model review of the code. A record's constructor turns its key to upper case, and another program stores `d-1`. The first reads `D-1`, does not find the member under that, and can store a twin.

**Cause:** Every commit derives the entries from the stored bytes. The constructor is code that only one program has.

**Fixed** where that program itself enters bytes that it did not write. It reads them through the record and compares the keys (`ObjectCodec.asRead`).
- `Table.add` stores the constructor's result, as a `put` would. An object that it reads only in part stays as it is. So does one whose key is merely absent, which at first passed for a changed one, as an independent model tester showed.
- `addIndex` refuses to build over such a member, and names it. A build does not rewrite members, which may be locked or in somebody's session. That includes a constructor that supplies a new field's default, where 0.5.0 built an index that missed the old members. The message gives the `put` to make.

Python [has the same rule](python-indexed-a-key-that-its-class-changes.md).

**Why the rest is open.** It is a write by a program without the constructor, to a table that has the index, or an `add` by a program that reads the object only in part. This is an argument on paper.

The index and the query do agree on the stored key: `d-1` finds the member. What differs is the record that a read makes of it.

- The writer has only bytes and the definition, so it cannot know that `d-1` and `D-1` are twins. It could only refuse every write, and tables promise that any program can write.
- The reader would need all stored values that its constructor turns into `D-1`. A constructor is any code, and may use other fields, so only constructing every member finds them.
- It cannot limit that to constructors that change keys. A write shows only a result, which the constructor leaves unchanged. Reflection does not tell a change from a check, and sample keys are a guess. So every look-up and every unique check of every record would read the whole table.

**Turned down:** Throwing when a member is decoded with another key than is stored, which an independent model tester proposed. A look-up that misses decodes nothing, nor does the creation of a twin, so neither is stopped.
And one foreign write would make the member unreadable, even to the `modify` that mends it. That includes members that 0.5.0 stored and read, whose constructor supplies a default.

What would work is a feature: a declared collation, such as ignoring case, that the index stores and every writer applies.

**Cost:** `add`, and the build of an index, decode and encode each member once more. Speed was not measured.

**Tests:** `TableKeysTest.anObjectJoinsWithTheKeyThatItsConstructorGivesIt` and `anIndexIsNotBuiltOverKeysThatItsRecordChanges`. `aKeyIsFoundAsAConstructorChangesIt` is expected to fail.
