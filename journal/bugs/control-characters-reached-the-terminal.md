# A user's control characters reached another's terminal

**Found by** an independent model tester.

**How it showed.** `get`, `diff --values`, `--json` and `export` printed DEL, U+009B and U+202E raw, and CSV printed ESC.

**Cause.** JSON requires escapes only below U+0020, and each command had to remember to clean its text.

**Fix.** All that a command prints, the log, and every export of JSON pass through `EscapingWriter`. Its escapes are JSON's, so JSON keeps its meaning. A node's JSON pages escape the same characters. CSV has no escapes, so it is changed only on its way to a terminal: a file or a pipe gets the exact text.

**Cost.** Export encodes through a writer; the time was not measured. Joiners in emoji and Persian text appear as escapes.

**Test.** `DataCommandsTest.controlCharactersAreEscapedInJsonAndComeBackWhole`, `ObjectPagesTest.mistakesAreExplainedAndPastedIdsAreTaken`. No test covers the log, or CSV on a terminal.
