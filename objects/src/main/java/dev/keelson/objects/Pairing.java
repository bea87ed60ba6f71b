package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the stored elements of a changed list or set with those that a program writes.
 *
 * <p>An element with unknown fields is paired only with the very instance that was read from it, or
 * by its {@link Key}. Equality proves nothing: evenly spaced points that are moved by one step
 * equal their neighbours, and so do parts that are numbered anew.
 *
 * <p>Other elements are paired only where there is no choice. Those that stay unpaired keep what
 * the program reads inexactly through {@link Digits}.
 */
final class Pairing {
  /** The positions on each side that share a fingerprint. */
  private record Group(List<Integer> from, List<Integer> to) {}

  private final CollectionBinding collection;
  private final Binding element;
  private final JsonNode stored;
  private final JsonNode written;
  private final String path;
  private final List<JsonNode> views = new ArrayList<>();
  private final boolean[] taken;

  /** By written position, the stored ones that it stands for. Only a set shows several as one. */
  private final Map<Integer, List<Integer>> partners = new HashMap<>();

  private final Map<Integer, Inventory> inventories = new HashMap<>();

  /** How many elements of each content the program's set had. */
  private @Nullable Map<Object, Integer> shownCounts;

  Pairing(CollectionBinding collection, JsonNode stored, JsonNode written, String path) {
    this.collection = collection;
    this.element = collection.element();
    this.stored = stored;
    this.written = written;
    this.path = path;
    stored.forEach(item -> views.add(element.view(item)));
    taken = new boolean[stored.size()];

    pairInstances();
    pairKeys();
    pairEqualValues();
    pairContainers();
    pairLoneEdit();
  }

  /** The stored elements that a written one stands for. It was read from the first. */
  List<JsonNode> partnersOf(int to) {
    return partners.getOrDefault(to, List.of()).stream().map(stored::get).toList();
  }

  List<JsonNode> unpairedStored() {
    return freeStored(from -> true).stream().map(stored::get).toList();
  }

  List<JsonNode> unpairedWritten() {
    return freeWritten(to -> true).stream().map(written::get).toList();
  }

  private void pairInstances() {
    List<Integer> passedOn = freeWritten(to -> written.get(to) instanceof PassedOn);
    groups(
            freeStored(from -> true),
            from -> Views.exactly(stored.get(from)),
            passedOn,
            to -> Views.exactly(((PassedOn) written.get(to)).origin()))
        .forEach(this::pairInOrder);
    if (collection.isSet()) {
      // An instance also stands for the twins that the set shows as one with it.
      for (Group twins :
          groups(
              freeStored(from -> true),
              this::storedContent,
              passedOn.stream().filter(partners::containsKey).toList(),
              this::writtenContent)) {
        if (showsAsOne(twins)) {
          pair(twins.from, twins.to.getFirst());
        }
      }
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
        pairInOrder(group);
      }
    }
  }

  /** Equality counts for what is no record, for a key in a set, and in a set that is as it was. */
  private void pairEqualValues() {
    boolean all = !element.holdsRecords() || isSameSet();
    for (Group group :
        groups(
            freeStored(from -> all || (collection.isSet() && isKeyed(views.get(from)))),
            this::storedContent,
            freeWritten(to -> !(written.get(to) instanceof PassedOn)),
            this::writtenContent)) {
      if (showsAsOne(group)) {
        pair(group.from, group.to.getFirst());
      } else if (leavesNoChoice(group)) {
        pairInOrder(group);
      }
    }
  }

  /** A set shows equal elements as one, but not records that only hold arrays which are alike. */
  private boolean showsAsOne(Group alike) {
    if (shownCounts == null) {
      Stream<JsonNode> shown =
          collection.isSet() ? collection.view(stored).valueStream() : Stream.empty();
      shownCounts = Views.counted(shown.map(item -> Views.content(element, item)).toList());
    }
    return shownCounts.getOrDefault(storedContent(alike.from.getFirst()), 0) == 1;
  }

  /** Of more equal values than were stored, any may be the old one. Each then gets its digits. */
  private boolean leavesNoChoice(Group group) {
    return group.from.equals(group.to)
        || ((group.to.size() <= group.from.size() || element.holdsFallbackEnum())
            && group.from.stream().map(i -> Views.exactly(stored.get(i))).distinct().count() == 1);
  }

  /** Whether this is a set that is {@linkplain Views#unchanged unchanged} but for its order. */
  private boolean isSameSet() {
    if (!collection.isSet()) {
      return false;
    }
    JsonNode view = collection.tracedView(stored);
    Map<Object, JsonNode> byContent = new HashMap<>();
    written.forEach(item -> byContent.put(Views.content(element, item), item));
    ArrayNode reordered = JsonNodeFactory.instance.arrayNode();
    view.forEach(item -> reordered.add(byContent.get(Views.content(element, item))));
    return view.size() == written.size() && Views.unchanged(collection, view, reordered);
  }

  /**
   * Pairs elements without a key that were rebuilt around a change to a collection inside them, so
   * that the keys in there can be matched. Apart from that they must be as they were, and in order.
   */
  private void pairContainers() {
    List<Integer> from = freeStored(i -> !isKeyed(views.get(i)));
    List<Integer> to = freeWritten(i -> !isKeyed(written.get(i)));
    List<Object> identities = from.stream().map(this::storedIdentity).toList();
    if (!element.holdsRecords()
        || !identities.equals(to.stream().map(this::writtenIdentity).toList())) {
      return;
    }
    boolean distinct = Set.copyOf(identities).size() == identities.size();
    Map<Object, Integer> holders = new HashMap<>();
    for (int i : from) {
      inventory(i).records().stream()
          .filter(record -> record.within() == null && record.binding().hasKey())
          .map(record -> record.keys().getFirst())
          .distinct()
          .forEach(key -> holders.merge(key, 1, Integer::sum));
    }
    for (int i = 0; i < from.size(); i++) {
      if (!(written.get(to.get(i)) instanceof PassedOn)
          && (holdsUnknown(from.get(i))
              ? isDecidedInside(from.get(i), to.get(i), holders)
              : distinct)) {
        pair(List.of(from.get(i)), to.get(i));
      }
    }
  }

  /**
   * Whether instances, and keys that no other candidate holds, decide where each unknown field in a
   * container goes. It then does not matter whether the container is the same one.
   */
  private boolean isDecidedInside(int from, int to, Map<Object, Integer> holders) {
    Inventory built = Inventory.of(element, written.get(to), path);
    List<Inventory.Nested> undecided =
        built.ofThoseThatLeft().add(element, stored.get(from), path).withUnknown().stream()
            .filter(r -> r.keys().isEmpty() || holders.getOrDefault(r.keys().getFirst(), 0) > 1)
            .toList();
    return built.firstResembled(undecided) == null;
  }

  /** One element that is rebuilt where it stands, and alone, is treated as a field would be. */
  private void pairLoneEdit() {
    List<Integer> from = freeStored(i -> true);
    if (from.size() == 1 && from.equals(freeWritten(i -> true)) && !holdsUnknown(from.getFirst())) {
      pair(from, from.getFirst());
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

  private void pairInOrder(Group group) {
    for (int i = 0; i < Math.min(group.from.size(), group.to.size()); i++) {
      pair(List.of(group.from.get(i)), group.to.get(i));
    }
  }

  private void pair(List<Integer> from, int to) {
    from.forEach(i -> taken[i] = true);
    partners.computeIfAbsent(to, i -> new ArrayList<>()).addAll(from);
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

  private Object storedContent(int from) {
    return Views.content(element, views.get(from));
  }

  private Object writtenContent(int to) {
    return Views.content(element, written.get(to));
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
    return element.holdsRecords() && !inventory(from).withUnknown().isEmpty();
  }

  private Inventory inventory(int from) {
    return inventories.computeIfAbsent(from, i -> Inventory.of(element, stored.get(i), path));
  }
}
