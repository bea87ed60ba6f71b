# Packages, names and dead code

Five folders each mixed several jobs, names had two meanings, and Raft's state had no stated invariants. This pass changed no behaviour and no stored format.

| counted | at `7906e282` | after |
|---|---|---|
| Files in `objects` | 84 | 39, and `internal.cbor`, `.codec` and `.structures` |
| Files in `cli` | 64 | 4, and `console`, `local` and five packages of commands |
| Files in `node.disk` | 61 | 8, and `io`, `wal` and `store` |
| Files in `gateway` | 38 | 18, and `values`, `session` and `read` |
| Files in `editing` | 48 | 32, and `log` |
| Class names that occur twice in the shipped modules | 28 | 7 |
| Methods named `hasRoom…` in the client and the server | 20 | 4 |
| Meanings of "floor" in their fields | 4 | 1, a shard's |
| Changing fields of `replication` and `sequencer` with no comment of their own | 94 | 20, mostly links of lists and fields that share a comment |
| Members that could be deleted | 18 | 0 |

Fourteen windows and batch sizes moved to `server.limits`, and `LimitRelationsTest` states how the limits depend on one another.
`ArchitectureTest` now forbids cycles among the packages of the CLI, and among the internal ones of the client and of `objects`.
Six seeds of the simulation printed the same 128,798 lines before and after the deletions, the moved limits and most of the renames.

## Method

The compiler's tree API attributed all 1,900 sources at once, tests and rigs included, in 20 s, and listed each declaration and each use.
That list showed a proposed package's edges before any file moved, and which members had to become public. It also gave the unused members, and exact places for renames.

## Choices

**The codec of `objects`.** It makes `Ref`s, `Index`es and `Blob`s, whose constructors are not public, and the manual names those types, so they cannot move.

| option | verdict |
|---|---|
| Make the constructors public | No. Internal types would show in the API |
| A registry of accessors, as in the JDK | No. It depends on the order in which classes are initialised |
| `Binder` stays with the API, and the codec asks it through `Schemas` | Chosen |

The internal packages still use seven types of the API: `Document`, `Handle`, `Ref`, `WrongTypeException` and three annotations. The exception's constructors became public, like those of the client's exceptions.
An `UnknownFields` is now a wrapper, which costs one more small object for a record that has any. That was not timed.

**Stored editing sessions** were given a package and taken back. They needed 27 members of the session's classes made public, changing fields among them, so that is no seam.

## Wrong guesses

- There was little dead code. Of 87 members with no use, most are reached by reflection, or are sinks that keep a prefetch alive. Nothing of graces, pools or merged writes was left but the counter `reservations_pooled`, which 0.4.0 documents.
- A search for six repeated lines found 737 pairs, of which 696 are alike only in shape. Those in shipped code were lists of fields, accessors and the view lock's deliberate inlining. Three small pieces of logic were merged.
- "The largest answer fits one session's credit" looked like a relation of the limits, and is false: 24 MiB against 16. `Credits` grants an oversized claim when nothing else is held.
- The first rule for the CLI's layers was committed without being run, and failed on a cycle between `console` and `transfer`.

## Left

- Classes within a package still use one another in circles: about 20 in the client's `txn`, 14 in `cache` and 9 in `session`. Most of `Tx`'s helpers are handed the whole `Tx`, and `Transactions` holds everything.
  The client's API also names its internals, as `Database` does `Client`.
- `Placer` (940 lines) has four jobs: the nodes' reports, membership requests, new pages, and moves. The client's `Session` (1,170) and `Tx` (1,110) are also too large. `Cache` (940) is one job.
- "Lane" is a client's slot for one commit, and a stream between nodes. The glossary has both.
- `Session`, `Reservation`, `Commit`, `Claim`, `History`, `Table` and `Node` each name one class of the client's side and one of the server.
- Nobody reads `PeerMessage.Running.folderFormat`. Removing it changes a message's size, and so may shift the simulation's seeds.
- A few short constructors and accessors serve only tests, such as `Admission.limit` and `Cache.add`.
