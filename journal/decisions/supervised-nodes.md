# Nodes under systemd and in containers

## Halting on purpose

Every failure exited with 1, so the manual's unit restarted a node that had halted on purpose. A copy of a node would then serve as soon as its original was down,
and a node that has commits which the voters lost could restart from an earlier checkpoint and drop them. Those halts now exit with 78, as does any refusal of the data folder.
A broken invariant, a failed disk write or a taken port still exits with 1, since a restart may cure it. 3 was no choice, because the JVM uses it when it exits for lack of memory.
The unit's new lines were not run under systemd.

## Read-only settings

A node refused to start if it could not delete `found-once.json`, even with a used data folder.

| option | verdict |
|---|---|
| A command that founds, run once by hand | It keeps "once" exact. But it must run on the volume before the node does, so it ends up in an init container and runs at each start. Not built |
| Noting the ticket's use in the data folder | That is the folder whose loss matters. Not built |
| Founding, and leaving the ticket to expire | Chosen at first. For a day, a cluster that loses all its disks starts again empty, and the node warns of that at each start |
| Founding a database that serves nobody until `keelson open` | Chosen. Nothing on the machine can tell a first start from a loss, so a person must. It reuses the state in which a cluster awaits a restore, and needs no access to the volume |

Such a cluster looked ready for a restore, and took one. But it has the lost database's identity, so `promote` took it for its own original and offered to retire it. A restore now refuses a target with its backup's identity.

A wiped node 1 that founded again beside two running nodes caught up with them, with no failed call.

With that mended, the node refused its key: a mounted secret is root's, and must be readable by somebody else. A key of root's may now be read by its group.
One that all can read is still refused, since it gives an admin's rights.

## Names

The JDK's message for a failed look-up can be the bare name, and a name server that does not answer looked like a silent node. The client now says which it was.
