package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Pairs the stored elements of a list or set with those that a program writes.
 *
 * <p>Equal elements are paired first, then those with one {@linkplain Views#identity identity}, and
 * then the rest in order if there are as many on each side. {@link Merge} judges whether a changed
 * element may keep its unknown fields. This class refuses where even equality proves nothing.
 */
final class Pairing {
  private static final int UNPAIRED = -1;

  /** The free positions on each side that share a fingerprint. */
  private record Group(List<Integer> from, List<Integer> to) {}

  private final CollectionBinding collection;
  private final Binding element;
  private final JsonNode stored;
  private final JsonNode written;
  private final String path;
  private final List<JsonNode> views = new ArrayList<>();
  private final boolean[] taken;
  private final int[] partner;

  /** For a set, the other stored elements that the program sees as this one. */
  private final Map<Integer, List<Integer>> twins = new HashMap<>();

  /** Stored elements that only their order tells apart. */
  private final List<Integer> lookalikes = new ArrayList<>();

  Pairing(CollectionBinding collection, JsonNode stored, JsonNode written, String path) {
    this.collection = collection;
    this.element = collection.element();
    this.stored = stored;
    this.written = written;
    this.path = path;
    stored.forEach(item -> views.add(element.view(item)));
    taken = new boolean[stored.size()];
    partner = new int[written.size()];
    Arrays.fill(partner, UNPAIRED);

    groups(view -> Views.content(element, view)).forEach(this::pairEqual);
    int[] equal = partner.clone();
    for (Group group : groups(view -> Views.identity(element, view))) {
      pairChanged(group);
    }
    checkEqualityIsNoAccident(equal);
    for (Group rest : groups(view -> true)) {
      if (rest.from.size() == rest.to.size()) {
        pairInOrder(rest);
      }
    }
  }

  /**
   * Refuses a new order that may be something else. Arithmetic can give one: symmetric points that
   * are mirrored equal those points reversed, and evenly spaced ones that are moved by one step and
   * lose the last equal those points without the first. So records of numbers alone count as
   * reordered only if the program hands back the instances that it read.
   */
  void checkReordering(Predicate<RecordBinding> reusesEvery, Predicate<RecordBinding> rebuildsAny) {
    boolean reordered = !collection.isSet() && !keepsOrder();
    if (reordered) {
      refuseIfAnythingIsHidden(lookalikes);
    } else if (!shiftsAny()) {
      return;
    }
    Predicate<RecordBinding> isDoubtful =
        written.size() > stored.size() && !reordered ? rebuildsAny : reusesEvery.negate();
    List<Integer> paired = Arrays.stream(partner).filter(from -> from != UNPAIRED).boxed().toList();
    for (PartlyKnown record : inventory(paired).partlyKnown()) {
      RecordBinding kind = record.binding();
      if (!kind.hasKey() && isAllNumbers(kind.view(record.stored())) && isDoubtful.test(kind)) {
        throw record.uncertainMatch();
      }
    }
  }

  private static boolean isAllNumbers(JsonNode view) {
    return view.isContainerNode()
        ? view.valueStream().allMatch(Pairing::isAllNumbers)
        : view.isNumber() || view.isBoolean() || view.isNull();
  }

  /** The stored elements that the written one at this position stands for. */
  List<JsonNode> partnersOf(int to) {
    if (partner[to] == UNPAIRED) {
      return List.of();
    }
    return twins.getOrDefault(to, List.of(partner[to])).stream().map(stored::get).toList();
  }

  List<JsonNode> unpaired() {
    return IntStream.range(0, taken.length).filter(i -> !taken[i]).mapToObj(stored::get).toList();
  }

  /** The groups that have positions on both sides. */
  private List<Group> groups(Function<JsonNode, Object> fingerprint) {
    Map<Object, Group> groups = new LinkedHashMap<>();
    for (int from = 0; from < taken.length; from++) {
      if (!taken[from]) {
        Object key = fingerprint.apply(views.get(from));
        groups
            .computeIfAbsent(key, k -> new Group(new ArrayList<>(), new ArrayList<>()))
            .from
            .add(from);
      }
    }
    for (int to = 0; to < partner.length; to++) {
      Group group = partner[to] == UNPAIRED ? groups.get(fingerprint.apply(written.get(to))) : null;
      if (group != null) {
        group.to.add(to);
      }
    }
    return groups.values().stream().filter(group -> !group.to.isEmpty()).toList();
  }

  private void pairEqual(Group group) {
    if (collection.isSet()) {
      twins.put(group.to.getFirst(), group.from);
      group.from.forEach(from -> taken[from] = true);
    } else if (group.from.size() < group.to.size()) {
      refuseIfUnknown(group.from); // Which is the original, and which the copy?
    } else if (!areIdentical(group.from)) {
      if (group.from.size() == group.to.size()) {
        lookalikes.addAll(group.from);
      } else if (stored.size() == written.size()
          && new HashSet<>(group.from).containsAll(group.to)) {
        refuseIfUnknown(group.from);
        pairInOrder(new Group(group.to, group.to)); // The others were edited in place.
        return;
      } else {
        refuseIfAnythingIsHidden(group.from); // Which was removed?
      }
    }
    pairInOrder(group);
  }

  private void pairChanged(Group group) {
    // An identity that several share does not say which element this is.
    if (group.from.size() > 1 || group.to.size() > 1) {
      refuseIfUnknown(group.from);
    }
    if (group.from.size() == group.to.size()) {
      pairInOrder(group);
    }
  }

  /**
   * If some elements were edited, then others may have been too, into the old values of their
   * neighbours: think of evenly spaced points that are all moved by one step.
   */
  private void checkEqualityIsNoAccident(int[] equal) {
    if (groups(view -> true).isEmpty()) {
      return;
    }
    for (int to = 0; to < equal.length; to++) {
      if (equal[to] != UNPAIRED && (collection.isSet() || equal[to] != to)) {
        for (PartlyKnown record : inventory(List.of(equal[to])).partlyKnown()) {
          if (!record.binding().hasKey()) {
            throw record.uncertainMatch();
          }
        }
      }
    }
  }

  private void pairInOrder(Group group) {
    for (int i = 0; i < Math.min(group.from.size(), group.to.size()); i++) {
      partner[group.to.get(i)] = group.from.get(i);
      taken[group.from.get(i)] = true;
    }
  }

  private boolean keepsOrder() {
    int[] order = Arrays.stream(partner).filter(from -> from != UNPAIRED).toArray();
    return IntStream.range(1, order.length).allMatch(i -> order[i - 1] < order[i]);
  }

  /** Whether an insertion or removal may have left some element in the place of another. */
  private boolean shiftsAny() {
    return written.size() != stored.size()
        && IntStream.range(0, partner.length)
            .anyMatch(to -> partner[to] != UNPAIRED && (collection.isSet() || partner[to] != to));
  }

  private boolean areIdentical(List<Integer> positions) {
    JsonNode first = stored.get(positions.getFirst());
    return positions.stream().skip(1).allMatch(i -> Views.identical(first, stored.get(i)));
  }

  private void refuseIfUnknown(List<Integer> positions) {
    List<PartlyKnown> records = inventory(positions).partlyKnown();
    if (!records.isEmpty()) {
      throw records.getFirst().uncertainMatch();
    }
  }

  private void refuseIfAnythingIsHidden(List<Integer> positions) {
    refuseIfUnknown(positions);
    Set<Inventory.Value> rounded = inventory(positions).rounded();
    if (!rounded.isEmpty()) {
      throw Inventory.uncertainValue(rounded.iterator().next());
    }
  }

  private Inventory inventory(List<Integer> positions) {
    Inventory inventory = new Inventory();
    positions.forEach(i -> inventory.add(element, stored.get(i), path));
    return inventory;
  }
}
