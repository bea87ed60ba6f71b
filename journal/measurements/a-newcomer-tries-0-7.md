# A newcomer tries 0.7

An independent model tester used the release archives of `03ec4ad93`, with only their manual, examples, Javadoc and help. It ran three nodes with TLS on one machine, and two ships of six to nine pipes. It met no wrong answer and lost no work.

## Worked at the first try

- Credentials, and a Java tool with a key index and a box index.
- Redoing and merging a save that met a colleague's change.
- The viewer's recipe. A colleague's new pipe appeared after 0.45 s, in one trial.
- A CSV edited by script as a spreadsheet would save it: reordered, with semicolons and decimal commas. A stale row, an added row and a wrong encoding were refused clearly.
- Reverting eight commits, which kept a colleague's later change.
- A baseline, backup, restore and promotion. Exports before and after had the same objects, and the baseline and rights survived.
- An area. The subcontractor could change its ship, and was denied the other by root, reference and query.
- All 225 links in each archive's Markdown pages.

## Did not

- `init --data` gave three nodes on one machine the same folder. The second refused to start, without naming a remedy.
- Python needs `Root(name, Ref[Ship])`. No example showed that, and the error did not say so.
- The editing page did not say how to undo an edit. Guessing `discard` worked.
- `put(ref, from, to)` read as if other fields never clash, but a colleague's later change to one fails the save. With the same field, the page's first recipe throws from `redo`.

## Unclear

- The CSV's first two headings look like damage.
- The areas page does not say how a copied ship keeps its root's name.
- A backup counted 442 objects and an export 29, without explanation.
- A command without `--rehearsal` waits 30 s before saying that it needs it.
- Three pages promise links to tests or the journal, which the archives lack.
- The glossary lacks sum, neighbour, watch, lease and "plain", among others. "Group" in `status` is not the glossary's group.

Not tried: Maven, systemd, a real spreadsheet, several machines, and failures.
