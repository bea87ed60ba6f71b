# Was the load itself the bottleneck?

**The question.** In [the last trial](real-traffic-on-six-servers.md), `drift`'s workstations used 70 of their 96 cores, beside the network's tunnels, and we had not looked.
Does the plan still starve with twice the machines for them? And does `peak-b` carry less than 0.4.0 on the same servers?
One machine cannot offer that load. The smallest cluster is six servers and 24 machines for the workstations, all of 8 cores.
