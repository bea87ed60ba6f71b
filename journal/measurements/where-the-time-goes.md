# Where the time goes

**The questions.** At 3,000 workstations and 40,000 transactions a second, how far is the main job from the limit of its hardware, and where does the rest go?
Is the build after 0.6.0 [really worse](the-speed-changes-on-separate-servers.md) on separate servers, and are the leader's moves the cause?
One machine of 32 cores [offers a fifth of that load](where-the-round-trips-go.md). The smallest cluster that offers all of it is six servers and twenty machines for the workstations, each of 8 cores.
