# A group's export had half an import

**Found by** an independent model tester.

**How it showed.** After `import --area ferry` was killed, the firm's export had 3 pipes and the group's 13,059, with no word. An unfinished `area copy` did the same.

**Cause.** Export learns of unfinished loads from their journals. Those lie outside all areas, and a journal that could not be read was taken for none.

**Fix.** A load into an area also posts a `LoadNotice` there, under a reserved root, which lists its pages. It is written, emptied and removed in the same commits as the journal. A group's export goes by it.

| option | why not |
|---|---|
| Put the journal in the area | A group could change it, and `discard-import` deletes what it lists |
| Refuse the group's export meanwhile | That needs a notice too, and a killed import would block it for days |
| Go by the log's mark on a load's steps | Nothing there says that the load has ended, and the history is finite |

**A wrong first try.** The commit that sets the roots deleted the notice. That commit can be undone, which would have brought the notice back.

**Cost.** One object and one root while the load runs. A load by 0.7.0's command posts none, and 0.7.0's `undo` does not know that a notice is the library's own. If 0.7.0's command discards a load that 0.8.0 began, the notice stays [until `discard-import` removes it](a-loads-notice-stayed-for-ever.md). It lists only empty pages, and exports are right.

**Tests.** `AreaPlacementTest.groupsExportLeavesOutAnUnfinishedImport` and `groupsExportHasACopyFromTheCommitThatNamesIt`.
