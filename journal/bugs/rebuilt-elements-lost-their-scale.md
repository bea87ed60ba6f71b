# Rebuilt elements lost a decimal's scale

**Found by** an independent model tester. The fix of K7 caused it, and no release had it.

**How it showed.** A tool with `double` moved points along x. Their y, stored as the decimals 12.50 and 100, became 12.5 and 100.0.

**Cause.** `Digits` restored only numbers whose value the tool reads inexactly, and compared decimals without their scale.

**Fix.** A decimal's scale counts as digits. A whole number that is carried over stays whole, unless the list had it in both forms.

**Tests.** `RebuiltRecordsTest`: `aNumberThatIsCarriedOverKeepsItsScaleAndKind` and `decimalsThatDifferOnlyInScaleAreNotPairedByAGuess`.

**Cost.** A tool with `double` is refused if it rebuilds, at once and without keys, elements that hold 12.5 and 12.50.
