# A large followed query was never answered

**Found by** an independent model tester.

**How it showed.** With 128 MB of members and a heap of 512 MB, `changes` hung. The next one was empty.

**Cause.** The bridge printed the whole batch as one line, and ran out of memory outside the code that answers errors.

**Fix.** An answer stops after 8 MiB and says `more`. Python joins the parts, so a batch is still told whole. A failure to send is answered as an error, and ends the watch. The tester's program now gets all of 192 MB.

**Cost.** A program that speaks to the bridge itself gets a large batch in several answers.

**Test.** `test_watches.py`: `test_a_large_batch_crosses_the_pipe_in_parts_and_is_told_whole`. No test makes the sending fail.
