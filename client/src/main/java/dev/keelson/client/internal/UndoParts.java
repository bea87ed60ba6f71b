package dev.keelson.client.internal;

import dev.keelson.client.ConstraintException;
import dev.keelson.client.History.Change;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.table.TableChanges;
import dev.keelson.client.internal.table.UndoConstraints;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.undo.DeletedStructures;
import dev.keelson.client.internal.undo.Link;
import dev.keelson.client.internal.undo.LinkChange;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.work.Bookkeeping;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Undoes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the undo of a commit into parts that each fit a transaction and keep the tables'
 * constraints. It keeps no object's value.
 *
 * <p>The first part brings back the {@link DeletedStructures}. Deleted objects return first, then
 * replaced ones, and then created ones go, unless a constraint or a reference needs another order.
 * An entry changes together with the objects that it leads to before and after, and a root as the
 * created object goes that it leads to. The last part has the rest of the <i>structures</i>: all
 * that the commit did to roots, indexes, sets, sums, tables' definitions and alternatives. So none
 * of those ever leads to an object that the undo has yet to bring back, or has deleted.
 */
final class UndoParts {
  private static final long MOST_PART_BYTES = Limits.TRANSACTION_BYTES / 4;

  /**
   * The objects, roots and entries of one commit.
   *
   * @param isHeavy whether it is over a part's usual size, and so may not fit a transaction
   * @param isChange false if the commit had left all these objects as they were
   * @param opens whether the deleted structures return with it
   */
  record Part(
      long[] ids, List<LinkChange> links, boolean isHeavy, boolean isChange, boolean opens) {}

  private final PastReads reads;
  private final long commit;
  private final Map<Long, PendingObject> pending = new TreeMap<>();
  private final List<Change> structures = new ArrayList<>();
  private final DeletedStructures deletedStructures;
  private final Undo ofStructures;
  private final Set<Long> objects;
  private final Set<Long> deletedObjects = new HashSet<>();
  private final PendingObject last = new PendingObject(0, null);
  private final UndoOrder order = new UndoOrder(pending, last);
  private final long roomBytes;

  /** The roots and entries that wait for pending objects or the last part. */
  private final List<LinkChange> links = new ArrayList<>();

  /** Those whose objects are back already. */
  private List<LinkChange> leftBehind = List.of();

  private boolean isOpened;

  /** Sorts the commit's objects from its structures. */
  UndoParts(PastReads reads, long commit, long[] written, long[] deleted, Bookkeeping books) {
    this.reads = reads;
    this.commit = commit;
    Map<Long, byte @Nullable []> later = new HashMap<>();
    reads.forEachObject(
        commit,
        written,
        (id, copy) -> {
          byte[] value = copy.value();
          if (isDerived(value) || SealFormat.isOne(id, value)) {
            return;
          } else if (isStructure(id, value, books)) {
            later.put(id, Undo.fingerprint(id, value));
          } else {
            pending.put(id, new PendingObject(id, value));
          }
        });
    Arrays.stream(deleted).forEach(id -> pending.put(id, new PendingObject(id, null)));
    ChangeList.pairWithEarlier(reads, commit - 1, idsOf(later.keySet()), later, this::addStructure);
    sortDeleted(deleted, books);
    objects = Set.copyOf(pending.keySet());
    deletedStructures = new DeletedStructures(commit, structures());
    structures.removeIf(change -> deletedStructures.contains(change.id()));
    ofStructures = new Undo(commit, Undoes.Kind.NOTHING, structures());
    roomBytes = Math.min(MOST_PART_BYTES, reads.cache().budget.changesBytes / 4);
  }

  private void sortDeleted(long[] deleted, Bookkeeping books) {
    List<Long> tableNodes = new ArrayList<>();

    reads.forEachObject(
        commit - 1,
        deleted,
        (id, copy) -> {
          byte[] value = copy.value();
          if (isDerived(value)) {
            pending.remove(id);
            tableNodes.add(id);
          } else if (isStructure(id, value, books)) {
            pending.remove(id);
            addStructure(new Change(id, value, null));
          } else if (value != null) {
            deletedObjects.add(id);
          }
        });
    if (structures.stream().anyMatch(change -> Membership.isDefinition(change.before()))) {
      ChangeList.pairWithEarlier(
          reads, commit - 1, idsOf(tableNodes), new HashMap<>(), this::addStructure);
    }
  }

  private static boolean isDerived(byte @Nullable [] value) {
    return Membership.isInternal(value) && !Membership.isDefinition(value);
  }

  private static boolean isStructure(long id, byte @Nullable [] value, Bookkeeping books) {
    return !BaseView.isObject(id)
        || IndexNodes.isNode(value)
        || IndexNodes.isOfSum(value)
        || Membership.isInternal(value)
        || books.listsAlternative(id);
  }

  private void addStructure(Change change) {
    structures.add(change);
    last.earlierBytes += ChangeList.lengthOf(change.before());
    last.weight += ChangeList.lengthOf(change.before()) + ChangeList.lengthOf(change.after());
    if (last.earlierBytes > Limits.TRANSACTION_BYTES) {
      throw tooLarge("its changes to roots, indexes and sets");
    }
  }

  /** Those that return with the last part. */
  List<Change> structures() {
    return ChangeList.inOrder(structures);
  }

  /** The objects, indexes and sums of those that the undo writes. */
  LongStream writtenStructures() {
    return ofStructures.written();
  }

  /** The sums whose totals are right only once the last part has been committed. */
  List<Long> sums() {
    return Stream.of(
            ofStructures.sumsAddedTo(), ofStructures.sumsCreated(), deletedStructures.sums())
        .flatMap(List::stream)
        .toList();
  }

  /** Leaves out the entries of the indexes that have yet to return. */
  List<LinkChange> withoutAbsentIndexes(List<LinkChange> some) {
    return some.stream()
        .filter(
            each ->
                isOpened
                    || !(each.link() instanceof Link.Key key
                        && deletedStructures.contains(key.index().root())))
        .toList();
  }

  /** Whether release 0.7.0 has begun the undo, and left entries for the last part. */
  boolean catchesUp() {
    return !leftBehind.isEmpty();
  }

  /** Brings back the deleted structures, unless an earlier call has. */
  void open(Tx tx) {
    if (!isOpened) {
      deletedStructures.bringBack(tx, this::isPendingChange);
    }
  }

  /** The objects that the commit deleted, and that a part's roots and entries may lead to. */
  long[] returnedTargetsOf(Part part, boolean isLast) {
    Stream<LinkChange> all = part.links.stream();
    if (part.opens && !isOpened) {
      LongPredicate isBack = id -> deletedObjects.contains(id) && !isPending(id);
      all = Stream.concat(all, deletedStructures.entriesLeadingTo(isBack).stream());
    }
    return (isLast && ofStructures.restoresNodes()
            ? deletedObjects.stream()
            : all.map(LinkChange::before).filter(deletedObjects::contains))
        .mapToLong(id -> id)
        .distinct()
        .toArray();
  }

  private boolean isPendingChange(long id) {
    return isPending(id) && pending(id).isChange;
  }

  boolean isPending(long id) {
    return pending.containsKey(id);
  }

  /** Fetches the changes of a part's objects, as {@link Undo} takes them. */
  List<Change> changesOf(Part part) {
    Map<Long, byte @Nullable []> later = new HashMap<>();
    Arrays.stream(part.ids).forEach(id -> later.put(id, pending(id).fingerprint));
    List<Change> changes = new ArrayList<>();
    ChangeList.pairWithEarlier(reads, commit - 1, part.ids, later, changes::add);
    return ChangeList.inOrder(changes);
  }

  /**
   * Refuses if later work is in the way of any object, and otherwise returns the parts in order.
   */
  List<Part> divide(Snapshot now, UndoProgress progress, Undo.LogCheck log) {
    checkUnchanged(now.commitNumber(), progress, log);
    try {
      weighAndCheckTables(now);
    } catch (ConstraintException e) {
      throw Undo.refusal(commit, e, e.members());
    } catch (NoSuchObjectException | IllegalArgumentException e) {
      throw Undo.refusal(commit, e, List.of());
    }
    findLinks(now, progress);
    order.orderByLinks(
        links,
        structures.stream().map(Change::id).collect(Collectors.toSet()),
        ofStructures.hasUnknownLinks());
    return pack(order.finish(roomBytes));
  }

  private void findLinks(Snapshot now, UndoProgress progress) {
    LongPredicate isBack = id -> objects.contains(id) && progress.hasPutBack(id);
    List<LinkChange> ofReturned = new ArrayList<>();
    for (LinkChange each : ofStructures.links()) {
      boolean hadItsTurn =
          each.link() instanceof Link.Root
              ? isBack.test(each.after()) && progress.hasDeleted(each.after())
              : order.awaitedBy(each).isEmpty()
                  && (isBack.test(each.before()) || isBack.test(each.after()));
      (hadItsTurn ? ofReturned : links).add(each);
    }
    leftBehind = progress.leftBehind(ofReturned, objects::contains);
    isOpened = deletedStructures.includesAny(progress::hasPutBack);
    links.addAll(deletedStructures.entriesLeadingTo(this::isPendingChange));
    links.removeIf(each -> progress.showsAsBack(each, now));
  }

  private void checkUnchanged(long now, UndoProgress progress, Undo.LogCheck log) {
    List<Long> changed = new ArrayList<>();
    List<Long> rewritten = new ArrayList<>();
    reads.forEachObject(
        now,
        idsOf(pending.keySet()),
        (id, copy) -> {
          if (copy.number() > commit) {
            rewritten.add(id);
          }
          if (!Arrays.equals(Undo.fingerprint(id, copy.value()), pending(id).fingerprint)) {
            changed.add(id);
          }
        });
    if (!rewritten.isEmpty()) {
      progress.read(now);
      pending.keySet().removeIf(progress::hasPutBack);
    }
    List<Long> inTheWay = changed.stream().filter(this::isPending).sorted().toList();
    if (!inTheWay.isEmpty()) {
      throw new UndoRefusedException(commit, inTheWay, List.of());
    } else if (!rewritten.isEmpty()) {
      log.check(rewritten.stream().filter(this::isPending).toList(), List.of(), List.of());
    }
  }

  private void weighAndCheckTables(Snapshot now) {
    var constraints =
        new UndoConstraints(
            now, this::isPending, (id, needed) -> pending(id).needs.add(pending(needed)));
    ChangeList.pairWithEarlier(
        reads,
        commit - 1,
        idsOf(pending.keySet()),
        new HashMap<>(),
        change -> {
          PendingObject object = pending(change.id());
          int keys = constraints.add(object.id, object.table, change.before());
          object.wasCreated = change.before() == null && object.fingerprint != null;
          object.isChange =
              !Arrays.equals(Undo.fingerprint(object.id, change.before()), object.fingerprint);
          order.orderByEarlierValue(object, change.before());
          object.earlierBytes = ChangeList.lengthOf(change.before());
          object.weight +=
              object.earlierBytes
                  + (long) PendingObject.KEY_BYTES * Math.max(keys, object.table == 0 ? 0 : 1);
        });
    constraints.complete();
    List<Change> definitions =
        structures.stream().filter(change -> Membership.isDefinition(change.after())).toList();
    TableChanges tables = new TableChanges(commit, definitions);
    List<Long> inTheWay = tables.changedSince(now);
    inTheWay = inTheWay.isEmpty() ? tables.laterMembers(now, this::isPending) : inTheWay;
    if (!inTheWay.isEmpty()) {
      throw new UndoRefusedException(commit, inTheWay, List.of());
    }
  }

  /** Fills the last part first, so that as much as can changes together with the structures. */
  private List<Part> pack(List<List<PendingObject>> groups) {
    // Only a part that writes something can record that the undo has ended.
    boolean hasEnd = leavesStructuresToLast();
    PendingObject first =
        groups.stream().flatMap(List::stream).filter(one -> one.isChange).findFirst().orElse(last);
    first.weight +=
        (isOpened ? 0 : deletedStructures.bytes())
            + (long) PendingObject.KEY_BYTES * leftBehind.size();
    List<List<PendingObject>> contents = new ArrayList<>(List.of(new ArrayList<>()));
    long weight = 0;
    for (List<PendingObject> group : groups.reversed()) {
      if (group.stream().mapToLong(object -> object.earlierBytes).sum()
          > Limits.TRANSACTION_BYTES) {
        throw tooLarge(
            "%d objects that constraints tie together, such as object %d,"
                .formatted(group.size(), group.getLast().id));
      }
      if (hasEnd && weight > 0 && weight + PendingObject.weightOf(group) > roomBytes) {
        contents.add(new ArrayList<>());
        weight = 0;
      }
      contents.getLast().addAll(group);
      weight += PendingObject.weightOf(group);
      hasEnd |= group.stream().anyMatch(object -> object.isChange);
    }
    return withLinks(contents.reversed(), first);
  }

  private boolean leavesStructuresToLast() {
    return !sums().isEmpty()
        || ofStructures.restoresNodes()
        || links.stream().anyMatch(link -> order.awaitedBy(link).isEmpty())
        || structures.stream()
            .anyMatch(
                each ->
                    Membership.isInternal(each.before()) || Membership.isInternal(each.after()));
  }

  private List<Part> withLinks(List<List<PendingObject>> contents, PendingObject first) {
    List<Part> parts = new ArrayList<>();
    for (List<PendingObject> content : contents) {
      content.forEach(object -> object.part = parts.size());
      parts.add(
          new Part(
              content.stream().filter(one -> one != last).mapToLong(one -> one.id).toArray(),
              new ArrayList<>(),
              PendingObject.weightOf(content) > roomBytes,
              content.stream().anyMatch(one -> one.isChange),
              content.contains(first)));
    }
    parts.get(first.part).links.addAll(leftBehind);
    for (LinkChange link : links) {
      int part = order.awaitedBy(link).stream().mapToInt(one -> one.part).max().orElse(last.part);
      parts.get(part).links.add(link);
    }
    return parts;
  }

  LimitExceededException tooLarge(String what) {
    return new LimitExceededException(
        ("Commit %d cannot be undone: %s must be put back in one transaction, and do not fit. The"
                + " values can be read as of commit %d.")
            .formatted(commit, what, commit - 1));
  }

  private PendingObject pending(long id) {
    return Objects.requireNonNull(pending.get(id));
  }

  private static long[] idsOf(Collection<Long> ids) {
    return ids.stream().mapToLong(id -> id).toArray();
  }
}
