package dev.keelson.bench.load;

import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Ship;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What every kind of job checks its answers against, and what it notes while it runs. */
abstract class CheckedJob implements Job {
  final Ship ship;
  final Edits edits;
  final int run;
  final Ledger ledger;
  final Findings findings;
  final CheckedTransaction.Compute compute;
  final RandomGenerator random;

  final PlanLosses planLosses = new PlanLosses();
  int attempts;
  long computedNanos;
  boolean judgeEveryRun;
  @Nullable String flaw;

  CheckedJob(
      Edits edits,
      int run,
      Ledger ledger,
      Findings findings,
      CheckedTransaction.Compute compute,
      RandomGenerator random) {
    this.edits = edits;
    ship = edits.ship();
    this.run = run;
    this.ledger = ledger;
    this.findings = findings;
    this.compute = compute;
    this.random = random;
  }

  final RandomGenerator random() {
    return random;
  }

  @Override
  public final int attempts() {
    return attempts;
  }

  @Override
  public final PlanLosses planLosses() {
    return planLosses;
  }

  @Override
  public final long computedNanos() {
    return computedNanos;
  }

  final void reportFlaw() {
    if (flaw != null) {
      findings.violation(flaw);
      flaw = null;
    }
  }
}
