# A slow disk hid behind an overload

To keep full disks from convicting one another, a node was allowed an fsync of 2 s, in place of 1, while its peers held writes back. One slow disk makes them do that too, so `BulkBesideFaultsTest` no longer saw it named.
The longer allowance now needs the peers' own fsyncs to be slow. That test and `FullLinksAndDisksTest` both pass. The count over 200 seeds of the latter was not repeated.
