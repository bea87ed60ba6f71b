# A node is the process that answers at its address

At `29d122c` a copy of a running node's folder, started elsewhere, had a valid certificate and was accepted. Each of its connections replaced
the real node's, so the leader changed and the real node was blamed for a slow network. Only the chosen option was built.

| option | why not |
|---|---|
| Keep the host or the inode in the folder | Refuses a node that really moved, and misses a cloned virtual machine |
| Compare the caller's advertised address with the topology | A copy has the same settings, and often advertises the same address |
| Let the first connection win | The copy may be first, and then keeps the real node out |
| Call back before accepting any new process | Delays each restart by a handshake, and shuts out a node that can send but not be reached |

Messages to a node already go only to its address in the topology, so that address decides. Each start of a node draws a random number, which its hellos carry.
While a peer has a link to the address, it refuses callers with another number, and a new link puts out those that came earlier. No clock is involved: a restarted
node gets in once the links to its last run break, which they had to anyway before it could hear anything.

That alone leaves the copy running, and does nothing for a cluster of one node, whose copy is a second database with the same identity. So a node also calls
its own address, once before it opens its port and then until it is answered. If another process answers as the same node of the same database, it stops.

A copy that cannot reach its original cannot be told from a node that has moved. In a cluster it hears nothing and so decides nothing. The copy of a single node serves until the original answers.
