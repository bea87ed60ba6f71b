package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.cache.Cache;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Carries a session's edits over to another history of their database: one that a restore or a
 * rollback began, or whose past the cluster no longer vouches for. No version number of the session
 * counts there.
 */
final class SessionRebase {
  private final SessionState state;
  private final Transactions shared;
  private final EditLog old;
  private final Cache present;

  SessionRebase(SessionState state, Cache present) {
    this.state = state;
    this.present = present;
    shared = state.shared;
    old = state.log;
  }

  /**
   * Also gives the edits seals that all copies of the file agree on.
   *
   * @param isRestored false if the database still has the identity that the file knows
   */
  EditLog ofFile(boolean isRestored) {
    Lineage lineage = skipLostPages();
    LongSupplier unusedIds = SpareIds.fromCluster(shared, present);
    ObjectSet homeless = homelessIn(lineage);
    Renumbering moves = Renumbering.ofNewObjects(homeless, unusedIds);
    Set<Long> doubtful = Renumbering.mayHideIds(old.edits(), homeless);
    catchUp();
    Function<RecordedEdit, Long> seals =
        shared
            .runner
            .update(present, tx -> Seals.adopt(tx, old, lineage::hasPageOf, unusedIds))
            .value();
    return revise(
        (original, edit) -> {
          moves.apply(edit);
          edit.setSeal(seals.apply(original));
          // A save by release 0.5.0 leaves no record in a backup.
          if ((isRestored && original.evidence.run() == 0) || doubtful.contains(original.serial)) {
            edit.markUnverified();
          }
        });
  }

  /** The edits keep their bodies unless a new object needs another id. */
  EditLog ofMemory() {
    ObjectSet homeless = homelessIn(skipLostPages());
    LongSupplier unusedIds = SpareIds.fromCluster(shared, present);
    Renumbering moves = Renumbering.ofNewObjects(homeless, unusedIds);
    Set<Long> doubtful = Renumbering.mayHideIds(old.edits(), homeless);
    catchUp();
    return revise(
        (original, edit) -> {
          if (homeless.pageCount() > 0) {
            moves.apply(edit);
          }
          if (doubtful.contains(original.serial)) {
            edit.setSeal(unusedIds.getAsLong()); // Only the clash needs it. No save writes it.
            edit.markUnverified();
          }
        });
  }

  /** A shard's first allocation after a rollback skips the pages that the lost history gave out. */
  private Lineage skipLostPages() {
    old.newIds()
        .boxed()
        .collect(Collectors.toMap(Ids::shard, id -> id, Math::min, TreeMap::new))
        .values()
        .forEach(id -> shared.allocateNear(present, id));
    return Lineage.ask(shared, present);
  }

  /** The new objects that cannot keep their ids. */
  private ObjectSet homelessIn(Lineage lineage) {
    return ObjectSet.of(
        old.objects
            .ids()
            .filter(id -> old.objects.isCreated(id) && !lineage.hasPageOf(id))
            .toArray());
  }

  private void catchUp() {
    shared.fetcher.readIndex(present, shared.fetcher.newDeadline());
  }

  private EditLog revise(BiConsumer<RecordedEdit, EditRevision> change) {
    List<RecordedEdit> edits = old.edits();
    List<EditRevision> revised = shared.runner.read(present, view -> Rebase.onto(view, edits));
    EditLog next = new EditLog(present);
    for (int i = 0; i < edits.size(); i++) {
      EditRevision edit = revised.get(i);
      edit.enterNewHistory();
      change.accept(edits.get(i), edit);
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
    long now = present.through();
    state.shownVersions.clear();
    long[] numbers = LongStream.of(shown.ids()).map(id -> current.getOrDefault(id, 0L)).toArray();
    // A sight from before the restore stays older than every change, also once it is forgotten.
    long earliest = shown.hasForgotten() || LongStream.of(numbers).anyMatch(n -> n == 0) ? 0 : now;
    state.shownVersions.load(
        new Step.Versions(shown.ids(), numbers, earliest, shown.hasForgotten()));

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
