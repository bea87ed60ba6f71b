# Changes of the nodes hung, or were made twice

**Found by** an independent model tester. The last three rows were leads from reading the code.

| what | cause | fix |
|---|---|---|
| `drain-node` and `replace-node` hung or failed if `--cluster` named only the leaving node | Each step began again from the given addresses | The command follows the members. A second run, for which that node is gone, takes the folder's addresses |
| Run again on the local cluster, `replace-node` and `add-node` made another node | With no address given, nothing named the first run's node | Its folder has a mark until the command ends |
| Run again there, `drain-node` failed | Only a certificate showed that something was left to do | So does the node's folder |
| Run again after a revoked node had left, both failed | The folder's note of the revocation was taken to mean that the command had ended | A node that has left is always finished with again |
| `replace-node` at a revoked node's own address waited for ever | It kept the number, and so the revoked certificate | It is refused, since two members cannot share an address |
| `replace-node` to a member's address changed that member's zone | The default zone was filled in too early | Only a new member gets it |

**Test.** `MembershipTest`. It cost nothing.
