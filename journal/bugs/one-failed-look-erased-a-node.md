# One failed look at a file erased a node

**Fixed.** Found by an independent model tester, on real processes. An independent model reviewer found the first and the fourth as well.

**How it showed.** One system call gave EIO, once, and no byte on the disk was harmed.

| the call | what the node did |
|---|---|
| The second `access` of its marker | Deleted its log and its store |
| `access` of `history` | Released all history and baselines |
| `statvfs` | Took the disk for crammed, and dropped all history |
| `access` of `retired` | Committed beside the database that had replaced it |
| `stat` of `store` | Took sound files for damaged, and exited with 78 |

**Cause.** `Files.exists`, `Files.isDirectory` and `File.getUsableSpace` answer "no" or 0 after any error.

**The fix** and its cost: [an error is no answer](../decisions/an-error-is-no-answer.md). All shipped modules use `FileFacts`.

The same mistake was in these, found by reading:

- `Space.sizeOf` took every file that it could not look at for deleted.
- `VoterNoteFile` took an unreadable or damaged note for none, so a rolled-back folder could vote. The node now waits for the error to pass, and otherwise does not start. Writing that note, and the note `quarantined`, is repeated.
- A client took an unreadable `revoked-nodes.heard` for empty. That connection now fails, and is tried again.

**Wrong guesses.** Repeating every failed write of the note broke the test of a volume that hangs, whose pipe answers a sync with EINVAL. That is a refusal, and is not repeated.
`Files.createDirectories` turns a failed `stat` into "already exists". That only fails a start.

**Tests.** `FailedCallsTest` fails each call of a start in turn, on a sound, a retired and a quarantined folder. `FileFactsTest`, and `ArchitectureTest.noFailureOfAFileSystemIsTakenForAnAnswer`. No test in the repository fails `statvfs`, which only the tester's preloaded library can.
