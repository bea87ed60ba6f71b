# Each cut made a session's later edits slower

**Found by** an independent model tester, in the fix of K8.

**How it showed.** 1,500 edits that each deleted an object with an unknown field took a minute. Release 0.3.0 took 2 s.

**Cause.** Before each edit the session searched all edits for each cut, and built the table of losses anew.

**Fix.** The table is kept, and only the cuts of the last edit are checked, unless edits were saved, discarded or redone.
That now happens inside the bodies, under the session's lock. Before, one thread could drop the cuts of an edit that another was just making.

**Tests.** `RebuiltRecordsTest.anEditDoesNoWorkForEachEarlierCut` and `aCutThatIsRedoneGuardsTheEditsRedoneAfterIt`.

**Cost.** Each typed edit still passes once over the list of edits.
