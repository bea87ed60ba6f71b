package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.backup.PromotionNotes;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import java.util.Collection;
import java.util.List;

/**
 * Shows in a rehearsal's ledger that one run of {@code promote} is at work on it. A run places its
 * mark before it searches, stops at any related rehearsal's mark, and promotes only if its own is
 * still there. So of two runs that reach each other's rehearsals, at least one sees the other.
 */
final class PromotionMark implements AutoCloseable {
  /** A source has room for this many addresses, and as many databases. */
  private static final int MAX_UNREACHED = 50;

  private final AdminClient rehearsal;
  private final long run = ClusterFolder.newIdentity();

  /** The rehearsal's source, as this run has left it. */
  private String source;

  private boolean promoted;

  /** Places it, in place of that of any earlier run. */
  PromotionMark(AdminClient rehearsal) {
    this.rehearsal = rehearsal;
    source = rehearsal.describe().source();
    write(notes().withRun(run));
  }

  /** The random number that names this run. It is never 0. */
  long run() {
    return run;
  }

  /** Whether a later run is known to be at work, or may have retired nodes. */
  boolean isOvertaken() {
    try {
      PromotionNotes now = Original.promotionNotesIn(rehearsal.describe().source());
      return now.run() == 0 ? !now.replaced().isEmpty() : now.run() != run;
    } catch (KeelsonException e) {
      return false;
    }
  }

  /** Whether this run or an earlier one may have begun to retire nodes. */
  boolean mayHaveRetired() {
    return !notes().replaced().isEmpty();
  }

  /** Call it before the first node is retired. */
  void noteReplaced(
      Collection<Long> databases, List<Long> unfinished, List<Long> gone, List<String> unreached) {
    write(
        notes()
            .replacing(
                databases,
                unfinished,
                gone.stream().limit(MAX_UNREACHED).toList(),
                unreached.stream().limit(MAX_UNREACHED).toList()));
  }

  void promote(long commitNumber, boolean sameBaselines) {
    rehearsal.promote(commitNumber, sameBaselines, source);
    promoted = true;
  }

  @Override
  public void close() {
    try {
      if (!promoted) {
        write(notes().withRun(0));
      }
    } catch (KeelsonException | IllegalArgumentException e) {
      // Another run has taken over, or the mark stays as that of a killed run does.
    }
  }

  private PromotionNotes notes() {
    return Original.promotionNotesIn(source);
  }

  private void write(PromotionNotes notes) {
    String amended = Original.withPromotionNotes(source, notes);
    rehearsal.amendSource(source, amended);
    source = amended;
  }
}
