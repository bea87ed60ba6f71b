# A merge dropped a modify that equalled an undisplayed change

**Found by** an independent model tester, before its release. Ann was shown a stock of 10, and Bob took one. Her `modify` set 9, from her display. `merge` asked nothing and saved 9.
In another run she set "hold" just after Bob had, unseen. He then released it, and her merge dropped the hold without a question.

**Cause.** [Our fix of a needless question](a-merge-asked-about-a-field-that-a-modify-left.md) counted a field as changed only if it differed from the value that the function was given. We had listed this as a cost, and it is a lost update that the manual rules out.

**No rule serves both.** Take `modify(p -> new Pipe("riser", p.bore))` and `modify(p -> new Pipe("riser", 200))`, each given a bore of 200 where 65 was shown. The library sees the same calls and the same bytes. The first has left the bore alone, and the second has set it.
Calling the function again on the displayed value would tell them apart, but a function may create objects and have other effects.

**Fix.** It asks, as 0.7.0 did. So that part of the earlier fix is undone, and the needless question is a known issue again. Over the displayed version, and for `put(ref, from, to)`, the changed fields are certain and the earlier fix stays.

**Tests.** `UnseenModifyTest.aModifyThatSetsTheUnseenValueIsAskedAbout`. The one before it is expected to fail, and `MergeModelTest` has 0.7.0's rule again.
