# The audit of 0.5.0

An independent model tester held the code against [the promises](promises.md), with [the audit rig](../rigs/audit/README.md).
