# A repeated save was taken for new work

**Found by** an independent model tester, in the fix of K43.

**How it showed.** With the jars on the module path, repeating a typed `save(body)` after `InDoubtException` was refused as another body, and saving again committed it twice.
An autosave's `save()` on another thread used up the outcome, so that the repeat ran the body again at once.

**Cause.** The byte layer compared the bodies by reflection, and neither the typed layer nor a tool's package is open to it. And the session told an outcome once, to anybody.

**Fix.** The typed layer compares its bodies with its own rights. `UntoldSaves` keeps an outcome until its body is repeated, its own thread saves, or an edit is made.

**Tests.** `NamedModuleTest`, and `EditorTest.anotherThreadsSavesLeaveTheOutcomeForTheRepeat`.

**Cost.** A new lambda from a package that is open to neither layer still cannot be compared. It is refused once, and the message now says that this may be why.
