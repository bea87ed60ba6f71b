# A fetch's credit was given to every shard that it named

**Found by** a model reading the gateway for other bounds like that of [K65](differences-for-idle-holders.md), and shown in the simulation.

**How it showed.** One fetch of ten objects of 3 MiB on ten shards brought all 30 MiB to the gateway, which sent 9 and withheld the rest. A fetch may name 256 shards, and so 4 GiB.

**Cause.** Each shard was asked with the whole credit of the fetch.

**Fix.** The shards share it. If one needs more than its share, each is asked again for exactly what it needs until the answer is full, and the rest are asked to withhold their values.

**Test.** `ScatteredFetchTest`.

**Cost.** A fetch whose bytes are very unevenly spread over its shards takes a second round between nodes.
