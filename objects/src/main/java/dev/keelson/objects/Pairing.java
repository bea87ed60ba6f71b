package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Pairs the stored elements of a changed list or set with those that a program writes.
 *
 * <p>An element with unknown fields is paired only with the very instance that was read from it, or
 * by its {@link Key}. Equality proves nothing: evenly spaced points that are moved by one step
 * equal their neighbours, and so do parts that are numbered anew.
 *
 * <p>Elements without unknown fields are also paired by value, which is a guess. All that it
 * decides is where a number that the program reads inexactly keeps its stored value.
 */
final class Pairing {
  /** The stored elements that a written one stands for. Only a set can show several as one. */
  record Partners(List<JsonNode> stored, boolean guessed) {}

  /** The positions on each side that share a fingerprint. */
  private record Group(List<Integer> from, List<Integer> to) {}

  /** How many of the stored elements that share a number with a written one are compared to it. */
  private static final int CANDIDATES = 16;

  private final CollectionBinding collection;
  private final Binding element;
  private final JsonNode stored;
  private final JsonNode written;
  private final String path;
  private final List<JsonNode> views = new ArrayList<>();
  private final boolean[] taken;
  private final Map<Integer, Partners> partners = new HashMap<>();

  /** By written position, the stored one. The places just outside both lists are partners too. */
  private final Map<Integer, Integer> positions = new HashMap<>();

  private final Map<Integer, Inventory> inventories = new HashMap<>();

  Pairing(CollectionBinding collection, JsonNode stored, JsonNode written, String path) {
    this.collection = collection;
    this.element = collection.element();
    this.stored = stored;
    this.written = written;
    this.path = path;
    stored.forEach(item -> views.add(element.view(item)));
    taken = new boolean[stored.size()];
    positions.put(-1, -1);
    positions.put(written.size(), stored.size());

    pairInstances();
    pairKeys();
    pairEqualValues();
    pairContainers();
    pairByShortenedNumbers();
    pairTheRestInOrder();
  }

  Partners partnersOf(int to) {
    return partners.getOrDefault(to, new Partners(List.of(), false));
  }

  List<JsonNode> unpaired() {
    return freeStored(from -> true).stream().map(stored::get).toList();
  }

  private void pairInstances() {
    List<Integer> passedOn = freeWritten(to -> written.get(to) instanceof PassedOn);
    for (Group group :
        groups(
            freeStored(from -> true),
            from -> Views.exactly(stored.get(from)),
            passedOn,
            to -> Views.exactly(((PassedOn) written.get(to)).origin()))) {
      pairInOrder(group, false);
    }
  }

  private void pairKeys() {
    // A key that several share is no identity, even if the others are paired already.
    for (Group group :
        groups(
            IntStream.range(0, taken.length).filter(i -> isKeyed(views.get(i))).boxed().toList(),
            this::storedIdentity,
            freeWritten(to -> isKeyed(written.get(to))),
            this::writtenIdentity)) {
      if (group.from.size() == 1 && group.to.size() == 1 && !taken[group.from.getFirst()]) {
        pairInOrder(group, false);
      }
    }
  }

  /** A set's elements have no position, so with unknown fields an equal key or set will do. */
  private void pairEqualValues() {
    boolean sameSet =
        collection.isSet()
            && Views.content(collection, collection.view(stored))
                .equals(Views.content(collection, written));
    List<Group> lookalikes = new ArrayList<>();
    IntPredicate isKeyedInSet = from -> collection.isSet() && isKeyed(views.get(from));
    for (Group group :
        groups(
            freeStored(from -> sameSet || isKeyedInSet.test(from) || !holdsUnknown(from)),
            from -> Views.content(element, views.get(from)),
            freeWritten(to -> true),
            to -> Views.content(element, written.get(to)))) {
      if (collection.isSet()) {
        pair(group.from, group.to.getFirst(), !isKeyedInSet.test(group.from.getFirst()));
      } else if (!group.from.equals(group.to)
          && group.from.stream().map(i -> Views.exactly(stored.get(i))).distinct().count() > 1) {
        lookalikes.add(group);
      } else {
        pairInOrder(group, true);
      }
    }
    lookalikes.forEach(this::pairLookalikes);
  }

  /**
   * Pairs elements without a key that were rebuilt around a change to a collection inside them, so
   * that the keys in there can be matched. Apart from that they must be as they were, and in order.
   */
  private void pairContainers() {
    List<Integer> from = freeStored(i -> !isKeyed(views.get(i)));
    List<Integer> to = freeWritten(i -> !isKeyed(written.get(i)));
    List<Object> identities = from.stream().map(this::storedIdentity).toList();
    if (identities.equals(to.stream().map(this::writtenIdentity).toList())
        && Set.copyOf(identities).size() == identities.size()) {
      for (int i = 0; i < from.size(); i++) {
        JsonNode item = stored.get(from.get(i));
        RecordBinding record = element.recordIn(item);
        if (record == null || record.unknownFields(item).isEmpty()) {
          pair(List.of(from.get(i)), to.get(i), !holdsUnknown(from.get(i)));
        }
      }
    }
  }

  private void pairTheRestInOrder() {
    Group rest = new Group(freeStored(from -> true), freeWritten(to -> true));
    if (rest.from.size() == rest.to.size() && rest.from.stream().noneMatch(this::holdsUnknown)) {
      pairInOrder(rest, true);
    }
  }

  /** Pairs stored values that differ only in what the program cannot see of them. */
  private void pairLookalikes(Group group) {
    for (int from : group.from) {
      for (Inventory.Value value : inventory(from).rounded()) {
        throw Inventory.uncertainValue(value);
      }
    }
    Set<Integer> free = new LinkedHashSet<>(group.from);
    List<Integer> rest = new ArrayList<>();
    for (int to : group.to) {
      int after = positions.getOrDefault(to - 1, Integer.MIN_VALUE) + 1;
      int before = positions.getOrDefault(to + 1, Integer.MAX_VALUE) - 1;
      int from = free.contains(after) ? after : before;
      if (free.remove(from)) {
        pair(List.of(from), to, true);
      } else {
        rest.add(to);
      }
    }
    pairInOrder(new Group(List.copyOf(free), rest), true);
  }

  /**
   * Pairs an edited element with the stored one that has most of its numbers, among those that the
   * program reads with fewer digits. So a point that is moved along one axis keeps the other two.
   */
  private void pairByShortenedNumbers() {
    List<Integer> edited = freeWritten(to -> true);
    Map<Inventory.Value, Set<Integer>> holders = new HashMap<>();
    for (int from : freeStored(i -> !edited.isEmpty() && !holdsUnknown(i))) {
      for (Inventory.Value number : inventory(from).shortened()) {
        holders.computeIfAbsent(number, key -> new LinkedHashSet<>()).add(from);
      }
    }
    for (int to : holders.isEmpty() ? List.<Integer>of() : edited) {
      Map<Integer, Integer> shared = new TreeMap<>();
      for (Inventory.Value number : Inventory.of(element, written.get(to), path).exact()) {
        holders.getOrDefault(number, Set.of()).stream()
            .limit(CANDIDATES)
            .forEach(from -> shared.merge(from, 1, Integer::sum));
      }
      if (!shared.isEmpty()) {
        int from = Collections.max(shared.entrySet(), Map.Entry.comparingByValue()).getKey();
        inventory(from)
            .shortened()
            .forEach(
                number ->
                    holders.computeIfPresent(
                        number, (key, all) -> all.remove(from) && all.isEmpty() ? null : all));
        pair(List.of(from), to, true);
      }
    }
  }

  /** The groups that have positions on both sides. */
  private static List<Group> groups(
      List<Integer> from, IntFunction<Object> ofFrom, List<Integer> to, IntFunction<Object> ofTo) {
    if (from.isEmpty() || to.isEmpty()) {
      return List.of();
    }
    Map<Object, Group> groups = new LinkedHashMap<>();
    for (int i : from) {
      groups
          .computeIfAbsent(ofFrom.apply(i), key -> new Group(new ArrayList<>(), new ArrayList<>()))
          .from
          .add(i);
    }
    for (int i : to) {
      if (groups.get(ofTo.apply(i)) instanceof Group group) {
        group.to.add(i);
      }
    }
    return groups.values().stream().filter(group -> !group.to.isEmpty()).toList();
  }

  private void pairInOrder(Group group, boolean guessed) {
    for (int i = 0; i < Math.min(group.from.size(), group.to.size()); i++) {
      pair(List.of(group.from.get(i)), group.to.get(i), guessed);
    }
  }

  private void pair(List<Integer> from, int to, boolean guessed) {
    from.forEach(i -> taken[i] = true);
    positions.put(to, from.getFirst());
    partners.put(to, new Partners(from.stream().map(stored::get).toList(), guessed));
  }

  private List<Integer> freeStored(IntPredicate test) {
    return IntStream.range(0, taken.length).filter(i -> !taken[i]).filter(test).boxed().toList();
  }

  private List<Integer> freeWritten(IntPredicate test) {
    return IntStream.range(0, written.size())
        .filter(i -> !partners.containsKey(i))
        .filter(test)
        .boxed()
        .toList();
  }

  private Object storedIdentity(int from) {
    return Views.identity(element, views.get(from));
  }

  private Object writtenIdentity(int to) {
    return Views.identity(element, written.get(to));
  }

  private boolean isKeyed(JsonNode view) {
    return element.recordIn(view) instanceof RecordBinding record && record.hasKey();
  }

  private boolean holdsUnknown(int from) {
    return element.holdsRecords() && !inventory(from).partlyKnown().isEmpty();
  }

  private Inventory inventory(int from) {
    return inventories.computeIfAbsent(from, i -> Inventory.of(element, stored.get(i), path));
  }
}
