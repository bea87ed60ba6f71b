# A shared letter passed for a factory's value

**Found by** an independent model tester, in the fix for [unset defaults](a-default-was-stored-though-nobody-set-it.md), before any release had it.

**How it showed.** A Python field's factory computed `setting.upper()`, which gave `"A"`. The program set the field to its own `"A"`, and nothing was stored. A reader with another setting got `"B"`.

**Cause.** A read hands out a copy of the factory's value, and knows it by identity. `upper` makes a string of its own, but the copy of that is the interpreter's shared `"A"`. It was not the original, so it passed for one that nobody else holds.

**Fix.** A value counts as the library's own only if copying it once more gives yet another instance.

**Cost.** A read copies a factory's value twice. A computed single character is now stored, as a literal one was.

**Test.** `test_so_is_one_that_the_interpreter_shares_although_the_factory_made_its_own`.
