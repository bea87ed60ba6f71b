# 1.5 TB, with a roster of gateways

**The question.** [The last trial of 1.5 TB](../trials-of-size.md) had reads of 40 ms or more, a starved plan, and a new leader every few minutes. Does the [roster](../decisions/a-roster-of-gateways.md) cure that on real machines, also when a server is destroyed? And is the whole ship there?
A machine has 24 GB of disk, so three replicas need about 240 servers. Only 19 of them need 8 cores, and the others have 2. The workstations need 18 machines of 8.
That is 734 cores, for about 40 minutes: 490 core-hours.
