# A view gave another object after a caught stack overflow

A lead of an independent model tester, shown while fixing K45. It could give a wrong answer, and commit it.

**Cause.** `OnlineView.turnTo` noted the new page's id before it had the page. A caller that caught an overflow in between read the old page's slot. A transaction's read and write sets could be left half changed too.

**Fix.** Views that only read note the page last, and go on. A transaction that can write notes any `Error` from inside one of its calls, and then neither reads nor commits. Releasing a view's lock calls nothing.

**Wrong guess.** Ending read-only attempts too. They have little state, and can be kept right.

**Test.** `CaughtErrorTest`.

**Cost.** Each read pays for a fence as it releases the view's lock.
