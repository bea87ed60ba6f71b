# Two ways in which claims made a distant client wait

Both were known by report only. Scripted tests in `ClaimsTest` showed them, with round trips of 200 ms.

## Broken claims timed out commits without writes

Such a commit never reaches the sequencer, so its client checked its broken claims itself, and fetched each one's objects in turn. With 400 of them that took over 80 s.

Now it asks whether it has any. If so, it sends its read set, 20,000 pages at a time, and the sequencer names a claim that overlaps. That is two calls, whatever the number of claims.
Fetching the union of their objects would also take two, but up to 100,000 pages for the smallest commit.

## Quick renewals starved a change

A change is turned away if another on the same claim was decided since its ticket was issued. A near client that renewed every 20 ms always got in between. Claims whose names share a hash did the same to each other.

Now the client that is turned away has the next turn on that claim, for up to 5 s, and other clients back off. The ticket rule itself is unchanged, so a late copy still undoes nothing.

Not counting renewals as changes was the first idea. But a renewal is how a new process takes over its predecessor's claim, and must fence that one's late release.

**Cost.** A late copy from a dead process takes a turn that nobody uses, which delays the next change to that claim by up to 5 s. Changes to the cluster take no turns, since nothing repeats them quickly.
