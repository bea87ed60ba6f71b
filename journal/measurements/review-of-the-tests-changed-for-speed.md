# Review of the tests that changed beside the work on speed

An independent model reviewer read the changes to existing tests, checkers and rigs from 0860b7653 to c18cac864. Nothing was run, and seeds 3874 and 20434 were not replayed.

**No checker gained an excuse. Two tests are weaker, and the link's model reaches less.**

| what | verdict | why |
|---|---|---|
| Oracle, audit, `SessionPropertyTest`, `TablePropertyTest` | As strict, under the new rule | A refusal for work in force is accepted, and an undo over it is a fault. Values are still checked. Undoing an addition twice still fails the session model |
| `MergeModelTest` | Stricter | A question about a field that the session never changed always fails |
| Narrowed link | Justified, but see 3 | Widening did not end the fault. No limit, seed or check changed. Order is kept |
| `RolledBackSiteTest` | As strict | It withholds the new message that compares logs. The added second only drains those already sent |
| `ChoiceOfGatewayTest` | **Weaker** in time: see 1 | Stricter on how many leave, and on settling |
| `WorkInAreasTest` | **Weaker** in one case: see 2 | Otherwise stricter |
| `LongOutageTest`, `PiledWorkstationsTest`, `FitSuccessorTest` | Stricter | Former expected failures keep their faults, times and limits. Cases were added |
| Other former expected failures, in Java and Python | As strict or stricter | Each still demands its outcome. `CutOffStatusTest` gains an expected failure, for a node that reaches no peer |
| The rest | As strict | Added cases, signatures, a report's wording, and layouts of new formats |

## What to mend

1. **`ChoiceOfGatewayTest`.** Replacing the test was right, since the leader no longer stands in. But the old one demanded that five writers had moved within 10 s. The new one passes if nobody moves for over 30 s, and the file's other deadlines for leaving cover only readers. Mend: split the 35 s into 10 and 25, and demand between them that the slow node has lost at least five sessions.
2. **`copiedShipUsesTheCopyOfItsCatalogue`.** The old ship referred to the catalogue's root object itself, the catalogue had no grant, and the copy succeeded with `--leave-references`. The new test has none of these, so a fault there would pass. Mend: restore the old body as a second test.
3. **The link.** A narrowing lasts at most 20 s, so random runs no longer hold a large message between sites for minutes. `Network.widen` has no test of its own. Mend: one scripted test that sends 500 KB at 3 KB a second, widens after two minutes, and demands that the mirrors catch up.

The first two have been mended as proposed. The third has not.
