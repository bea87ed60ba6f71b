# `close` and `connect` outlasted their timeout on a slow disk

**Found by** a model review of the code, after the fix for [a hung disk](a-hung-cache-disk-froze-its-client.md).

**How it showed.** With a timeout of 3 s and a disk that took 2.5 s for each job, `close` took over 5 s.

**Cause.** Each step had a timeout of its own, and the disk's began anew with every record. So a disk that was slow and did not hang had no bound at all.

**Fix.** `connect` and `close` make one deadline for their waits on the disk and on the check of the file, and a read's load of pages has the timeout. The count of progress is deleted.
`close` keeps up to 5 s for its last save, which gets a second even if the time is over. A timeout under 3 s still counts as 3 s for the disk, since programs with a timeout of 200 ms worked in 0.5.0.

**Cost.** A healthy disk that needs longer than the timeout now makes these calls throw, where they used to wait. The likeliest case is the pass over a file of gigabytes after a crash.
A file that opens too late is therefore saved and closed in the background, so that the next `connect` finds it whole. Until then it counts as in use.

**Not changed.** `close` first closes open editing sessions, whose files and claims have their own waits.

**Tests.** `HungDiskTest`. It delays each job as a whole, so it does not show a disk that is slow record by record.

## The deadline barred a small file on a slow disk

**Found by** an independent model tester. With reads of 4 ms, a cleanly closed file of 6,000 pages and 1.5 MB made every `connect` throw after 30 s. It used to connect after 60 s. With 40 MB more in the file, it connected in 2 s.

**Cause.** A file of up to 32 MiB was loaded whole inside `connect`, which now had a deadline.

**Fix.** That load stops at half of the timeout. The rest is loaded in the background, and the file is treated as a large one from then on. The same `connect` takes 16 s.

**Test.** `HungDiskTest.aSmallFileIsLeftToTheBackgroundAfterHalfOfTheTimeout`. It spends the time before the first page. The tester's program, on real processes, spends it page by page.
