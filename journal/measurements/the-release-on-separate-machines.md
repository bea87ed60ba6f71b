# 0.7.0 on separate machines

**The questions.** One machine of 32 cores [offers a fifth of the peak](where-the-round-trips-go.md), and its network is free. So only separate machines can answer these:

1. Is `drift` worse than with 0.6.0 when six servers are nearly full, and are the [priced guesses](../decisions/the-price-of-a-guess.md) or the leader's moves the cause? That needs six servers and twenty machines for the workstations, of 8 cores each.
2. What does the release do at 40,000 a second from 3,000 workstations, alternately with 0.6.0? `swarm`, `crowd` and `tool` need twelve servers.
3. How many updates a second do six and twelve servers carry with no backlog, and how many servers does `drift` need for that?
4. Where does the time go when the leader is killed at the peak?
