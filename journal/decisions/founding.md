# Founding a database exactly once

**The problem.** Something must write the first log entry. If that happens whenever a node finds its disk empty, a cluster that
has lost every disk comes back as a healthy, empty database, and the loss looks like success.

**Options.** None was measured; the question is what an operator's ordinary mistakes do.

| option | why not |
|---|---|
| The list of founders in the settings | Every start on an empty disk founds again |
| A `--found` flag on `node` | It ends up in the service unit, which is the same thing |
| A separate `found` command | Safe, but a step on one particular machine that is easy to miss, and that must come before that node's first start |
| `init` writes node 1's data folder | It cannot where `data` is another volume, and copying the folder again rolls node 1 back |
| A ticket beside node 1's settings, deleted on use | Chosen |

**The hole in the ticket.** The folder that `init` makes is kept, because it holds the certificate authority. So it also keeps a
copy of the ticket, and rebuilding node 1's machine from it would deploy the ticket again. The ticket therefore expires after a
day. Within that day, a copy deployed to a wiped node 1 does found again, and says so in the log. The settings fix the identity, so
to the other nodes that is an old disk, which they already do not trust.

**A wrong first version** took any non-empty data folder for a founded one and deleted the ticket. A `data` setting that pointed at
a stranger's folder would have used the ticket up and then failed to start. It now asks for the data folder's own marker.

**Seen.** Four nodes were wiped and restarted. `status` exited with 4 and said of each node that answered that it has an empty disk.
