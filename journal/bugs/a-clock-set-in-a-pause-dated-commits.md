# A clock that was set during a pause dated commits

**Found by** reading the code, and then shown in the simulation.

**How it showed.** All nodes were paused for 10 s, and the leader's clock was set back 5 s meanwhile. Beside one peer, its commits were dated 5 s early.
Set ahead by 1.2 s, it dated a commit that much late. Set back an hour, it took its peers' right time for a step forward, and refused the present for 30 s.

**Cause.** A node cannot tell a pause in which its clock is set from a leap of its monotonic clock. It guessed, and dated commits by the guess. A tie then kept the guess.

**Fix.** It no longer guesses. When its two clocks differ by over half a second on the time that has passed, the sequencer holds what comes in.
That ends when a peer's new time agrees with the monotonic clock, which then counts, or when all peers have been heard anew, or after 2 s. A machine that is suspended falls under the same rule.

**Test.** `ClocksTest.aClockThatIsSetWhileItsNodeIsPausedMisdatesNothing` fails without the fix.

**Cost.** When the leader's clock is set, commits wait for the next pulse, about a tenth of a second. If most clocks are set at once, or the monotonic clock leaps, they wait for every node: up to a second with more than five nodes, and 2 s if one is dead.
A leader that hears no clock in those 2 s still guesses, since clocks must not stop commits.
