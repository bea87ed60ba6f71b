# A session's file needed a folder that can be synced

**Found by** a model review of the code, and shown with a preloaded library that makes a folder's `fsync` give EINVAL, as some shared folders do. A new file did not open.
After a compaction an edit threw "This call did nothing", and was in the file all the same.

**Cause.** Four places synced folders, and only the node's allowed EINVAL. `WorkFile.rewrite` also used one message for failures before and after its rename.

**Fix.** `Folders.sync` serves session files, the list of revoked nodes and the site node's cache. The client must run on Java 21, so it cannot ask `strerror` as the node does.
It gets EINVAL's text in the process's language by syncing `/dev/null`, and knows ENOTSUP only in English.

After any other failure past the rename, or a failed append that cannot be cut off, the error says that the file may have the change. The next change or `close` writes the file again.

**Cost.** In such a folder a power cut can bring back the file from before a compaction.

**Test.** `FoldersTest`. No test makes a sync fail with EIO.
