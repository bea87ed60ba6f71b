# Claims and editing sessions

A CAD tool could not keep a part overnight, since locks end within 10 s of silence. And a tool that drew a zone inside `begin()` lost its save,
edits and all, to any colleague's change there. The choices below were reasoned, not built twice. The figures are in
[performance](../measurements/figures-before-0.5.0.md#claims-and-editing-sessions).

## Who holds a claim

| option | for | against |
|---|---|---|
| A token that a connection must present | Two workstations with one certificate exclude each other | Every restarted tool must find and resume its claims before it can write. Each commit carries tokens, and the client keeps state |
| **The client's name** | Any process of the user just writes. No change to a commit's messages, and no state in the client | Clients that share a name share its claims |

## A commit that relied on a broken claim

Without tokens the sequencer cannot see what a commit relied on. Failing those whose snapshot precedes the break does not work: a snapshot advances,
and a break takes no commit number, so before and after can look the same. Instead the broken claim stays in the ledger, and refuses its holder's commits that
touch it until the holder releases it or takes it again. A lapsed lock behaves the same way until it is closed. An expired claim leaves nothing
behind, because nobody decided against its holder, whose commit is validated anyway.

## Delayed requests

Gateways repeat requests to the sequencer. A late copy of a take would bring a released claim back for three days, and a late copy of a refused one could succeed.
So a change carries a transaction id, in one lane for each client, and the ledger spends it even on a refusal. Breaks name a number that is never used again.

## Time, backups and storage

- Expiry runs on the log's clock. A wrong wall clock cannot end a claim early, and an outage lengthens it.
- Backups leave claims out. Those of last week would shut out people whom nobody means to shut out, and those taken since would be missing anyway.
- Claims changed the stored image of the ledger. It had no version of its own, so the new one begins with two bytes that the old encoder never wrote.

## What an edit keeps

A session could have been one long transaction with a separate display. Then one stale read dooms all the work, and nothing tells which edit made it. So each
edit keeps its own reads and writes, and can be dropped or redone without the rest.

- Redoing is never automatic. A body may hold a value that the user typed while looking at the old state.
- A redone edit gets new ids. Handing out the old ones in order would spare later edits, but a body that now splits an index node first would give a pipe's id to that node.
- An edit can store a reference to an unsaved object without reading it, so discarding the first edit would save a dangling reference. The typed layer therefore scans written values for references.
- A save in doubt that had committed looks like a clash on everything, and redoing it would apply it twice. So the session resolves it first.
- An edit that clashes stays in the display, since hiding it would look like lost work. The price is that it may lead to a deleted object, which is reported as the conflict that it is.

The worst gap in the timings was the typed display, which decoded every unsaved object for every picture: 184 ms for 100,000, against 23 ms unedited. An unsaved value now keeps its decoded form, and that picture takes 18 ms.
