# A closed working directory stopped a restore, and named no remedy

**The message is fixed, and the refusal stays.** Found by an independent model tester, on real processes.

**How it showed.** Run by a user who may not search the working directory, as after `sudo -u`, `restore` and `credentials revoke` said only "keelson-cluster: permission denied". The operator had named no such file. 0.7.0 went on without a cluster folder.

**Cause.** The look for the default folder throws, since an error is no answer.

**The fix.** The error says what was looked for, and to change the directory or give `--folder`. Going on would be wrong: the folder may be there, and list revoked names that a restore must keep out.

**What it costs.** A script that ran in such a directory needs one of the two.

**Test.** `FolderOptionTest`.
