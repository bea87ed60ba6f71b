package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 */
final class Merge {
  private record Place(Binding binding, JsonNode stored, String path) {}

  private final List<Place> vacated = new ArrayList<>();

  /** Stored elements that were paired with a changed one by a guess. */
  private final Inventory guessedAt = new Inventory();

  private final Inventory added = new Inventory();

  private Merge() {}

  /** The fields to store for an object. See {@link ObjectCodec#encodeOver}. */
  static ObjectNode object(
      RecordBinding record, JsonNode stored, ObjectNode written, Consumer<PartlyKnown> onRemoved) {
    if (!(written instanceof PassedOn instance)
        || record.unknownPart(instance.origin()).equals(record.unknownPart(stored))) {
      return record(record, stored, written, onRemoved);
    }
    record.checkIsVersion(stored);
    List<String> own = record.unknownFields(stored);
    if (!own.isEmpty()) {
      throw new PartlyKnown(record, stored, "", own)
          .refusal(
              "the value was read from elsewhere, or before that field changed. To keep this"
                  + " object's own, build a new record");
    }
    return record(record, stored, written, onRemoved).setAll(record.unknownPart(instance.origin()));
  }

  /** The next version of a stored record. */
  static ObjectNode record(
      RecordBinding record, JsonNode stored, ObjectNode written, Consumer<PartlyKnown> onRemoved) {
    JsonNode view = record.tracedView(stored);
    if (Views.identical(view, stored)) {
      return (ObjectNode) PassedOn.restoreParts(written);
    }
    record.checkIsVersion(stored);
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
    for (PassedOn record : added.passedOn()) {
      arrivals.computeIfAbsent(Views.exactly(record.origin()), k -> new ArrayDeque<>()).add(record);
    }
    Inventory removed =
        new Inventory(
            node ->
                arrivals.get(Views.exactly(node)) instanceof Deque<?> moved
                    && moved.poll() != null);
    for (Place place : vacated) {
      try {
        removed.add(place.binding, place.stored, place.path);
      } catch (WrongTypeException e) {
        throw e.at("field " + place.path);
      }
    }
    removed.addNumbers(guessedAt);
    // The rest are copies, or come from elsewhere, or were read before a change that they lack.
    arrivals.values().stream()
        .flatMap(Deque::stream)
        .forEach(record -> added.addNames(Inventory.of(record.binding(), record.origin(), "")));
    for (PartlyKnown record : removed.partlyKnown()) {
      if (added.has(record.binding())) {
        throw record.uncertainMatch();
      }
    }
    for (Inventory.Value value : removed.rounded()) {
      if (added.hasExactly(value)) {
        throw Inventory.uncertainValue(value);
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
      if (Views.unchanged(view.path(field.name()), after)) {
        if (Views.showsAsStored(binding, after, before)) {
          continue;
        } else if (Views.identical(binding.view(before), after)) {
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
      // Beside a new number that it lacks, an older tool would take an absent one for a rename.
      record.fields().stream()
          .filter(field -> field.binding().quantityKind() != null && !merged.has(field.name()))
          .forEach(field -> merged.putNull(field.name()));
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
    vacated.add(new Place(binding, stored, path));
    added.add(binding, written, path);
    return PassedOn.restore(written);
  }

  private JsonNode nested(RecordBinding record, JsonNode stored, JsonNode written, String path) {
    record.checkIsVersion(stored);
    JsonNode view = record.tracedView(stored);
    if (written instanceof PassedOn instance) {
      if (Views.identical(instance.origin(), stored)) {
        return fields(record, stored, view, written, path);
      }
      // It is another record, unless it has the same key and unknown fields and is only outdated.
      if (!record.hasKey()
          || !record.unknownPart(instance.origin()).equals(record.unknownPart(stored))) {
        return replace(record, stored, written, path);
      }
    }
    boolean sameIdentity = Views.identity(record, view).equals(Views.identity(record, written));
    boolean certain =
        sameIdentity
            && (record.hasKey()
                || Views.content(record, view).equals(Views.content(record, written)));
    if (!certain) {
      boolean carriesUnknown =
          sameIdentity
              ? !record.unknownFields(stored).isEmpty()
              : !Inventory.of(record, stored, path).partlyKnown().isEmpty();
      if (carriesUnknown || written instanceof PassedOn) {
        return replace(record, stored, written, path);
      }
      added.addName(record);
    }
    return fields(record, stored, view, written, path);
  }

  private JsonNode entries(MapBinding map, JsonNode stored, JsonNode written, String path) {
    Map<Object, MapBinding.Entry> before = map.entries(stored);
    List<MapBinding.Entry> merged = new ArrayList<>();
    for (Map.Entry<Object, MapBinding.Entry> entry : map.entries(written).entrySet()) {
      MapBinding.Entry after = entry.getValue();
      MapBinding.Entry old = before.remove(entry.getKey());
      if (old == null) {
        JsonNode value = replace(map.value(), Binding.NOTHING, after.value(), path);
        merged.add(new MapBinding.Entry(after.key(), value));
      } else {
        JsonNode value = node(map.value(), old.value(), after.value(), path);
        merged.add(new MapBinding.Entry(old.key(), value));
      }
    }
    before.values().forEach(gone -> replace(map.value(), gone.value(), Binding.NOTHING, path));
    return map.node(merged);
  }

  private JsonNode elements(
      CollectionBinding collection, JsonNode stored, JsonNode written, String path) {
    if (!stored.isArray()) {
      throw WrongTypeException.expected("a list", stored).at("field " + path);
    }
    Binding element = collection.element();
    Pairing pairing;
    try {
      pairing = new Pairing(collection, stored, written, path);
    } catch (WrongTypeException e) {
      throw e.at("field " + path);
    }
    ArrayNode merged = JsonNodeFactory.instance.arrayNode(written.size());
    for (int to = 0; to < written.size(); to++) {
      Pairing.Partners partners = pairing.partnersOf(to);
      if (partners.stored().isEmpty()) {
        merged.add(replace(element, Binding.NOTHING, written.get(to), path));
      }
      for (JsonNode partner : partners.stored()) {
        JsonNode item = node(element, partner, written.get(to), path);
        if (partners.guessed()) {
          // It may really be another element, edited or replaced.
          added.addNames(Inventory.of(element, written.get(to), path));
          if (!Views.identical(item, partner)) {
            guessedAt.add(element, partner, path);
            added.addNumbers(Inventory.of(element, item, path));
          }
        }
        merged.add(item);
      }
    }
    pairing.unpaired().forEach(gone -> replace(element, gone, Binding.NOTHING, path));
    return merged;
  }
}
