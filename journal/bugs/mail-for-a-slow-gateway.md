# Large values piled up for a slow gateway

**Found by** reading every queue of the node for a bound by count, and shown in the simulation.

**Cause.** The core sends each gateway the feed with its values, and waits only once 16,384 messages are undelivered. One message can hold 64 MiB.

**Fix.** A message takes a further place for each 2 KiB that it keeps alive, so the feed waits at 32 MiB.

**Test.** `SlowGatewayTest`.

**Cost.** After a commit of over 32 MiB the feed waits until every gateway has taken it.
