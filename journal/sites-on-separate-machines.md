# Sites on separate machines

**The question.** With real delay, does the head office keep its pace at 80,000 transactions a second of `drift`, from 6,000 workstations of which half are 80 or 240 ms away?
And can one site node and one connection feed 300 of them? One machine holds a tenth of those workstations. The smallest cluster is twelve servers and twenty machines for them, all of 8 cores.
