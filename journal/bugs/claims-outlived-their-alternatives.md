# Claims outlived their alternatives

**Found by** an independent model tester, whose runs under faults left up to 35 claims on merged alternatives, each for 30 days. By reading, the manual's loop over `ownClaims()` would also trip over an alternative's claim.

**Cause.** The release after a merge was tried once, and never if the program died first.

**Fix.** `close` tries again. Opening or dropping any alternative releases the name's claims on heads that are gone. `ownClaims()` leaves the library's claims out, and `claims()` still has them, for the operator.
A claim counts as the library's only if its one object is the id in its name, since an application may call its own "alternative 2".

**Cost.** The claim of a name that never uses an alternative again still lasts its 30 days.

**Test.** `AlternativeClaimsTest.aClaimThatOutlivedItsAlternativeEndsWhenItsHolderOpensAnother`.
