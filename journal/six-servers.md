# The peak on six servers, after the redesign

**The question.** Does the new commit path carry `peak-b` at 40,000 a second on six servers of 8 cores within the limits, and if not, what fills first?
One machine of 32 cores cannot say: 3,000 workstations at that rate fill it alone, and the collapse of 0.4.0 came from the nodes' networks.
The smallest cluster that can is those six servers and twelve machines for the workstations, as in the measurements of 0.4.0.
