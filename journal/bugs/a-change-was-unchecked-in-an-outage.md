# In an outage, a change waited and then showed a key that queries miss

**Found by** reading the fix that checks the keys of changes. For a member that its constructor alters, `Change.value()` waited for the timeout, and then gave the value unchecked.

**Cause.** `WatchedKeys` got the table's definition with a `read`, which needs a node even if the definition is cached.

**First fix.** While the client was offline, a cached definition decided. Without one the call waited, and then gave the value unchecked. So did a call inside a body, or after `close`.
Python always waited, and judged the member's present state and not the change's, so a later write or deletion let a bad key through.

**Fix.** A change brings its table's definition. The watch reads that at the round's own snapshot (`ReadsAlong`), and a followed query in its own transaction. `value()` then needs no node.
The bridge sends the definition with the change, and compares keys without a transaction (`changedKeys`).

| option | why not |
|---|---|
| Throw where the definition is not cached | It withholds members whose keys are as stored |
| Remember the last definition for each watch | It can be older than the change |
| A `read` for each batch | A round trip for every batch of members |
| A call of its own on the client | A program's wrapper of `Database` would have lost `watch` |

**Cost.** One cached read for each table in a batch, and one fetch at first. A watch of members waits while their table's shard is down and the definition is not cached. Not timed.
An index that is added after a change does not count for it. Python still gives a value unchecked once its connection is closed, since the bridge compares the keys.

**Tests.** `MembersInAnOutageTest.aChange...`, and `test_a_change_is_judged_by_its_own_state_and_not_by_a_later_one`.
