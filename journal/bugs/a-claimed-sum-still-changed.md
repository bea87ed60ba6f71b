# A claimed sum still changed

**Found by** an independent model tester. Once two clients had added to a sum at the same time, others' additions passed a claim or a lock on it, and a watch of it was silent. An index or a set did the same once its root had split.

**Cause.** Such a change writes a part or a leaf, and only reads the root. Locks, claims and watches knew only the root's id.

**Fix.** Every part and node names its root. A commit now lists those roots, and the sequencer checks locks and claims on them as if they were written. A watch finds the objects under its ids, follows them as they split and merge,
and reports their changes under the root's id.

| option | why not |
|---|---|
| Lock or claim the parts too | The holder's own next addition can spread the sum, and an index has any number of nodes |
| Refuse the id of a structure | It works for small ones in 0.5.0, and every lock would have to fetch its objects |

**Cost.** `Commit` and `Decide` gain a field, which is dropped towards 0.5.0. So a commit is checked only if its client and the nodes on its way speak the protocols of 0.6.0.
A watch of an index fetches all its nodes. If they pass the limit of watched objects, it looks once a second.

**Left.** `version` and `versions` of such an id are still those of the root's own object. A table's id [does not cover its members](two-claims-shut-each-other-out.md).
The log's command lacks the list, so another client's change to a part does not end a lapsed lock on the whole. `LateHoldersTest` has a test of that which is expected to fail.

**Test.** `HiddenPartsTest`.
