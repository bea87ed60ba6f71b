# Outdated addresses were asked in turn

Seed 3743 of the simulation at `8f6022e7` ended in "a client's call never ends". Every node had been replaced, and a restarted client was given 14 addresses, seven of them dead.
The database listed exactly half of them, which is no majority, so `Succession` took it only once every address had been tried. The client dialled one at a time, at 13 to 40 ms each.
Its timeout of about 300 ms ended after twelve, and each new `connect` began again. The code was the same in 0.4.0: other changes had only shifted the seeds.

| option | result |
|---|---|
| Count the addresses that the database lists as tried | Not built. It would miss a rival at a listed address, and the dead ones would still be dialled in turn |
| Ask all untried addresses at once, after the first database is objected to (`IdentityProbe`) | Chosen. The rule is unchanged, and the seed passes at that commit with only this change |

Left: the first node that answers is still looked for one address at a time, and so is the next after the probes.
