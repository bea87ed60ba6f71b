# Elements were paired by a guess (K7)

**Found by** the project's own journal. An independent model tester suspected the wrapper that inherits.

**How it showed.** A tool with `float`s dropped one point and raised another, which got the first one's digits. It mirrored a symmetric frame and listed
the marks from left to right again, and port and starboard changed places. An equal wrapper in a changed list gave its contents the unknown fields of the old ones.

**Cause.** `Pairing` matched points by their neighbours, by the most numbers in common and at last by position. A rebuilt list that equalled the stored one counted as untouched.

**Fix.** Those three guesses are deleted. An instance brings its own digits. A number in a rebuilt element gets the digits of the one that has left that field
of the list and reads alike, and is refused if different ones do (`Digits`). A rebuilt list is untouched only if it cannot matter which element is which.
Wrappers are paired only where instances and keys decide everything inside them.

**The choice.** The mirrored frame and a tool that merely rebuilds each mark give the library the same values and no instances. One of them must be
refused or the other stored wrongly, so both are refused.

**Wrong guess.** Drawing digits from any field of the same name gave a new point those of one that had only moved. `OlderToolPropertyTest` showed it.

**What the first fix missed.** A second tester copied a number to an earlier place in a list. The copy got the digits, and the untouched source was rounded. Now both get them.

**Tests.** In `UnseenPartsTest`: `digitsAreKeptWhereOnlyOneStoredNumberCanBeMeant`, `aNumberThatIsCopiedToAnEarlierPlaceKeepsItsDigitsInBoth`, `anyEditOfPointsThatLookAlikeKeepsTheirOwnDigitsOrIsRefused` and
`anEqualWrapperInAListThatChangesInheritsNothing`. `OlderToolTest.aRebuiltValueThatIsUnchangedKeepsItsUnknownFieldsIfThereIsNoChoice`.

**Cost.** Those writes are refused, also where the guess was right. The tool must pass on its instances, mark a `@Key`, or widen its type.
