# The schedule of the tests

This holds.

**The problem.** `.ci/run` took 21 to 28 minutes on 32 cores, and must take under 20. Maven starts a module only when those that it uses have passed their tests.
So the run was one chain: `server`, `testkit`, `objects`, `bridge`, `cli`, `torture` and `bench`. In the last such run `cli` began after nine minutes, and `SimulationTest` waited three more for a free JVM.

## The rule

`./keelson test` builds and checks everything first, which takes three minutes. Then each module's tests run in a Maven of their own, five at a time on 32 cores, the longest first.
The simulation's 4,000 random seeds count as a module, and have 16 threads. The simulation has a lower priority, since only the tests of real processes mind waiting for a core.

No test was dropped or changed. `SimulationTest`'s two tests of replay moved to `ReplayTest`. Tests are now chosen by their module's package, so `.ci/run` fails if any class of tests leaves no report.

## Figures

Each row is one run on a machine that other work shared, so they compare only roughly. No run had the machine to itself.

| schedule | time | |
|---|---|---|
| Maven's order, three modules at a time | 25:31, 28:12, 21:13 and 21:16 | Maven's time alone. The first and third had failures |
| Build first, then four modules at a time | 26:41 | The load was 100 to 216, and the run got about eleven cores. The random seeds began behind 23 other classes, and took 18 minutes on eight threads. Three cases of one script failed |
| **That, with the random seeds first and on 16 threads** | **16:39** | At `c82b2764`, at a load of about 100 when it was looked at. All passed. The seeds took 13 minutes, `cli` 11 and the scripts 9 |

The whole run takes some 17,000 s of CPU, or nine minutes of 32 cores. The random seeds are a third of that. With the build before it, twelve minutes is about the least that a schedule could reach.

## Not done

| | why |
|---|---|
| Installing the jars, so that a module can be tested alone | Checkouts would overwrite each other's in `~/.m2`. The goal `jar:jar` finds a jar up to date and names it to Maven, which is enough |
| Surefire's order by earlier times | A fresh checkout has none. Backwards by the alphabet, the long classes of `cli` and `objects` come early. We counted on that for `SimulationTest` too, wrongly |
| Running Error Prone beside the tests | It would need a second tree, and could save about two minutes |
