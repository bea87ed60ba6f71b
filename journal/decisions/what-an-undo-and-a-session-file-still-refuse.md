# What an undo and a session's file still refuse

A model review listed these limits as bugs. Each was thought through, and nothing was built.

| limit | why it stays | test |
|---|---|---|
| A commit that deleted over 64 MiB cannot be undone | An undo is one transaction. In several, it could be seen or stop half done | `UndoOfLargeDeletion` |
| A sum refuses an undo after 1,000 later ones | More notes only move the limit, and every addition to an unspread sum rewrites them. A search of the sum's history would be exact | `SumUndoTest` |
| A session's file cannot be saved after a restore | It would need digests of its reads, as an alternative has, and a way to tell a restored database from an unrelated one. A backup has no seals, so an edit that a copy had saved could be saved twice | `AlternativesTransferTest` |

Two more are what the caller asks for. Undoing a creation deletes the object, and leaves later references dangling as any deletion does, unless `restrict()` declares them. No index of other references exists.
And an undo takes back one addition to a sum, since nothing tells it that a later one was meant as a correction.
An undo also takes a member out of a set although a colleague has added it again while it was there, since that wrote nothing.

A session's file has since been [carried across a restore](../bugs/a-session-file-died-in-a-restore.md).
