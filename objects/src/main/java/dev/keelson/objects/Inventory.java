package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** What some nodes hold, and which of it this program cannot see or cannot represent exactly. */
final class Inventory {
  /** A scalar in a field, as this program sees it. */
  record Value(String path, JsonNode view) {}

  private final Predicate<JsonNode> skips;
  private final List<PassedOn> passedOn = new ArrayList<>();
  private final List<PartlyKnown> partlyKnown = new ArrayList<>();
  private final Set<String> recordNames = new HashSet<>();
  private final Set<Value> exact = new HashSet<>();

  /** Whole numbers and names that the program reads as others. To mix two up is a wrong answer. */
  private final Set<Value> rounded = new HashSet<>();

  /** Fractions that it reads with fewer digits. Two that it reads alike are all but equal. */
  private final Set<Value> shortened = new HashSet<>();

  Inventory() {
    this(record -> false);
  }

  /** One that leaves out some records, and all inside them. */
  Inventory(Predicate<JsonNode> skips) {
    this.skips = skips;
  }

  static Inventory of(Binding binding, JsonNode node, String path) {
    Inventory inventory = new Inventory();
    inventory.add(binding, node, path);
    return inventory;
  }

  /**
   * Adds a node and all inside it. A record that is passed on is only listed as that.
   *
   * @throws WrongTypeException if it has a structure that the binding does not describe
   */
  void add(Binding binding, JsonNode node, String path) {
    boolean mayBeScalar = binding instanceof Scalar || binding instanceof OptionalBinding;
    if (node.isMissingNode() || !(node.isContainerNode() || mayBeScalar)) {
      return;
    }
    switch (binding) {
      case Scalar scalar -> addScalar(scalar, node, path);
      case OptionalBinding optional -> add(optional.content(), node, path);
      case SealedBinding family -> add(family.namedIn(node), node, path);
      case CollectionBinding collection -> {
        if (!node.isArray()) {
          throw WrongTypeException.expected("a list", node);
        }
        for (JsonNode item : node) {
          add(collection.element(), item, path);
        }
      }
      case MapBinding map -> {
        for (MapBinding.Entry entry : map.entries(node).values()) {
          add(map.value(), entry.value(), path);
        }
      }
      case RecordBinding record when node instanceof PassedOn instance -> passedOn.add(instance);
      case RecordBinding record when skips.test(node) -> {}
      case RecordBinding record -> {
        record.checkIsVersion(node);
        addName(record);
        List<String> unknown = record.unknownFields(node);
        if (!unknown.isEmpty()) {
          partlyKnown.add(new PartlyKnown(record, node, path, unknown));
        }
        for (RecordField field : record.fields()) {
          add(field.binding(), node.path(field.name()), PartlyKnown.pathOf(path, field.name()));
        }
      }
    }
  }

  private void addScalar(Scalar scalar, JsonNode node, String path) {
    if (node.isContainerNode()) {
      throw WrongTypeException.expected(scalar.description(), node);
    }
    JsonNode view = scalar.view(node);
    boolean isFraction = view.isDouble() && node.isFloatingPointNumber();
    (Views.sameValue(view, node) ? exact : isFraction ? shortened : rounded)
        .add(new Value(path, view));
  }

  void addName(RecordBinding record) {
    recordNames.add(record.name());
  }

  void addNames(Inventory other) {
    recordNames.addAll(other.recordNames);
  }

  void addNumbers(Inventory other) {
    exact.addAll(other.exact);
    rounded.addAll(other.rounded);
  }

  List<PassedOn> passedOn() {
    return passedOn;
  }

  List<PartlyKnown> partlyKnown() {
    return partlyKnown;
  }

  Set<Value> rounded() {
    return rounded;
  }

  Set<Value> shortened() {
    return shortened;
  }

  Set<Value> exact() {
    return exact;
  }

  boolean has(RecordBinding record) {
    return recordNames.contains(record.name());
  }

  boolean hasExactly(Value value) {
    return exact.contains(value);
  }

  static WrongTypeException uncertainValue(Value value) {
    return new WrongTypeException(
        ("this program reads the field %.200s inexactly, as %.80s, and cannot tell which stored"
                + " value that is now. Widen the field's type, or make one change in each put")
            .formatted(value.path(), value.view()));
  }
}
