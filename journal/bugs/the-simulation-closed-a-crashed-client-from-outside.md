# The simulation closed a crashed client from outside its threads

Seeds 510 and 2235 failed in the simulation's own code. It closes a crashed program's client from the world's thread, only to free the cache file.
Since [edits go on offline](a-recent-edit-is-refused-in-an-outage.md), a call asks which thread it is on if an edit is waiting, and the simulated platform refused to say. It now answers for a program that is gone. No check changed.
