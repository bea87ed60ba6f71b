package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EditRevision;
import dev.keelson.client.internal.editing.log.Rebase;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.editing.log.Seals;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Carries a file's edits over to another history of their database: one that a restore or a
 * rollback began, or whose past the cluster no longer vouches for. No version number of the file
 * counts there.
 */
final class FileRebase {
  private final SessionState state;
  private final Transactions shared;
  private final EditLog old;

  FileRebase(SessionState state) {
    this.state = state;
    shared = state.shared;
    old = state.log;
  }

  /**
   * An edit whose plain bytes may refer to a new object that cannot keep its id becomes unverified.
   *
   * @param isRestored false if the database still has the identity that the file knows
   */
  EditLog onto(boolean isRestored) {
    // A shard's first allocation after a rollback skips the pages that the lost history gave out.
    old.newIds()
        .boxed()
        .collect(Collectors.toMap(Ids::shard, id -> id, Math::min, TreeMap::new))
        .values()
        .forEach(id -> shared.allocateNear(old.cache, id));
    Lineage lineage = Lineage.ask(state);
    ObjectSet homeless =
        ObjectSet.of(
            old.objects
                .ids()
                .filter(id -> old.objects.isCreated(id) && !lineage.hasPageOf(id))
                .toArray());
    LongSupplier unusedIds = SpareIds.fromCluster(state);
    Renumbering moves = Renumbering.ofNewObjects(homeless, unusedIds);
    state.readIndex();
    Function<RecordedEdit, Long> seals =
        shared
            .runner
            .update(old.cache, tx -> Seals.adopt(tx, old, lineage::hasPageOf, unusedIds))
            .value();
    List<RecordedEdit> edits = old.edits();
    List<EditRevision> revised = shared.runner.read(old.cache, view -> Rebase.onto(view, edits));
    EditLog next = new EditLog(old.cache);
    for (int i = 0; i < edits.size(); i++) {
      EditRevision edit = revised.get(i);
      moves.apply(edit);
      edit.moveSnapshotToNewestRead();
      edit.setSeal(seals.apply(edits.get(i)));
      if (isRestored && edits.get(i).evidence.run() == 0) {
        edit.markUnverified(); // A save by release 0.5.0 leaves no record in a backup.
      } else if (!Renumbering.canMove(List.of(edits.get(i)), homeless)) {
        edit.markUnverified();
      }
      next.add(edit.toEdit());
    }
    return next;
  }

  /** An object that was shown counts as changed since, unless a read of that version is current. */
  void rebaseDisplay(EditLog next) {
    Step.Versions shown = state.shownVersions.takeChanges(true);
    Map<Long, Long> current = new HashMap<>();
    for (RecordedEdit edit : next.edits()) {
      Map<Long, Long> before = versionsRead(Objects.requireNonNull(old.find(edit.serial)));
      versionsRead(edit)
          .forEach(
              (id, version) -> {
                if (before.get(id) instanceof Long read
                    && read == state.shownVersions.of(id).orElse(0)
                    && read > 0) {
                  current.put(id, Math.max(version, 0));
                }
              });
    }
    long now = state.position().number();
    state.shownVersions.clear();
    long[] numbers = LongStream.of(shown.ids()).map(id -> current.getOrDefault(id, 0L)).toArray();
    state.shownVersions.load(
        new Step.Versions(
            shown.ids(), numbers, shown.hasForgotten() ? 0 : now, shown.hasForgotten()));

    List<Step.ShownRange> ranges = state.shownEntries.takeChanges(true);
    state.shownEntries.clear();
    for (Step.ShownRange each : ranges) {
      state.shownEntries.load(
          new Step.ShownRange(
              each.root(),
              each.type(),
              each.range(),
              each.isForgotten() ? 0 : Math.min(each.asOf(), now),
              each.isForgotten(),
              each.occupied()));
    }
  }

  private static Map<Long, Long> versionsRead(RecordedEdit edit) {
    Map<Long, Long> versions = new HashMap<>();
    long[] pairs = edit.objects.versions();
    for (int i = 0; i < pairs.length; i += 2) {
      versions.merge(pairs[i], pairs[i + 1], Math::min);
    }
    return versions;
  }
}
