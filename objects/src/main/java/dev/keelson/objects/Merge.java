package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.Inventory.Nested;
import dev.keelson.objects.Inventory.Reading;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Applies a program's edit to an object of which the program may see only a part.
 *
 * <p>It is a three-way merge of the stored node, the program's {@linkplain Binding#view view} of
 * it, and the node that the program writes. A written record gets unknown fields in three ways:
 *
 * <ul>
 *   <li>It is in a field or map entry whose value has not changed, so the stored node stays.
 *   <li>It is an instance that the program read and {@linkplain PassedOn passes on}, from anywhere.
 *   <li>It is in the place of a stored record with the same {@link Key}.
 * </ul>
 *
 * <p>What a constructor made of the stored values is written too, like any change.
 *
 * <p>Any other record is new, and one that is left out takes its unknown fields with it. If one
 * write does both for a type, the new record may be the old one edited, and the write is refused.
 * So it is if the new one takes the place of one that is passed on elsewhere, or shares its key.
 */
final class Merge {
  private record Place(Binding binding, JsonNode stored, String path) {}

  private final List<Place> vacated = new ArrayList<>();

  private final Inventory added = new Inventory();

  private Merge() {}

  /** The fields to store for an object. See {@link ObjectCodec#encodeOver}. */
  static ObjectNode object(
      RecordBinding record, JsonNode stored, ObjectNode written, Consumer<PartlyKnown> onRemoved) {
    if (written instanceof PassedOn instance && !Views.identical(instance.origin(), stored)) {
      ObjectNode copy = instance.whole();
      lostToCopy(record, stored, copy, "").forEach(onRemoved);
      return copy;
    }
    return record(record, stored, written, onRemoved);
  }

  /**
   * The records with unknown fields that go when an instance that was read elsewhere, or earlier,
   * replaces a stored one. Throws if it has others of their type.
   */
  private static List<PartlyKnown> lostToCopy(
      RecordBinding record, JsonNode stored, JsonNode copy, String path) {
    Inventory source = Inventory.of(record, copy, path);
    Map<Object, Integer> brought = new HashMap<>();
    source.partlyKnown().forEach(part -> brought.merge(part.fingerprint(), 1, Integer::sum));
    List<PartlyKnown> lost = new ArrayList<>();
    for (PartlyKnown own : Inventory.of(record, stored, path).partlyKnown()) {
      if (brought.merge(own.fingerprint(), -1, Integer::sum) >= 0) {
        continue;
      } else if (source.has(own.binding())) {
        throw own.refusal(
            "the value was read from elsewhere, or before that field changed. To keep this"
                + " object's own, build a new record");
      }
      lost.add(own);
    }
    return lost;
  }

  /** The next version of a stored record. */
  static ObjectNode record(
      RecordBinding record, JsonNode stored, ObjectNode written, Consumer<PartlyKnown> onRemoved) {
    JsonNode view = record.tracedView(stored);
    if (Views.sameBytes(view, stored) && !Unordered.isIn(written)) {
      return Views.unchanged(record, view, written) && Views.sameBytes(written, stored)
          ? JsonNodeFactory.instance.objectNode().setAll((ObjectNode) stored)
          : (ObjectNode) PassedOn.restoreParts(written);
    }
    record.checkIsVersion(stored);
    Unordered.arrangeAll(record, stored, view, written);
    Merge merge = new Merge();
    ObjectNode merged = merge.fields(record, stored, view, written, "");
    List<PartlyKnown> removed = merge.certainRemovals();
    if (!Views.readsAs(record, merged, written)) {
      throw new WrongTypeException(
          "with the stored fields that this program lacks or reads inexactly, this %s would not read back as it is written"
              .formatted(record.name()));
    }
    removed.forEach(onRemoved);
    return merged;
  }

  /** The records with unknown fields that have left the object. Throws if one may not have. */
  private List<PartlyKnown> certainRemovals() {
    Map<Object, Deque<PassedOn>> arrivals = new HashMap<>();
    for (Inventory.Arrival arrival : added.arrivals()) {
      PassedOn record = arrival.instance();
      arrivals.computeIfAbsent(Views.exactly(record.origin()), k -> new ArrayDeque<>()).add(record);
    }
    Inventory removed =
        new Inventory(
            (node, path) ->
                arrivals.get(Views.exactly(node)) instanceof Deque<?> moved
                    && moved.poll() != null);
    vacated.forEach(place -> removed.add(place.binding, place.stored, place.path));
    // The rest are copies, or come from elsewhere, or were read before a change that they lack.
    arrivals.values().stream()
        .flatMap(Deque::stream)
        .forEach(record -> added.addNames(Inventory.of(record.binding(), record.origin(), "")));
    for (PartlyKnown record : removed.partlyKnown()) {
      if (added.has(record.binding())) {
        throw record.uncertainMatch();
      }
    }
    Set<Inventory.Value> rounded = new HashSet<>();
    added.readings().stream().filter(Reading::isExact).forEach(r -> rounded.add(r.anywhere()));
    for (Reading reading : removed.readings()) {
      if (!reading.isExact() && rounded.contains(reading.anywhere())) {
        throw reading.uncertainValue();
      }
    }
    return removed.partlyKnown();
  }

  private ObjectNode fields(
      RecordBinding record, JsonNode stored, JsonNode view, JsonNode written, String path) {
    ObjectNode merged = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) stored);
    ObjectNode trial = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) written);
    for (RecordField field : record.fields()) {
      Binding binding = field.binding();
      JsonNode before = stored.path(field.name());
      JsonNode after = written.path(field.name());
      if (Views.identical(before, after) && !PassedOn.isOrHoldsOne(after)) {
        continue;
      }
      String fieldPath = PartlyKnown.pathOf(path, field.name());
      if (Views.unchanged(binding, view.path(field.name()), after)) {
        if (Views.showsAsStored(binding, after, before)
            || Views.content(binding, after).equals(Views.content(binding, before))) {
          continue;
        } else if (Views.readsAs(binding, before, after)) {
          if (!before.isMissingNode()) {
            merged.set(field.name(), asConstructed(binding, before, fieldPath));
          }
          continue;
        }
        // The constructor changed it, perhaps by sorting or dropping records that it sees in part.
        // They stay if it will do the same again.
        if (!Inventory.of(binding, before, fieldPath).partlyKnown().isEmpty()) {
          if (Views.readsAs(record, trial.set(field.name(), before), written)) {
            continue;
          }
          trial.set(field.name(), after);
        }
      }
      merged.set(field.name(), node(binding, before, after, fieldPath));
    }
    if (merged.size() > stored.size()) {
      // Beside a new field that it lacks, an older tool would take an absent one for a rename.
      for (RecordField field : record.fields()) {
        merged.putIfAbsent(
            field.name(),
            field.hasPrimitiveForm() ? NullNode.getInstance() : written.get(field.name()));
      }
    }
    return merged;
  }

  /** A stored node that the program has not changed, with what its constructors made of it. */
  private JsonNode asConstructed(Binding binding, JsonNode stored, String path) {
    if (!binding.holdsRecords() || !stored.isContainerNode()) {
      return stored;
    }
    return switch (binding) {
      case Scalar scalar -> stored;
      case OptionalBinding optional -> asConstructed(optional.content(), stored, path);
      case SealedBinding family -> asConstructed(family.namedIn(stored), stored, path);
      case RecordBinding record -> {
        JsonNode view = record.tracedView(stored);
        yield Views.identical(view, stored) ? stored : fields(record, stored, view, view, path);
      }
      case CollectionBinding collection -> {
        ArrayNode items = JsonNodeFactory.instance.arrayNode(stored.size());
        stored.forEach(item -> items.add(asConstructed(collection.element(), item, path)));
        yield items;
      }
      case MapBinding map ->
          map.node(
              map.entries(stored).values().stream()
                  .map(
                      e ->
                          new MapBinding.Entry(
                              e.key(), asConstructed(map.value(), e.value(), path)))
                  .toList());
    };
  }

  private JsonNode node(Binding binding, JsonNode stored, JsonNode written, String path) {
    if (!stored.isContainerNode() && !written.isContainerNode()) {
      // A constructor may hide a stored value, so that writing that very value is a change.
      return !stored.isMissingNode() && Views.identical(binding.view(stored), written)
          ? stored
          : written;
    }
    if (!stored.isContainerNode() || !written.isContainerNode()) {
      return replace(binding, stored, written, path);
    }
    return switch (binding) {
      case Scalar scalar -> replace(scalar, stored, written, path);
      case OptionalBinding optional -> node(optional.content(), stored, written, path);
      case CollectionBinding collection -> elements(collection, stored, written, path);
      case MapBinding map -> entries(map, stored, written, path);
      case RecordBinding record -> nested(record, stored, written, path);
      case SealedBinding family ->
          family.namedIn(stored).equals(family.namedIn(written))
              ? nested(family.namedIn(stored), stored, written, path)
              : replace(family, stored, written, path);
    };
  }

  private JsonNode replace(Binding binding, JsonNode stored, JsonNode written, String path) {
    List<JsonNode> all = List.of(stored);
    return arrive(binding, written, vacate(binding, all, all, List.of(written), path), path);
  }

  private JsonNode arrive(Binding binding, JsonNode written, Digits digits, String path) {
    JsonNode exact = digits.restore(binding, written, path);
    added.add(binding, exact, path);
    return PassedOn.restore(exact);
  }

  /**
   * Notes what goes from a field or collection, and returns its digits for what comes.
   *
   * @param stored what else a record that comes may be an edit of, if it has the same key
   */
  private Digits vacate(
      Binding binding,
      Iterable<JsonNode> stored,
      List<JsonNode> gone,
      List<JsonNode> coming,
      String path) {
    gone.forEach(item -> vacated.add(new Place(binding, item, path)));
    Inventory built = new Inventory().addAll(binding, coming, path);
    Inventory left = built.ofThoseThatLeft().addAll(binding, gone, path);
    if (!built.records().isEmpty()) {
      // That the stored one is passed on too does not show that the new one is another.
      List<Nested> doubtful = new ArrayList<>(left.withUnknown());
      Inventory all = new Inventory().addAll(binding, stored, path);
      all.withUnknown().stream().filter(one -> one.binding().hasKey()).forEach(doubtful::add);
      if (built.firstResembled(doubtful) instanceof Nested record) {
        throw record.partlyKnown().uncertainMatch();
      }
    }
    return new Digits(left);
  }

  private JsonNode nested(RecordBinding record, JsonNode stored, JsonNode written, String path) {
    record.checkIsVersion(stored);
    JsonNode view = record.tracedView(stored);
    Unordered.arrange(record, view, written);
    boolean sameIdentity = Views.identity(record, view).equals(Views.identity(record, written));
    if (written instanceof PassedOn instance) {
      if (Views.identical(instance.origin(), stored)) {
        return fields(record, stored, view, written, path);
      }
      // It is another record, unless it has the same key and unknown fields and is only outdated.
      if (!record.hasKey()
          || !sameIdentity
          || !record.unknownPart(instance.origin()).equals(record.unknownPart(stored))) {
        return replace(record, stored, written, path);
      }
      JsonNode copy = PassedOn.restore(instance);
      lostToCopy(record, stored, copy, path)
          .forEach(lost -> vacated.add(new Place(lost.binding(), lost.stored(), lost.path())));
      return copy;
    }
    boolean certain =
        sameIdentity
            && (record.hasKey()
                || Views.content(record, view).equals(Views.content(record, written)));
    if (!certain) {
      boolean carriesUnknown =
          sameIdentity
              ? !record.unknownFields(stored).isEmpty()
              : !Inventory.of(record, stored, path).partlyKnown().isEmpty();
      if (carriesUnknown) {
        return replace(record, stored, written, path);
      }
      added.addName(record);
    }
    return fields(record, stored, view, written, path);
  }

  private JsonNode entries(MapBinding map, JsonNode stored, JsonNode written, String path) {
    Map<Object, MapBinding.Entry> before = map.entries(stored);
    Unordered.arrangeKeys(map, stored, written);
    Map<Object, MapBinding.Entry> after = map.entries(written);
    List<JsonNode> gone = valuesOnlyIn(before, after);
    Digits digits = vacate(map.value(), gone, gone, valuesOnlyIn(after, before), path);
    List<MapBinding.Entry> merged = new ArrayList<>();
    after.forEach(
        (key, entry) ->
            merged.add(
                before.get(key) instanceof MapBinding.Entry old
                    ? new MapBinding.Entry(
                        old.key(), node(map.value(), old.value(), entry.value(), path))
                    : new MapBinding.Entry(
                        entry.key(), arrive(map.value(), entry.value(), digits, path))));
    return map.node(merged);
  }

  private static List<JsonNode> valuesOnlyIn(
      Map<Object, MapBinding.Entry> map, Map<Object, MapBinding.Entry> other) {
    return map.entrySet().stream()
        .filter(entry -> !other.containsKey(entry.getKey()))
        .map(entry -> entry.getValue().value())
        .toList();
  }

  private JsonNode elements(
      CollectionBinding collection, JsonNode stored, JsonNode written, String path) {
    if (!stored.isArray()) {
      throw WrongTypeException.expected("a list", stored).at("field " + path);
    }
    JsonNode view = collection.tracedView(stored);
    Unordered.arrange(collection, view, written);
    if (Views.unchanged(collection, view, written)) {
      return asConstructed(collection, stored, path);
    }
    Binding element = collection.element();
    Pairing pairing;
    try {
      pairing = new Pairing(collection, stored, written, path);
    } catch (WrongTypeException e) {
      throw e.at("field " + path);
    }
    Digits digits =
        vacate(element, stored, pairing.unpairedStored(), pairing.unpairedWritten(), path);
    ArrayNode merged = JsonNodeFactory.instance.arrayNode(written.size());
    for (int to = 0; to < written.size(); to++) {
      List<JsonNode> partners = pairing.partnersOf(to);
      if (partners.isEmpty()) {
        merged.add(arrive(element, written.get(to), digits, path));
      } else {
        merged.add(node(element, partners.getFirst(), written.get(to), path));
        partners.stream().skip(1).forEach(twin -> merged.add(asConstructed(element, twin, path)));
      }
    }
    return merged;
  }
}
