# Hops between loaded nodes

**The question.** On six separate servers at 40,000 transactions a second, `drift` fell 7 s behind although no server was out of cores, and a round trip between two nodes' agents took 2.8 bare ones.
Where does that time go: threads, pacing, rounds of the read index, or packets? [One machine of 32 cores](where-the-round-trips-go.md) offers only 7,800 a second, and there a hop took 1.2 to 1.3.
The smallest cluster that can tell is those six servers of 8 cores, and sixteen such machines for 3,000 workstations.
