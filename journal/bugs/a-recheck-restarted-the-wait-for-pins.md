# Asking again for history restarted the wait for pins (K17)

**Found by** the torture run, whose cluster was not whole 60 s after `small-disks`: see [audit.md](../measurements/audit.md).

**Cause.** A node asks every 30 s for history that it could not keep. Each offer counted as catching up, after which even short reads hold up `status`. K64 may have had a part in that run too.

**Fix.** `be2c737`, which judges by how the last attempt ended. It had no test.

**Test.** `HistoryRecheckTest`, which fails with the condition from before that commit. It uses history for which there is no room. **Cost.** None.
