# An update waited past its timeout

**Found by** the simulation. [Late calls](../measurements/audit-of-0.5.0.md#calls-past-their-timeout) had been put down to threads that got no core. Simulated threads never wait for one, so `LateCallsTest` shows the library's share alone.

**How it showed.** Of 3,000 calls on starved nodes, the slowest update ended up to 0.36 s after its timeout and its second to resolve, on two seeds of three.

**Cause.** An update that read what another of the same client is committing waits for that, for up to four usual commits. The wait ignored the deadline.

**Fix.** It ends at the deadline, at no cost. Ten seeds pass. A thread that gets no core is still late.
