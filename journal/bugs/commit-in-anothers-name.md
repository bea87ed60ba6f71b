# A commit in another's name was staged

**Found by** reading the history: when gateways lost their copy of the clients' table, the check of a commit's owner went with it. The sequencer still refused such a
commit, but only after the replicas had written it. And `Admin.allocate`, which is documented for admins, sent the request that every writer uses.

**Fix.** A session remembers the incarnation that was registered through it. For any other, the gateway asks its node's core once, before it stages. An incarnation that the node
does not know is left to the sequencer, because the node may only be behind. `Admin.allocate` has a request of its own. Writers still get pages for their own objects.

Giving each gateway the table again would have cost its memory several times over. An id that contains a check of the name would have had fewer random bits.

**Test.** `AccessGuardsTest.commitInAnotherClientsNameIsNotStaged` and `onlyAnAdminTakesPagesForARestore`. **Cost.** One exchange inside the node after a fail-over.
