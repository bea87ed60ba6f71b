# A constructor changes a key (open)

**Found by:** A model review of the code. A record's constructor turns its key to upper case, and another program stores `d-1`. The first reads `D-1`, does not find the member under that, and can store a twin.

**Cause:** Every commit derives the entries from the stored bytes. The constructor is code that only one program has.

**Why it is open.** This is an argument on paper, and no fix was built.

- The unique key: a program that stores `d-1` beside `D-1` cannot know that they are twins. Only refusing the writes of every other program would prevent it, and tables promise that any program can write.
- The query: nothing tells which stored values a constructor turns into a given key, so it would have to construct every member. Nor can reflection tell such a constructor from one that only checks its arguments, so every look-up of every record would have to.
- Trying the constructor on sample keys is a guess, and refusing the index would break programs that are their table's only writer.

An independent model tester agreed about look-ups that miss, but found a partial refusal, which is untried: a program that decodes a member has both keys, and could throw if they differ.

What would work is a feature: a declared collation, such as ignoring case, that the index stores and every writer applies.

**Test:** `TableKeysTest.aKeyIsFoundAsAConstructorChangesIt` is expected to fail.
