# A root's name steered the operator's terminal

**Found by** an independent model tester. `roots`, and any error that quoted a name, printed its escape sequences. `log` and `claims` each had a filter of their own.

**Fix.** One filter, `Printable`, serves those two, the table of roots with their types, and every error line. A lead in the same place was that an `Error` passed
picocli's handler and printed a stack trace. It is now one line too.

**Tests.** `CommandStreamsTest.aRootsNameSteersNoTerminal` and `anErrorIsOneLineLikeAnyFailure`. It cost nothing.
