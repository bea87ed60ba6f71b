# A broken claim barred all alternatives

**Found by** two independent model testers. An admin broke a user's claim on one alternative. She could then open or start no other, until she released a claim that she had never taken herself.

**Cause.** Opening reads every head in an update, and a commit fails if it read an object of its name's broken claim. Closing kept the claim once another writer had the head.

**Fix.** Opening, dropping and an undo that brings an alternative back first release the name's broken claims on alternatives. Closing releases unless a later session of the same name is the writer.

**Cost.** Those calls list the name's claims, and ask about each that is named as an alternative's. A session whose broken claim was released in this way can write again until somebody else opens the alternative.

**Test.** `AlternativeClaimsTest.aBrokenClaimBarsNoOtherAlternative`.
