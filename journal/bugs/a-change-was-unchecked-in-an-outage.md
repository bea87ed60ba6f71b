# In an outage, a change waited and then showed a key that queries miss

**Found by** reading the fix that checks the keys of changes. For a member that its constructor alters, `Change.value()` waited for the timeout, and then gave the value unchecked.

**Cause.** `WatchedKeys` got the table's definition with a `read`, which needs a node even if the definition is cached.

**Fix.** While the client is offline, a cached definition decides, as it does for an offline `get`.

**Still open.** Without a cached definition the call waits, and gives the value unchecked if the outage lasts. Giving it at once would skip the check in every short reconnection.
Throwing would withhold members whose keys are as stored. It is a [known issue](../../docs/known-issues.md).

**Cost.** The cached definition can be older than the change, and so lack a new index or have a dropped one.

**Test.** `MembersInAnOutageTest.aChangeIsCheckedByTheCachedDefinition`. `aChangeIsCheckedThoughItsTableWasNeverRead` is expected to fail.
