# A record was rebuilt while its holder was deleted unread

**Found by** an independent model tester, as two holes in the fix of K8. Release 0.3.0 has both.

**How it showed.** An older tool took a valve from a session's display, deleted its spool and built the valve anew in another. The save committed without the valve's certificate.
So did a flange that was cut, and rebuilt around its own bolts.

**Cause.** `MoveGuard` looked into a deleted object only if that very transaction had read it. And it compared a new record as stored, with the unknown fields of the instances inside it, against what the tool had seen of the old one.

**Fix.** It also looks if the program has ever met unknown fields in that type. It compares what the tool sees of both.

**Tests.** `RebuiltRecordsTest`: `aRecordThatWasShownEarlierIsNotRebuiltWhileItsHolderIsDeletedUnread` and `aRecordThatWasCutIsNotRebuiltAroundItsOwnParts`.

**Cost.** An older tool fetches the large objects that it deletes. A current one still does not.
