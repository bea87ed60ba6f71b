# The peak on quiet servers

**The questions.** Every earlier trial had overloaded machines for the workstations, or servers whose hosts took a third of their CPU. Without either, what do six and twelve servers carry, and within which waits?
What happens at twice their capacity, and when the leader dies? One machine cannot offer these loads. The twelve servers of [the sites' trial](sites-on-separate-machines.md) lost no CPU to their hosts, so we kept them.
