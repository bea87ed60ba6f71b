# Three wrong clocks outvoted four right ones

**Found by** reading the code, and then shown on seven real nodes.

**How it showed.** Three of the leader's neighbours were set an hour ahead, and so were its commits.

**Cause.** The time of day travelled in pulses, which go only to the four peers that a node compares its vitals with.

**Fix.** The roll call, which greets every node once a second, carries it too. Every clock has a vote.

**A wrong turn.** Sending pulses to all nodes was simpler, but cost each of thirty nodes 290 messages a second instead of 40. `SlowMachinesTest` forbids that.

**Test.** `ClocksTest.noMinorityOfNeighboursOutvotesTheOtherClocks`, with seven nodes and nine, fails without the fix.

**Cost.** Four numbers in each greeting of protocol 6. With more than five nodes, clocks that are mended may take a second longer to count.
