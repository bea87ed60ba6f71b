# Forgetting what was displayed hid a clash

Found by a model review of the code. After a session had displayed over 16 MiB of entries, an edit could put a key back that a colleague had removed unseen.

**Causes.** An absent key was compared only with the earliest commit at which it might have been shown, and not at all once the history had expired.
Reading for the same mistake found a second: when one display forgot part of what it showed, an older sight of those keys stayed in force. So it did in a reopened file.

**Fix.** An absent key is checked like any other, against each version of its leaf, and clashes if the history cannot tell. Forgotten sights replace the older ones in their range.
Rising keys lie in a busy last leaf, and would always have clashed. So a session also keeps the range of the keys that it showed with an entry, and an absent key outside that needs no check.

**Cost.** After such forgetting, adding a key between displayed ones takes a look at each version of its leaf, and clashes needlessly past 100 of them or once the history has expired. `keepMine` or a redo ends that.

**Tests.** `UnseenChangesTest.aForgottenEntryClashesIfItWasAddedShownAndRemovedAgain` and `anEntryThatOneLongDisplayForgetsOutdatesTheEarlierSight`.
