# A write changed numbers that the program had not touched

**Found by** a model review of the manual and the journal, and the last case by an independent model tester.

**How it showed.** -0.0 became 0 through an integer or a `BigDecimal`. 0.1 and 0.10000000149 changed places when a tool with `float`s reversed a list. A double of 2^60 + 256 became another integer through a `long`.

**Cause.** `Spellings` followed only floats and doubles, and dealt a collection's forms out in turn, whatever had moved. Integers read a double's shortest decimal, and called that whole.

**Fix.** Zeros are followed too. Forms are dealt out in turn only in a collection that is unchanged. In an edited one, records that are passed on take their own, and the write is refused if different numbers are left for the rest. An integer that is not the stored double's exact value counts as rounded, so the write is refused.

**Left as it is.** Where an edit leaves 0 and -0.0 open, the program's 0 is stored: they are equal, and a refusal would stop edits of ordinary imported coordinates. The integer that a large double reads as is unchanged, so that nothing which was stored from it, such as a key, stops matching.

**No bug.** A Python `int` can be too large for a Java field. That write is exact, and Java refuses the read by the field's name, just as after another Java tool has widened the field. The database has no schema that could say which tool is right.

**Cost.** Those two refusals, which `forcePut` or a wider type ends.

**Test.** `SpellingTest`: `aNegativeZeroKeepsItsSignAndGivesItToNoOtherField`, `recordsThatChangePlacesKeepTheirSpellings`, `anEditThatLeavesOpenWhichOfTwoNumbersStaysIsRefused` and `aNumberThatIsRoundedIsNotWritten`.
