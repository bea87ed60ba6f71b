# New addresses, and renewal in place

## Addresses

Addresses are in the log, and changing the log takes a quorum. So nodes that had all moved called their old addresses for ever, and `status` said only that nobody answered.

| option | why not |
|---|---|
| Believe the address in a caller's hello | [A node is the process at its address](copied-nodes.md). A copy would take its place whenever the original was down |
| List the peers in each node's settings | A second truth, which goes stale with each added node |
| Rewrite the stopped nodes' logs | They differ in length, and the nodes compare their ledgers |
| **An operator introduces the nodes to one another, and the change is then logged as usual** | Chosen |

An introduction lives in memory until the log agrees (`AddressBook`), so an interrupted `move-nodes` leaves nothing behind and is run again. All addresses change in one entry, so that two nodes can swap.
The command first asks at every old address. One process may answer at both, so each names itself by a random number, and another number is a copy.

A wrong guess was that a majority would do. After all nodes have stopped, every voter must return or be vouched for, as always.
A node that had never been answered at its old address also kept calling it, and would have halted as a copy if its old machine came back. It now calls the address that the log has.

## Certificates

A renewal keeps the key. Revocation is by name, so a new key would not shut the old one out, and with the same key only one file changes and no secret travels.

The authority keeps its name and key too, so old and new certificates verify under either, and `ca.pem` can be handed out over months. The lists of revoked nodes and backups name an authority by its serial number.
A new number would have emptied those lists, and Firefox refuses two certificates with the same one. So a renewal keeps the low 127 bits, and only those count as the name.

## Left to do

- The authority's key cannot be changed in place. That takes trusting two for a while.
- A cluster's only node needs its `advertise` changed after the move, and not before.
- The simulation and the torture run move no node.
