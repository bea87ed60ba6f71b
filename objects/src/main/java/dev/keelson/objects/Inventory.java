package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What some nodes hold, and which of it this program cannot see or cannot represent exactly. */
final class Inventory {
  /** A scalar, a set or a sorted map in a field, as this program sees it. */
  record Value(String field, Object view) {
    static Value of(String field, JsonNode view) {
      return new Value(field, Views.exactly(view));
    }
  }

  /**
   * Such a value as it is stored, and as this program sees it. Of a set or a map only the order and
   * the duplicates count here, since what is inside it has readings of its own.
   */
  record Reading(String path, JsonNode stored, JsonNode view) {
    Value value() {
      return Value.of(path, view);
    }

    /** The same in any field of this name, wherever its record is. */
    Value anywhere() {
      return Value.of(path.substring(path.lastIndexOf('.') + 1), view);
    }

    /** A decimal's scale is part of its value. */
    boolean isExact() {
      return stored.isBigDecimal() ? Views.identical(view, stored) : Views.sameValue(view, stored);
    }

    WrongTypeException uncertainValue() {
      return new WrongTypeException(
          ("this program reads the field %.200s inexactly, as %.80s, and cannot tell which stored"
                  + " value that is now. Widen the field's type, mark what identifies its record"
                  + " with @Key, or make one change in each put")
              .formatted(path, view));
    }
  }

  /** A set, or a map that is not sorted. */
  record Ordered(Binding binding, JsonNode node) {}

  /** A record that is passed on, and where to. */
  record Arrival(PassedOn instance, String path) {}

  /**
   * A record that is not passed on.
   *
   * @param within the nearest record around it that has a {@link Key}
   */
  record Nested(RecordBinding binding, JsonNode node, String path, @Nullable Nested within) {
    /** The keys of the records around it, outermost first, and then its own. */
    List<Object> keys() {
      List<Object> keys = within == null ? new ArrayList<>() : within.keys();
      if (binding.hasKey()) {
        keys.add(Views.key(binding, node));
      }
      return keys;
    }

    /** Equal for two records of which one may be the other, edited. */
    Object likeness() {
      return List.of(binding.name(), keys(), binding.hasKey() ? "" : path);
    }

    PartlyKnown partlyKnown() {
      return new PartlyKnown(binding, node, path, binding.unknownFields(node));
    }
  }

  private final BiPredicate<JsonNode, String> skips;
  private final List<Arrival> arrivals = new ArrayList<>();
  private final List<Nested> records = new ArrayList<>();
  private final List<Nested> withUnknown = new ArrayList<>();
  private final Set<String> recordNames = new HashSet<>();
  private final List<Supplier<Reading>> readings = new ArrayList<>();
  private final List<Ordered> ordered = new ArrayList<>();

  Inventory() {
    this((record, path) -> false);
  }

  /** One that leaves out some records, and all inside them. */
  Inventory(BiPredicate<JsonNode, String> skips) {
    this.skips = skips;
  }

  static Inventory of(Binding binding, JsonNode node, String path) {
    return new Inventory().add(binding, node, path);
  }

  /** One that leaves out the records which this one has passed on, at the paths where they are. */
  Inventory ofThoseThatLeft() {
    Set<Object> staying = new HashSet<>();
    arrivals.forEach(a -> staying.add(List.of(Views.exactly(a.instance.origin()), a.path)));
    return new Inventory(
        (node, path) -> !staying.isEmpty() && staying.contains(List.of(Views.exactly(node), path)));
  }

  /**
   * Adds a node and all inside it. A record that is passed on is only listed as that.
   *
   * @throws WrongTypeException if it has a structure that the binding does not describe
   */
  Inventory add(Binding binding, JsonNode node, String path) {
    return addAll(binding, List.of(node), path);
  }

  Inventory addAll(Binding binding, Iterable<JsonNode> nodes, String path) {
    try {
      nodes.forEach(node -> add(binding, node, path, null));
    } catch (WrongTypeException e) {
      throw path.isEmpty() ? e : e.at("field " + path);
    }
    return this;
  }

  private void add(Binding binding, JsonNode node, String path, @Nullable Nested within) {
    boolean mayBeScalar = binding instanceof Scalar || binding instanceof OptionalBinding;
    if (node.isMissingNode() || node.isNull() || !(node.isContainerNode() || mayBeScalar)) {
      return;
    }
    switch (binding) {
      case Scalar scalar -> {
        if (node.isContainerNode()) {
          throw WrongTypeException.expected(scalar.description(), node);
        }
        Reading reading = new Reading(path, node, scalar.view(node));
        readings.add(() -> reading);
      }
      case OptionalBinding optional -> add(optional.content(), node, path, within);
      case SealedBinding family -> add(family.namedIn(node), node, path, within);
      case CollectionBinding collection -> {
        if (!node.isArray()) {
          throw WrongTypeException.expected("a list", node);
        }
        for (JsonNode item : node) {
          add(collection.element(), item, path, within);
        }
        if (collection.isSet()) {
          addOrder(collection, collection.asList(), node, path);
          ordered.add(new Ordered(collection, node));
        }
      }
      case MapBinding map -> {
        for (MapBinding.Entry entry : map.entries(node).values()) {
          add(map.key(), entry.key(), path, within);
          add(map.value(), entry.value(), path, within);
        }
        if (map.isSorted()) {
          addOrder(map, map.unsorted(), node, path);
        } else {
          ordered.add(new Ordered(map, node));
        }
      }
      case RecordBinding record when node instanceof PassedOn instance ->
          arrivals.add(new Arrival(instance, path));
      case RecordBinding record when skips.test(node, path) -> {}
      case RecordBinding record -> {
        record.checkIsVersion(node);
        addName(record);
        Nested nested = new Nested(record, node, path, within);
        records.add(nested);
        if (!record.unknownFields(node).isEmpty()) {
          withUnknown.add(nested);
        }
        Nested around = record.hasKey() ? nested : within;
        for (RecordField field : record.fields()) {
          String inner = PartlyKnown.pathOf(path, field.name());
          add(field.binding(), node.path(field.name()), inner, around);
        }
      }
    }
  }

  /** It decodes the whole node, and most inventories are never asked for their readings. */
  private void addOrder(Binding binding, Binding inStoredOrder, JsonNode node, String path) {
    readings.add(() -> new Reading(path, inStoredOrder.view(node), binding.view(node)));
  }

  void addName(RecordBinding record) {
    recordNames.add(record.name());
  }

  void addNames(Inventory other) {
    recordNames.addAll(other.recordNames);
  }

  List<Arrival> arrivals() {
    return arrivals;
  }

  List<Nested> records() {
    return records;
  }

  /** The records that have unknown fields. */
  List<Nested> withUnknown() {
    return withUnknown;
  }

  List<PartlyKnown> partlyKnown() {
    return withUnknown.stream().map(Nested::partlyKnown).toList();
  }

  List<Reading> readings() {
    return readings.stream().map(Supplier::get).toList();
  }

  List<Ordered> ordered() {
    return ordered;
  }

  boolean has(RecordBinding record) {
    return recordNames.contains(record.name());
  }

  /** The first of some stored records of which one that is listed here may be an edit. */
  @Nullable Nested firstResembled(List<Nested> stored) {
    List<Nested> candidates = stored.stream().filter(record -> has(record.binding)).toList();
    if (candidates.isEmpty()) {
      return null;
    }
    Set<Object> here = new HashSet<>();
    records.forEach(record -> here.add(record.likeness()));
    return candidates.stream().filter(r -> here.contains(r.likeness())).findFirst().orElse(null);
  }
}
