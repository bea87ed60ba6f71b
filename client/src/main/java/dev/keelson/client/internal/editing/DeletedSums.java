package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.index.StoredSums;
import java.util.ArrayList;
import java.util.List;

/** A deleted sum clashes as one object too, though only the history tells which parts it had. */
final class DeletedSums {
  private DeletedSums() {}

  /** The clashes, less those over the parts of a sum that has one itself. */
  static List<Clash> withoutParts(History history, List<Clash> clashes) {
    List<Clash> kept = new ArrayList<>(clashes);
    for (Clash sum : clashes) {
      if (((RecordedEdit) sum.edit()).sumsRead.contains(sum.id())
          && clashes.stream().anyMatch(other -> mayBePart(other, sum))) {
        List<Long> parts = formerParts(history, sum);
        kept.removeIf(other -> mayBePart(other, sum) && parts.contains(other.id()));
      }
    }
    return List.copyOf(kept);
  }

  /** Those just before the commit that clashes. None if that state has expired. */
  static List<Long> formerParts(History history, Clash sum) {
    try (Snapshot before = history.asOf(sum.currentVersion() - 1)) {
      return StoredSums.partsIn(before.get(sum.id()));
    } catch (SnapshotTooOldException expired) {
      return List.of();
    }
  }

  private static boolean mayBePart(Clash other, Clash sum) {
    return other.id() != sum.id()
        && other.edit().equals(sum.edit())
        && other.currentVersion() == sum.currentVersion();
  }
}
