# Another thread's edit let a repeated save run twice

**Found by** an independent model tester.

**How it showed.** `save(body)` was in doubt and had committed. The person made an edit on another thread before the saver repeated its call, and the body committed again.

**Cause.** Any edit made the next save a new one, although a saver on another thread cannot know of it.

**Fix.** Only an edit on the save's own thread does that. After another thread's, the repeat is refused once with the commit's number, as [after an autosave](autosave-ended-a-doubt.md).

**Not taken.** Returning the old number, which would pass the new edit off as saved. Saving the edit without the body, which drops a body that was meant as new work.

**Test.** `EditorTest.anotherThreadsEditsDoNotLetTheRepeatRunTheBodyAgain`.

**Cost.** A saver that does mean new work by the same body must then call twice.
