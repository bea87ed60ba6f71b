# Real traffic on six servers

**The questions.** Do `drift`, `crowd` and `swarm` hold the limits at 40,000 a second, and do graces beat no graces where delays are uneven?
3,000 workstations at that rate fill a machine of 32 cores alone. The smallest cluster that can answer is six servers and twelve machines for the workstations, all of 8 cores.
