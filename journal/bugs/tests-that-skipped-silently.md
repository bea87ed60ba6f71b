# Tests could be skipped silently

Found by a model review of the code. Maven only counts skipped tests, and counts those that failed as expected among them.
`.ci/run` now ends with `.ci/skipped-tests`, which reads the run's reports and names each skipped test with its reason. So a new condition needs no entry in any list.

| tests | need | in `.ci/run` |
|---|---|---|
| `Java21Test`, `VirtualThreadsTest` | Java 21 | Installed |
| `WebTest`, `ObjectPagesTest` | Chromium | Installed |
| `PreviousReleaseTest` | A build of 0.5.0 | Built from the history. Without that, the last line is a warning |
| The server's `FullDiskTest`, `CommandStreamsTest` | `/dev/full`, and for one case the C library's German messages | Named if skipped |
| `SupervisedNodeTest` | `setpriv`, when run as root | Named if skipped |
| `PortabilityTest` | A folder that cannot be synced | Named if skipped |
| Those with `@EnabledOnOs` | Linux, or macOS | Run |
| `rigs/peers`, with `ValkeyTest` | A profile, and other stores | Named as not built. They guard no promise |
