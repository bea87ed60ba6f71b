package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Applies a program's edit to an object of which the program may see only a part.
 *
 * <p>It is a three-way merge of the stored node, the program's {@linkplain Binding#view view} of
 * it, and the node that the program writes. Where the last two agree, the stored node stays. A
 * nested record that changed keeps its unknown fields only if its {@link Key} shows that it is the
 * same thing. Otherwise it counts as one record removed and one added.
 *
 * <p>A removed record takes its unknown fields with it. But if the same write adds a record of that
 * type, anywhere in the object, then it may have been edited or moved, and the write is refused.
 */
final class Merge {
  private final Inventory removed = new Inventory();
  private final Inventory added = new Inventory();

  private final Predicate<RecordBinding> reusesEvery;
  private final Predicate<RecordBinding> rebuildsAny;

  private Merge(Edit edit) {
    reusesEvery = memoize(edit::reusesEvery);
    rebuildsAny = memoize(edit::rebuildsAny);
  }

  private static Predicate<RecordBinding> memoize(Predicate<RecordBinding> question) {
    Map<RecordBinding, Boolean> answers = new HashMap<>();
    return kind -> answers.computeIfAbsent(kind, question::test);
  }

  /** The fields to store for an object. See {@link ObjectCodec#encodeOver}. */
  static ObjectNode object(Edit edit, ObjectNode stored, Consumer<PartlyKnown> onRemoved) {
    RecordBinding record = edit.type();
    ObjectNode written = record.write(edit.after(), 0);
    JsonNode view = record.view(stored);
    if (Views.identical(view, stored)) {
      return written;
    }
    record.checkIsVersion(stored);
    Merge merge = new Merge(edit);
    ObjectNode merged = merge.fields(record, stored, view, written, "");
    merge.checkRemovalsAreCertain();
    merge.removed.partlyKnown().forEach(onRemoved);
    return merged;
  }

  private void checkRemovalsAreCertain() {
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
  }

  private ObjectNode fields(
      RecordBinding record, JsonNode stored, JsonNode view, JsonNode written, String path) {
    ObjectNode merged = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) stored);
    for (RecordBinding.Field field : record.fields()) {
      JsonNode before = stored.path(field.name());
      JsonNode after = written.path(field.name());
      // The constructor may have changed what was read. A default that it supplied gets stored.
      boolean unchanged =
          Views.identical(view.path(field.name()), after)
              && (!before.isMissingNode() || Views.identical(field.binding().view(before), after));
      if (!unchanged) {
        String fieldPath = PartlyKnown.pathOf(path, field.name());
        merged.set(field.name(), node(field.binding(), before, after, fieldPath));
      }
    }
    return merged;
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
    try {
      removed.add(binding, stored, path);
    } catch (WrongTypeException e) {
      throw e.at("field " + path);
    }
    added.add(binding, written, path);
    return written;
  }

  private JsonNode nested(RecordBinding record, JsonNode stored, JsonNode written, String path) {
    record.checkIsVersion(stored);
    JsonNode view = record.view(stored);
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
      if (carriesUnknown) {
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
        added.add(map.value(), after.value(), path);
        merged.add(after);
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
    Pairing pairing = new Pairing(collection, stored, written, path);
    pairing.checkReordering(reusesEvery, rebuildsAny);
    ArrayNode merged = JsonNodeFactory.instance.arrayNode(written.size());
    for (int to = 0; to < written.size(); to++) {
      List<JsonNode> partners = pairing.partnersOf(to);
      if (partners.isEmpty()) {
        merged.add(replace(element, Binding.NOTHING, written.get(to), path));
      }
      for (JsonNode partner : partners) {
        merged.add(node(element, partner, written.get(to), path));
      }
    }
    pairing.unpaired().forEach(gone -> replace(element, gone, Binding.NOTHING, path));
    return merged;
  }
}
