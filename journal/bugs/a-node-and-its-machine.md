# A blocked log, and errors in another language

**The log.** A node wrote to standard error from its own threads, so a full pipe froze it at the next message, which comes just when a leader fails.
It now logs through Logback's `AsyncAppender`, which drops messages while its queue is full. Logback is configured in code, to parse no XML at each start.
A queue can drop the one message that matters, so the reason for a halt is printed directly, after the queue has had two seconds. If that blocks too,
the reason goes to a file, and the process ends so that it can be restarted.

**Errors.** The JDK drops `errno` and keeps only `strerror`'s text. An exceeded quota was known by its English words, and halted a German node.

| option | verdict |
|---|---|
| Wait out every failed write | A failing disk would be retried, where it must halt the node |
| Make a native write after the failure, and read its `errno` | Space may have been freed in between, and the node would halt |
| Make every write natively | Rewrites the store's I/O for one bit |
| Ask `strerror` what it calls each number, and compare whole reasons (`SystemError`) | Chosen. It inverts the JDK's own mapping, and knows no wording |

It also ended the English pattern for folders that cannot be synced, and a match on words in a file's name.
