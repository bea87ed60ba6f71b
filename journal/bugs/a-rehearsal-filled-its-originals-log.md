# A rehearsal filled its original's log

**Found by** an independent model tester, in [the fix for unheard revocations](revocations-that-never-reached-a-log.md), before its release.

**How it showed.** While a rehearsal under another authority ran, production logged a TLS warning every 2 s.

**Cause.** `RevocationWatch` asked in every round, though no handshake could succeed.

**Fix.** After a certificate that it does not trust, it doubles the pause for that address, up to 256 rounds. An answer or a refused connection ends the backoff. It does not give up, since the original may return to an address that a stranger had.

**Cost.** Production still logs one warning in 8.5 minutes for each of the rehearsal's nodes. An original that returns after such a stranger is heard later, by no more than the stranger's stay or those 8.5 minutes.

**Test.** `RevocationWatchTest.aRehearsalUnderAnotherAuthorityLeavesItsOriginalInPeace`.
