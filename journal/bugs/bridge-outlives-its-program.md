# A bridge outlived a Python program that had forked

**Found by** an independent model tester, as an untried lead.

**How it showed.** The bridge ran on after its program had died, for as long as a forked child lived.

**Cause.** The child had inherited the bridge's input, which therefore did not end.

**Fix.** A forked child lets go of that input at once. An `Index` can now also be pickled, to be passed to such a child.

**Cost.** None.

**Test.** `test_a_bridge_ends_with_its_program_though_a_forked_process_lives_on` and `test_an_index_can_be_pickled`.
