# Other languages go through a child process

## The problem

CAD plug-ins are C# and C++, and analysts use Python. The client has over 20,000 lines whose every rule guards against a stale commit, so a port would be a second place to get them wrong.
The [bridge](../../bridge/README.md) runs the Java library in a child process, and the [Python package](../../python/README.md) speaks its protocol.

## Decisions

| question | chosen | the other way, and why not |
|---|---|---|
| Transport | Standard input and output | A Unix socket could share one cache among programs, but needs permissions, a lifetime and discovery, and Python on Windows has none |
| Encoding | Lines of JSON | Stored CBOR needs no conversion, but Python has no parser for it in C. Not measured |
| Values | Marks such as `$decimal` and `$array` | The export's form prints a decimal as a plain number, which an ordinary parser turns into a double |
| Reruns | The program's body is the body of the library's own `update` (`RemoteBody`), so any answer may say "run again" | `begin` and `commit` with a loop in the program would have no reservations, and starve on a hot object |
| Calls ahead of their answers | Refused within a transaction | After a rerun they would land in the next run, and a `commit` among them would commit half a body |
| [The typed rule](typed-rule.md) | A write carries `asRead`: the stored object after a trip through the program's class. `RoundTrip` compares the two | Refusing only omitted fields misses a nested field and a rounded number, and cannot tell a dropped field from a removed key of a map. A check in each language would be written three times |

`Documents` goes through the same `create`, `replace` and `forceDelete` as a record does. Python adds the one part that the bridge cannot see: an instance that was read in part is marked, and is stored nowhere.
Numbers and times that Python holds less exactly, such as an `Instant` with nanoseconds, are subclasses that remember their stored form. Without that no object with `Instant.now()` in it could be changed.

## Speed

`python/benchmark.py`, on Python 3.11, against three nodes with TLS. All shared four cores of a machine with a load of 47 on 32 cores, so these are upper bounds. Medians of a warm `read` of 1,000 objects, in ms:

| objects | first version | with both changes below |
|---|---|---|
| Frozen, 6 fields | 14.3, 14.3 | 4.2 |
| The same, not frozen | not run | 8.8 |
| The same as `Document` | 12.9, 11.7 | 10.8, 9.3 |
| Frozen, 24 values in nested records | 55, 61, with a list and a dict | 4.3, with tuples |
| The same as `Document` | 44, 46 | 18.6 |
| One object | 1.8, 1.7 | 5.1, after a third of the warm-up |

- **Stamps.** The bridge keeps each object's JSON in the decoded cache, with a number that no other printing has. Python sends the numbers of the copies that it holds, and the bridge, after reading each object in the transaction, answers `true`.
  So Python's cache needs no invalidation. It spares the parsing, and for immutable classes the decoding too, which is the whole of the frozen rows' gain. A commit number would not do as a stamp: a transaction's own writes have none, and a restore reuses them.
- **Shapes.** A record whose keys and JSON types were seen before is made by filling its dictionary, if its constructor does nothing else. It was not timed apart from the stamps.

The first run from the archive failed for a missing jar that every test had on its class path.

## An independent model review

- **A body could run twice within one attempt.** The loop took any `_Rerun` for its own. One from a view of an earlier run added to a sum twice, and committed. One from another connection's transaction, as when a program copies
  between two databases, made it spin for ever. It now runs again only if the bridge has thrown this very run away.
- **`deepcopy` and `pickle` dropped a time's nanoseconds,** and the write passed, since `asRead` is worked out apart from the value. An offset's text passed on to an `Instant` also stayed an offset's text.
- **Four programs on one counter ran 1,197 bodies for 600 updates.** Every run reached its end, and was told to run again at its commit, with three requests for each update.
  That fits `Reserver`'s rule for any writer of a hot object: it queues after its body, and runs again on the values of those before it. The bridge adds no rerun.
- **Documents** are now decoded once for each version, and a read copies only their lists and dicts. In two runs on a machine with a load of 55 to 65, 1,000 small ones went from 10 ms to 5.0 and 3.3,
  and nested ones from 24.5 ms to 15.2 and 12.4, which still misses 10. The first read of nested ones went from 22 ms to 49 and 31. The copying alone takes 6.7 ms of CPU, or 4.0 with the collector off, where decoding took 15.5.
  Copying at the first use of `fields` would only move the cost out of the benchmark.
- The object pages were read for markup and for rights, with no finding. The test of `move-nodes` could pass because the copy halted. Another now has the original at a different node's address, where only the command finds it.

## Documents are shared

Nested documents still took 13.4 to 15.4 ms for 1,000, against 3 to 4 for the same objects as frozen classes. All figures are medians against three nodes with TLS, on four cores of a machine with a load of 55 to 80.

| try | result |
|---|---|
| The collector off for the whole program, as a bound | 11.1 ms. So the collector was not the main cost, as had been guessed |
| Code generated for each shape | The copying alone went from 7.4 ms to 6.2, or to 5.8 from a flat tuple of values. Maps with users' keys would each need compiling. Not built |
| The collector paused for a batch, and one description for each shape ([the diff](python-copies-without-collections.diff)) | The copying alone took 5.9 ms, but whole reads 13.6, 18.4 and 15.2. No gain |
| No copy: a document that was read cannot be changed, as in Java | 4.7 and 2.3 ms, and the p99 went from 60 to 8. Chosen |

Its lists are tuples, since `heapq` would change even a subclass of `list` that refuses. Its maps are a subclass of `dict`, since `json` and `pickle` refuse a `MappingProxyType`.

## Tables

- A query names an index by its fields, and the bridge finds the rest in the table's definition. Only a declaration needs the types.
- An `Index` resumes after its last key. A table's query has a cursor, since a box has no order, and later writes must not change the answer.
  The program chooses the cursor's number, and frees it by using it again. A call to close it would have to be made by Python's collector, perhaps in the middle of another call.
- **The first test across languages found wrong answers.** Local times and UUIDs were indexed as text. Java writes `06:00` and Python `06:00:00`, so a query missed the member, and a UUID in capitals passed a unique index. They are now indexed by value.

| ms, with every answer checked | 100 members | 50,000 |
|---|---|---|
| `find` | 5.0 | 5.4 |
| `where`, for a fiftieth of them | 5.0 | 16.6 |
| A range of 50; a box of 50 | 7.2; 5.4 | 6.1; 2.0 |
| All | 6.4 | 86 |
| Following all, to the first answer | 40 | 3,200 |
| Creating all with three indexes, a call for each | 168 | 15,400 |
| The same with `create_all`, on nodes that had just started | 241 | 4,700 |

## Left to do

- Classes that are not frozen take 8 to 10 ms for 1,000 small objects and more for large ones, since each read must make its own.
- Editing sessions, locks, claims, the log of commits and offline views have no calls.
- Nothing was run on Windows or macOS, and no C# program was written.
- A Python `int` or `Any` can store what the Java field cannot read. Java then refuses the read.
- Each `put` is a round trip.
