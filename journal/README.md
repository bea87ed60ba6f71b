# The journal

It says why Keelson is as it is: each problem, every option that was tried with its numbers, and the wrong guesses.
An entry tells how things stood when it was written. [The design](../docs/design.md) and [the known issues](../docs/known-issues.md) describe today's product.

| | |
|---|---|
| [Open work](open-work.md) | What is left to do, and what the next change should know |
| [Decisions](decisions/README.md) | One for each design choice. It begins by saying whether it still holds, and the losing designs lie beside it as diffs |
| [Bugs](bugs/README.md) | How each showed, its cause, and its fix |
| [Checks and measurements](measurements/README.md) | Every run behind a figure, and the independent tests |

## Where to begin

- [Shards without Raft](decisions/shards-without-raft.md), and [validation beside reservations](decisions/concurrency-schemes.md): the shape of a commit.
- [Where the time goes](measurements/where-the-time-goes.md), and [where the bytes go](measurements/where-the-bytes-go.md): what limits the main job.
- [A second site](decisions/a-second-site.md), [areas](decisions/areas.md) and [the client's layers](decisions/the-clients-layers.md).
- [The independent record](measurements/independent-test-of-the-record.md), and [the tests that changed](measurements/tests-that-changed.md).
