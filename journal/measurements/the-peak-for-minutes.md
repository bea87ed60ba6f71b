# The peak for minutes, on six servers

**The questions.** One machine of 32 cores [offers a fifth of the peak](where-the-round-trips-go.md), and its network is free. So only separate machines can answer these:

1. Where does a change of the deck plan spend its 38 to 46 ms, and why do reservations expire?
2. Which rule moves 70 to 90 workstations a second, and do they settle within minutes?
3. What starts a backlog in `peak-b` at 40,000 a second, what sustains it, and who refuses?
4. How long does a pause of 200 ms in one process last?
5. What does each change against those gain by itself, and what do all gain over 0.7.0?

The smallest cluster that offers the whole load is six servers and 18 machines for the workstations, each of 8 cores.
