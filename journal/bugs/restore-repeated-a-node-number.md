# A restore repeated a node's number, and hid from its admin

**Found by** an independent model tester.

With a copy of the folder from before an `add-node`, the restored cluster got a second `node-2` under the same authority. `restore` was to notice that, but a backup
named only the revoked nodes. It now lists the members too, which makes it format 3. A node that was added after both the copy and the backup is known to neither.

The first fix refused any target whose numbers began at or below a member's. An independent model tester saw that this shut out a standby which was made before the live cluster grew, and
clusters under another authority. Now only a shared number is refused, the backup names its authority, and the new folder notes the numbers that are taken.

The manual says that an unfinished restore serves an admin's commands with `--rehearsal`. But most commands opened a workstation's session, which is shut out. With that option they now open an operator's.

**Tests.** `RestoreTest.aTargetThatRepeatsAMembersNumberIsRefused` and `anAdminCanLookAtAClusterThatWaitsForItsRestore`. **Cost.** 0.3.0 cannot read a new backup.
