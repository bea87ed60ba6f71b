# CSV left dates unmarked

**Found by** an independent model tester.

**How it showed.** `CsvLeavesEnglishDatesUnmarked`: `Mar 1, 2026 9:30 AM` and ISO times had no apostrophe. Nor had months in other languages.

**Cause.** The pattern allowed one English word among the digits.

**Fix.** `NumberLikeText` allows any number of words, if each is a month in a language that Java knows, or a word that joins digits. Tags such as `P-101` stay unmarked.

**Cost.** More text gets an apostrophe. No spreadsheet was run.

**Test.** `DataCommandsTest.csvHasEveryFieldWithExactNumbersAndTextThatStaysText`.
