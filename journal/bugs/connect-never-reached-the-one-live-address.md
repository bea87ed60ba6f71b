# `connect` never reached the one live address

**Found by** a model review of the journal.

**How it showed.** With a timeout of 2 s and eight silent addresses of nine, `connect` threw `UnavailableException` although a node was in reach.

**Cause.** The pause between parallel dials doubles, to spare busy nodes. So only about half of the addresses were tried in that time.

**Fix.** Once half of its timeout has passed in silence, a client dials every address that it was given. Those that it only learned still go one by one, since there can be a thousand.

**Cost.** In a long outage each client opens one connection to each given address, where it would have got there more slowly.

**Test.** `OutdatedAddressesTest.aShortTimeoutFindsTheOneNodeInReachAmongSilentOnes`.
