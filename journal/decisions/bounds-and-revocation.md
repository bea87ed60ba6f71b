# Bounding clients' totals, and revoking nodes

## Totals

The budgets for frames and calls have since become [credits](flow-control.md).

Every client had limits, and their sum had none. `NodeBoundsTest` killed a node with a 256 MB heap in three ways: 256 sessions that
each watched 100,000 scattered objects, one 16 MB `Sync`, and one commit of 60,000 objects that 150 sessions had cached. With 512 open
files, idle connections killed it too. We found the large commit by reading, while looking for siblings of the watches.

**Decoding.** Two bytes of a frame can become a 32-byte record, so a bound on frames bounds little. A limit on each list would not
help either, since a session may have 4,096 calls in flight. So the decoder charges each array and list to an allowance before it
allocates, and the charge stands until the call is answered. A call that does not fit is refused by the number at the start of its frame.
We did not build the other choice, to stop reading the socket: the calls behind it include the heartbeats that keep locks alive.

**Watches.** A refusal would have made one client's watch depend on what strangers watch. The set is only a filter on what is pushed,
so a session whose set does not fit goes without one. It gets more pushes, at the same ten a second at most.

**Changes.** A push says "everything up to this commit", so none can leave in the middle of one. Past the total, sessions above an
equal share are closed. They reconnect and check their pages, which costs time and no answer.

**Connections.** Refusing new ones at the limit would let idle strangers shut out the other nodes. The oldest that has not said hello
is closed instead. They are counted on the accepting thread, because a handshake thread may lag by thousands.

## Revoked nodes

A revoked node keeps a certificate that the authority signed, and a client must learn of that from someone else. None of the other
options was built, so there are no figures to compare.

| option | why not, or why |
|---|---|
| A list signed by the authority | Its key is kept off the cluster, and `revoke` works without it. The revoked node would simply show an older list |
| Short-lived node certificates | They need the key online and clocks that agree, and an outage of the issuer stops the cluster |
| The list in the gateway's welcome alone | A new process that meets the revoked node first is not protected |
| Ask the other nodes first (chosen) | It costs a process up to five more handshakes at its start or after an outage, and none in an ordinary fail-over |

The lists are unsigned, so a revoked node can accuse the others. A node is refused if an accuser has no more accusers than it has. Two
good nodes thus outvote one, and a tie refuses both. For the same reason what a client hears is never written to disk.

Two gaps remain. A client that reaches only the revoked node trusts it, unless its credentials were issued later; refusing a lone node
would also stop `status` and `vouch` when they are needed most. And a session that a stolen node already holds is not ended, because
its client asks nobody else until it reconnects.
