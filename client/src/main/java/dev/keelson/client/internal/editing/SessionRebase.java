package dev.keelson.client.internal.editing;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EditRevision;
import dev.keelson.client.internal.editing.log.Rebase;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.editing.log.Seals;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Rights;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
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
  private final ToLongFunction<String> unusedIds;

  /** The ids that the rebase has replaced by others. */
  final PageMasks formerIds = new PageMasks();

  SessionRebase(SessionState state, Cache present) {
    this.state = state;
    this.present = present;
    shared = state.shared;
    old = state.log;
    unusedIds = SpareIds.fromCluster(shared, present);
  }

  /**
   * Also gives the edits seals that all copies of the file agree on.
   *
   * @param isRestored false if the database still has the identity that the file knows
   */
  EditLog ofFile(boolean isRestored) {
    Lineage lineage = skipLostPages();
    Map<Long, String> moves = findMoves(lineage);
    Set<Long> lostSeals =
        old.edits().stream()
            .filter(lineage::hasLostSeal)
            .map(edit -> edit.evidence.seal())
            .collect(Collectors.toSet());
    catchUp();
    boolean isGroups = lineage.rights().isRestricted();
    Function<RecordedEdit, Long> seals = isGroups ? replace(lostSeals) : adopt(lostSeals);
    // A save by release 0.5.0 leaves no record in a backup.
    return revise(
        moves,
        edit ->
            (isRestored && edit.evidence.run() == 0)
                || (isGroups && lostSeals.contains(edit.evidence.seal())),
        (edit, isUnverified) -> seals.apply(edit));
  }

  private Function<RecordedEdit, Long> adopt(Set<Long> lostSeals) {
    return shared
        .runner
        .update(
            present,
            tx ->
                Seals.adopt(
                    tx,
                    old,
                    seal -> !lostSeals.contains(seal),
                    () -> unusedIds.applyAsLong(Rights.NO_AREA)))
        .value();
  }

  /** A group cannot store its choice for the file's copies, which may thus have saved the edits. */
  private Function<RecordedEdit, Long> replace(Set<Long> lostSeals) {
    Map<Long, Long> others = new HashMap<>();
    LongUnaryOperator inSameArea = SpareIds.inSameArea(shared, present);
    lostSeals.stream().sorted().forEach(seal -> others.put(seal, inSameArea.applyAsLong(seal)));
    return edit -> others.getOrDefault(edit.evidence.seal(), edit.evidence.seal());
  }

  /** The edits keep their bodies, up to the first whose new object needs another id. */
  EditLog ofMemory() {
    // Only the clash needs a seal. No save writes it.
    return revise(
        findMoves(skipLostPages()),
        edit -> false,
        (edit, isUnverified) -> isUnverified ? unusedIds.applyAsLong(shared.ownArea(present)) : 0);
  }

  /** A shard's first allocation after a rollback skips the pages that the lost history gave out. */
  private Lineage skipLostPages() {
    Lineage before = Lineage.ask(shared, present);
    LongStream.concat(old.newIds(), old.edits().stream().flatMapToLong(this::writableIds))
        .filter(id -> !before.hasPageOf(id) && before.rights().mayWrite(Ids.page(id)))
        .boxed()
        .collect(Collectors.toMap(Ids::shard, id -> id, Math::min, TreeMap::new))
        .values()
        .forEach(id -> shared.allocateNear(present, id));
    return Lineage.ask(shared, present);
  }

  /** What an edit writes, what a merge may bring back, and what a redo may give out again. */
  private LongStream writableIds(RecordedEdit edit) {
    LongStream found =
        versionsRead(edit).entrySet().stream()
            .filter(read -> read.getValue() != 0 && !old.seals.contains(read.getKey()))
            .mapToLong(Map.Entry::getKey);
    LongStream keyed = edit.creations.byKey().values().stream().mapToLong(id -> id);
    return LongStream.concat(LongStream.of(edit.written()), LongStream.concat(found, keyed))
        .filter(BaseView::isObject);
  }

  /**
   * The objects that need other ids, each with its area. If the database lacks that, one that no
   * edit stores goes outside.
   */
  private Map<Long, String> findMoves(Lineage lineage) {
    Map<Long, String> moves = new HashMap<>();
    for (RecordedEdit edit : old.edits()) {
      for (long id : writableIds(edit).filter(id -> lineage.mustMove(edit, id)).toArray()) {
        String area = lineage.areaOf(edit, id);
        boolean exists = lineage.mayCreateIn(area);
        if (!exists && edit.value(id) != null) {
          throw new DatabaseReplacedException(
              ("\"%s\" belongs in the area %s, which a restore or a take-over has lost. The edits"
                      + " are kept. Create that area again, or discard this edit.")
                  .formatted(edit.label(), area));
        }
        moves.putIfAbsent(id, exists ? area : Rights.NO_AREA);
      }
    }
    return moves;
  }

  private void catchUp() {
    shared.fetcher.readIndex(present, shared.fetcher.newDeadline());
  }

  /**
   * Moves the objects whose ids this database cannot store. The user is asked anew about each
   * unverified edit, since an earlier answer was about other ids and another backup.
   *
   * @param seals gives an edit's new seal, and is told whether it is unverified
   */
  private EditLog revise(
      Map<Long, String> areasOfMoved,
      Predicate<RecordedEdit> mayBeSaved,
      BiFunction<RecordedEdit, Boolean, Long> seals) {
    List<RecordedEdit> edits = old.edits();
    ObjectSet moved = ObjectSet.of(areasOfMoved.keySet().stream().mapToLong(id -> id).toArray());
    formerIds.addAll(moved);
    Renumbering moves =
        Renumbering.ofUncommitted(
            moved, id -> unusedIds.applyAsLong(Objects.requireNonNull(areasOfMoved.get(id))));
    Set<Long> doubtful = Renumbering.mayHideIds(edits, moved);
    boolean mayHoldMovedId = false;
    catchUp();
    List<EditRevision> revised = shared.runner.read(present, view -> Rebase.onto(view, edits));
    EditLog next = new EditLog(present);
    for (int i = 0; i < edits.size(); i++) {
      RecordedEdit original = edits.get(i);
      boolean isUnverified =
          original.isUnverified()
              || mayBeSaved.test(original)
              || doubtful.contains(original.serial)
              // The program may still hold the old id, and a comparison with it would just fail.
              || Renumbering.uses(original, moved);
      EditRevision edit = revised.get(i);
      edit.enterNewHistory();
      if (moved.pageCount() > 0) {
        moves.apply(edit);
      }
      if (mayHoldMovedId) {
        edit.dropBody();
      }
      mayHoldMovedId |=
          original.objects.created().intersects(moved)
              || original.creations.byKey().values().stream().anyMatch(moved::contains);
      edit.forgetVerdictsOn(old.seals);
      edit.setSeal(seals.apply(original, isUnverified));
      if (isUnverified) {
        edit.markUnverified();
      }
      next.add(edit.toEdit());
    }
    return next;
  }

  /**
   * An object that was shown counts as changed since, unless a read of that version is current, or
   * until {@link ShownValues} finds it equal.
   */
  void rebaseDisplay(EditLog next) {
    state.shownVersions.date(old);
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
        Step.Versions.of(shown.ids(), numbers, shown.digests(), earliest, shown.hasForgotten()));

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
