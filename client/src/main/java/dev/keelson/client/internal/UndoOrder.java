package dev.keelson.client.internal;

import dev.keelson.client.internal.undo.Link;
import dev.keelson.client.internal.undo.LinkChange;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Works out which objects of an undo in parts go before which, and which go together. */
final class UndoOrder {
  /** Any further references are left out of the order, to bound its memory. */
  private static final int MOST_REFERENCES = 1_000_000;

  private final Map<Long, PendingObject> pending;
  private final PendingObject last;
  private int references;

  /**
   * @param last stands for the structures that return with the last part
   */
  UndoOrder(Map<Long, PendingObject> pending, PendingObject last) {
    this.pending = pending;
    this.last = last;
  }

  /** Follows the other calls. Each group comes after all that it needs. */
  List<List<PendingObject>> finish(long roomBytes) {
    orderByLaterReferences();
    pending.values().stream()
        .sorted(Comparator.comparingInt(PendingObject::turn))
        .forEach(last.needs::add);
    untieLargeGroups(object -> object.byReference, 2 * roomBytes);
    untieLargeGroups(object -> object.byEntry, 2 * roomBytes);
    return groups();
  }

  /** An object returns only after the deleted ones that its earlier value refers to. */
  void orderByEarlierValue(PendingObject object, byte @Nullable [] value) {
    for (long id : PendingObject.referencesIn(value)) {
      if (pending.get(id) instanceof PendingObject target && target.fingerprint == null) {
        orderByReference(object, target);
      }
    }
  }

  /** The objects with the last of which a link changes. If there are none, it changes last. */
  List<PendingObject> awaitedBy(LinkChange link) {
    return link.link() instanceof Link.Root && !wasCreated(link.after())
        ? List.of()
        : LongStream.of(link.before(), link.after())
            .filter(pending::containsKey)
            .mapToObj(this::pending)
            .filter(object -> object.isChange)
            .toList();
  }

  /**
   * @param returnLast the ids of the structures that return with the last part
   * @param hasUnknownLinks whether any of those may lead to any created object
   */
  void orderByLinks(List<LinkChange> links, Set<Long> returnLast, boolean hasUnknownLinks) {
    for (LinkChange link : links) {
      List<PendingObject> awaited = awaitedBy(link);
      if (awaited.isEmpty()) {
        continue;
      }
      PendingObject earlier = awaited.getFirst();
      PendingObject later = awaited.getLast();
      later.weight += PendingObject.KEY_BYTES;
      if (returnLast.contains(link.before())) {
        later.needs.add(last);
      } else if (earlier != later) {
        (later.wasCreated ? later.needs : later.byEntry).add(earlier);
        if (link.link() instanceof Link.Key) {
          earlier.byEntry.add(later);
        }
      }
    }
    if (hasUnknownLinks) {
      pending.values().stream()
          .filter(object -> object.wasCreated)
          .forEach(object -> object.needs.add(last));
    }
  }

  /** A created object goes only after those that refer to it. */
  private void orderByLaterReferences() {
    for (PendingObject holder : pending.values()) {
      Arrays.stream(holder.laterReferences)
          .filter(this::wasCreated)
          .forEach(target -> orderByReference(pending(target), holder));
      holder.laterReferences = new long[0];
    }
  }

  private void orderByReference(PendingObject object, PendingObject predecessor) {
    if (references++ < MOST_REFERENCES) {
      object.byReference.add(predecessor);
    }
  }

  /** Gives up one kind of order inside the groups that it makes too large for a part. */
  private void untieLargeGroups(Function<PendingObject, List<PendingObject>> kind, long mostBytes) {
    for (List<PendingObject> group : groups()) {
      if (group.size() > 1 && PendingObject.weightOf(group) > mostBytes) {
        Set<PendingObject> members = new HashSet<>(group);
        group.forEach(object -> kind.apply(object).removeIf(members::contains));
      }
    }
  }

  private List<List<PendingObject>> groups() {
    return DependencyOrder.groups(List.of(last), PendingObject::predecessors);
  }

  private boolean wasCreated(long id) {
    return pending.get(id) instanceof PendingObject object && object.wasCreated;
  }

  private PendingObject pending(long id) {
    return Objects.requireNonNull(pending.get(id));
  }
}
