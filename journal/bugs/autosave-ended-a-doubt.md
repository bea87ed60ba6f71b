# An autosave on the same thread let a repeated save run twice

**Found by** a model, by reading the fix in [repeated-save-ran-twice.md](repeated-save-ran-twice.md).

**How it showed.** `save(body)` was in doubt and had committed. A timer on the same thread, as on a user interface's, called `save()`. The repeat of `save(body)` then committed the body again.

**Cause.** Any save on that thread counted as having told the application.

**Fix.** Only a repeat of the body, or an edit, ends the entry. The calls are the same as those of a program that asks for the outcome and then means new work, so neither running the body nor returning the old number is safe.
The repeat is refused once, with the commit's number.

**Test.** `EditorTest.anAutosaveOnTheSameThreadDoesNotLetTheRepeatRunTheBodyAgain`. It replaces one that expected the body to run.

**Cost.** A program that does mean new work by the same body, with no edit since the doubt, must call twice.
