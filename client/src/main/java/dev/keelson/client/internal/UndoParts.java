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
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.work.Bookkeeping;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Undoes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the undo of a commit into parts that each fit a transaction and keep the tables'
 * constraints. It keeps no object's value.
 *
 * <p>Deleted objects return first, then replaced ones, and then created ones go, unless a
 * constraint needs another order. A root or an entry that leads to a created object is put back as
 * that goes. The last part has the rest of the <i>structures</i>: all that the commit did to roots,
 * indexes, sets, sums, tables' definitions and alternatives. So none of those ever leads to an
 * object that the undo has yet to bring back, or has deleted.
 */
final class UndoParts {
  private static final long MOST_PART_BYTES = Limits.TRANSACTION_BYTES / 4;

  // What a write, and the leaf that a key goes into, are reckoned to add to a transaction.
  private static final int WRITE_BYTES = 256;
  private static final int KEY_BYTES = 4096;

  /**
   * The objects of one commit.
   *
   * @param isHeavy whether it is over a part's usual size, and so may not fit a transaction
   */
  record Part(long[] ids, boolean isHeavy) {}

  /** An object that is still to be put back. */
  private static final class Pending {
    final long id;
    final byte @Nullable [] fingerprint;
    final long table;

    /** Those that must not be put back later than this one. */
    final List<Pending> needs = new ArrayList<>();

    boolean wasCreated;
    long earlierBytes;
    long weight;

    Pending(long id, byte @Nullable [] later) {
      this.id = id;
      fingerprint = Undo.fingerprint(id, later);
      table = Membership.tableOf(later);
      weight = WRITE_BYTES + ChangeList.lengthOf(later);
    }

    int turn() {
      return wasCreated ? 2 : fingerprint != null ? 1 : 0;
    }
  }

  private final PastReads reads;
  private final long commit;
  private final Map<Long, Pending> pending = new TreeMap<>();
  private final List<Change> structures = new ArrayList<>();
  private final List<Long> deletedObjects = new ArrayList<>();
  private final Pending last = new Pending(0, null);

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
            pending.put(id, new Pending(id, value));
          }
        });
    Arrays.stream(deleted).forEach(id -> pending.put(id, new Pending(id, null)));
    ChangeList.pairWithEarlier(reads, commit - 1, idsOf(later.keySet()), later, this::addStructure);
    sortDeleted(deleted, books);
  }

  /** A deleted index returns whole, or undoing one part would leave it with some of its nodes. */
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

  List<Change> structures() {
    return ChangeList.inOrder(structures);
  }

  /** Whether the commit changed any root, index or set. */
  boolean hasLinks() {
    return structures.stream()
        .anyMatch(
            change -> !IndexNodes.isOfSum(change.before()) && !IndexNodes.isOfSum(change.after()));
  }

  /** The ordinary objects that the commit deleted. */
  List<Long> deletedObjects() {
    return deletedObjects;
  }

  /** The undo of the structures, for its roots and entries. */
  Undo links() {
    return new Undo(commit, Undoes.Kind.NOTHING, structures());
  }

  /** The objects that a part deletes. */
  Set<Long> createdIn(Part part) {
    return Arrays.stream(part.ids).filter(this::wasCreated).boxed().collect(Collectors.toSet());
  }

  boolean wasCreated(long id) {
    return isPending(id) && pending(id).wasCreated;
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
   *
   * @param done gives the objects that earlier parts have put back. Whatever has become of them
   *     since is later work, and stays. It is asked only if any object has been written since.
   */
  List<Part> divide(Snapshot now, Supplier<LongStream> done, Undo.LogCheck log) {
    checkUnchanged(now.commitNumber(), done, log);
    try {
      weighAndCheckTables(now);
    } catch (ConstraintException e) {
      throw Undo.refusal(commit, e, e.members());
    } catch (NoSuchObjectException | IllegalArgumentException e) {
      throw Undo.refusal(commit, e, List.of());
    }
    orderLinks();
    pending.values().stream()
        .sorted(Comparator.comparingInt(Pending::turn))
        .forEach(last.needs::add);
    return pack(DependencyOrder.groups(List.of(last), object -> object.needs));
  }

  private void orderLinks() {
    Undo links = links();
    Set<Long> ofStructures = structures.stream().map(Change::id).collect(Collectors.toSet());
    links.forEachLink(
        (earlier, later) -> {
          if (wasCreated(later)) {
            Pending object = pending(later);
            object.weight += KEY_BYTES;
            if (isPending(earlier) || ofStructures.contains(earlier)) {
              object.needs.add(pending.getOrDefault(earlier, last));
            }
          }
        });
    if (links.hasUnknownLinks()) {
      pending.values().stream()
          .filter(object -> object.wasCreated)
          .forEach(object -> object.needs.add(last));
    }
  }

  private void checkUnchanged(long now, Supplier<LongStream> done, Undo.LogCheck log) {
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
      done.get().forEach(pending::remove);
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
          Pending object = pending(change.id());
          int keys = constraints.add(object.id, object.table, change.before());
          object.wasCreated = change.before() == null && object.fingerprint != null;
          object.earlierBytes = ChangeList.lengthOf(change.before());
          object.weight +=
              object.earlierBytes + (long) KEY_BYTES * Math.max(keys, object.table == 0 ? 0 : 1);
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
  private List<Part> pack(List<List<Pending>> groups) {
    long room = Math.min(MOST_PART_BYTES, reads.cache().budget.changesBytes / 4);
    List<Part> parts = new ArrayList<>();
    List<Long> ids = new ArrayList<>();
    long weight = 0;
    for (List<Pending> group : groups.reversed()) {
      if (group.stream().mapToLong(object -> object.earlierBytes).sum()
          > Limits.TRANSACTION_BYTES) {
        throw tooLarge(
            "%d objects that constraints tie together, such as object %d,"
                .formatted(group.size(), group.getLast().id));
      }
      long more = group.stream().mapToLong(object -> object.weight).sum();
      boolean isEmpty = ids.isEmpty() && (weight == 0 || structures.isEmpty());
      if (!isEmpty && weight + more > room) {
        parts.add(new Part(idsOf(ids), weight > room));
        ids.clear();
        weight = 0;
      }
      group.stream().filter(object -> object != last).forEach(object -> ids.add(object.id));
      weight += more;
    }
    parts.add(new Part(idsOf(ids), weight > room));
    return parts.reversed();
  }

  LimitExceededException tooLarge(String what) {
    return new LimitExceededException(
        ("Commit %d cannot be undone: %s must be put back in one transaction, and do not fit. The"
                + " values can be read as of commit %d.")
            .formatted(commit, what, commit - 1));
  }

  private Pending pending(long id) {
    return Objects.requireNonNull(pending.get(id));
  }

  private static long[] idsOf(Collection<Long> ids) {
    return ids.stream().mapToLong(id -> id).toArray();
  }
}
