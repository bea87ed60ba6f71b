# Seeing who waits

## The problem

Thirty-two workstations that drew numbers from one counter spent nearly all their time queueing for it, while the status page showed a short commit time and no conflicts. The wait was for a reservation, before the commit.
Nothing named a slow workstation, and a contended object was a bare id.

## Decisions

| question | chosen | the other way, and why not |
|---|---|---|
| Who counts | The client (`UsageMeter`), which sends its last five seconds on a heartbeat | A gateway never sees a rerun that the cache caused, nor the network's part of a wait |
| When | Always. It is four additions a call, and one message in five seconds from a busy client: 600 a second for 3,000, beside 40,000 transactions. An idle one sends nothing more | Only while somebody looks: the first look would be empty |
| Which object a wait is for | Each hot one in the reservation, or its only one, with a bound on the look-ups (`ReservationWaits`) | The sequencer knows exactly, but would have to say so in every grant |
| Types and writers | Read from the object's history when somebody looks | Tracking writers in the feed costs every commit |
| The page's reads | A session at the node's own gateway, with the browser's certificate (`WebSession`), so rights and revocations are the gateway's | A client library inside the node would read with the node's rights, and tie the server to the typed formats |

The price of the last is a second reader of CBOR and of the roots, in `stored.js`. It only displays. The cost to a transaction was reasoned, not measured.

Four Python programs that each held one counter for 10 ms, on three nodes with TLS, showed a commit time of 2.4 ms beside a wait of 38 ms for reservations, and 57% of their time in that wait.
They also showed one rerun for every update, with no conflict at any node. That was not traced.

With 3,001 real sessions on three nodes with TLS, all on four busy cores, `Admin.sessions()` took 32 to 79 ms, and the page's JSON 0.57 s for 658 kB the first time. The reported rates added up to 768 transactions a second, where about 750 were made.

## Left to do

- A call counts only once it is answered, so a workstation in one long wait looks idle until it ends.
- A workstation that edits in a session shows only its calls and saves.
- The page shows an index as its nodes, and cannot look up a key.
