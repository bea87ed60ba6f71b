# A stranger at one address stopped a client from starting offline

**Found by** an independent model tester. Two smaller faults of the same code were a lead and K99.

**How it showed.** With its cluster away and a web server or another cluster's node at one of its addresses, `connect` threw `AccessDeniedException` although the cache file was full.
A running client's calls failed the same way, where they should have waited.

**Cause.** Every failed handshake was a denial, and one denial in a round of failures fails all calls. So was any TLS alert, even one about a damaged record.

**Fix.** What fails before the other side has shown itself to be our node is a stranger. A client that has known its database takes that for no answer, and starts offline even if it meets nothing else.
Only alerts about certificates or settings are denials. A runtime without elliptic curves is told of the module that it lacks, and no longer that its key is wrong.

**Tests.** `StrangersTest`, `DenialTest` and `PortabilityTest.aRuntimeWithoutEllipticCurvesNamesTheModuleThatItLacks`.

**Cost.** With a cache file and another cluster's credentials, the error comes from the first transaction, and `connect` only logs it.
