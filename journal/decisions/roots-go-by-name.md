# A session's roots go by name

**The problem.** Roots hash into 64 buckets, and an edit recorded a bucket as it would any object. Five bugs came of working out afterwards which names the session had changed:
[1](../bugs/keep-mine-undid-colleagues-roots.md), [2](../bugs/keep-mine-brought-back-a-removed-root.md), [3](../bugs/keep-mine-reverted-a-root-it-never-set.md), [4](../bugs/unseen-root-was-overwritten.md) and [5](../bugs/restored-merge-deleted-roots.md).

| option | verdict |
|---|---|
| Mend the three-way merge of buckets | It needs a base, which the history and a restore lose. Showing one root would still count as showing its neighbours |
| Names of their own in each edit, display and clash | A second copy of what index keys have |
| The roots as one more index, whose leaves are the buckets (`RootIndex`) | Chosen. `Resolver.mergeRoots` is gone |

**Edits that 0.5.0 stored** hold whole buckets. `WholeBuckets` turns each into the names in which it differs from the bucket that it replaced, which is the stored base, the earlier edit's bucket, or comes from the history.
A stored resolution counts only for names that earlier edits had changed, so a wrong merge that is not saved yet is mended. Such an edit still clashes with any change to its bucket, since it did not note which names it read, and `keepMine` then writes nothing.
If no base is stored and the history is out of reach, the bucket stays whole. It is saved only over the version that it replaced, and otherwise the resolution is refused. A wrong merge that 0.5.0 made of such a bucket is then not mended.

A program with the released 0.5.0 client wrote five files and one alternative: plain, displayed first, already resolved, and in an empty bucket. This build opened, showed and saved each with the colleague's roots intact. `WholeBucketsTest` keeps the files.

**Cost.** Steps have format 2, and each names its own, so that they can follow those of format 1. 0.5.0 still lists alternatives, but refuses to open one, or a file, that this release has written to ("2 is out of range"). It leaves their edits unchanged, but [keeps the claim](../bugs/an-undo-changed-an-alternatives-format.md) on such an alternative.
A display copies a bucket's names once for each run.
