# The two trials of size

**The questions.** Does a cluster that holds all of Keelworks' 3.5 billion objects load, carry the peak and survive a lost server? And does one that holds a real 1.5 TB?
One machine has 70 GB of disk, and each separate one about 24. So the first needs 24 of them with objects of 8 bytes, and the second about 240.
