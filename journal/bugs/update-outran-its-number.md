# A transaction read past the commit number that it had given

Found by an independent model tester. It could commit a wrong answer.

**How it showed.** A report took `commitNumber`, summed the parts and stored both. The sum included a later commit.

**Cause.** A read-only attempt stayed at the number. One that could write went on moving its snapshot at every miss.

**Fix.** Once the number is given, `Attempt.advance` only checks until the reading has ended, whoever calls it. Such a transaction pins its snapshot after a second, as a read does.

**Test.** `ShownNumberTest`.

**Cost.** A transaction that asks for its number, and then reads what a later commit has replaced, now conflicts. Asking last avoids that.
