package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the nodes that a program sees and writes. Comparing its records instead would trust
 * their {@code equals}, which may leave fields out.
 */
final class Views {
  private Views() {}

  /** Stricter than {@link #identical}: it tells an {@link EmptyNumber} from a plain null. */
  static boolean sameBytes(JsonNode a, JsonNode b) {
    return identical(a, b) && Arrays.equals(CborOutput.bytesOf(a), CborOutput.bytesOf(b));
  }

  /** Whether two nodes are equal, where order and a decimal's scale count. */
  static boolean identical(JsonNode a, JsonNode b) {
    if (a.getNodeType() != b.getNodeType() || a.size() != b.size()) {
      return false;
    }
    if (!a.isContainerNode()) {
      return scalar(a).equals(scalar(b));
    }
    Iterator<String> names = a.fieldNames();
    Iterator<String> otherNames = b.fieldNames();
    Iterator<JsonNode> others = b.elements();
    for (JsonNode item : a) {
      if ((a.isObject() && !names.next().equals(otherNames.next()))
          || !identical(item, others.next())) {
        return false;
      }
    }
    return true;
  }

  /** A key for hash tables that is equal for {@linkplain #identical identical} nodes. */
  static Object exactly(JsonNode node) {
    return new Exactly(node);
  }

  private record Exactly(JsonNode node) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Exactly that && identical(node, that.node);
    }

    @Override
    public int hashCode() {
      return hash(node);
    }

    /** A node's own hash adds up those of its fields, which crowds a grid of points together. */
    private static int hash(JsonNode node) {
      int hash = node.isContainerNode() ? 1 : scalar(node).hashCode();
      for (JsonNode part : node) {
        hash = hash * 0x9E3779B1 + hash(part);
      }
      return hash;
    }
  }

  /**
   * Whether the program writes what it read: an identical value, in which each record that it
   * passes on is where it was, and no others can have changed places unseen.
   *
   * @param view a {@linkplain Binding#tracedView traced view}
   */
  static boolean unchanged(Binding binding, JsonNode view, JsonNode written) {
    return identical(view, written) && haveSameOrigins(binding, view, written);
  }

  private static boolean haveSameOrigins(Binding binding, JsonNode view, JsonNode written) {
    if (!binding.holdsRecords() || !view.isContainerNode()) {
      return true;
    } else if (written instanceof PassedOn record
        && !(view instanceof PassedOn read && identical(read.origin(), record.origin()))) {
      return false;
    }
    return switch (binding) {
      case Scalar scalar -> true;
      case OptionalBinding optional -> haveSameOrigins(optional.content(), view, written);
      case SealedBinding family -> haveSameOrigins(family.namedIn(view), view, written);
      case RecordBinding record ->
          record.fields().stream()
              .allMatch(
                  f -> haveSameOrigins(f.binding(), view.get(f.name()), written.get(f.name())));
      case MapBinding map -> {
        Iterator<MapBinding.Entry> others = map.entries(written).values().iterator();
        yield map.entries(view).values().stream()
            .allMatch(entry -> haveSameOrigins(map.value(), entry.value(), others.next().value()));
      }
      case CollectionBinding collection ->
          IntStream.range(0, view.size())
                  .allMatch(i -> haveSameOrigins(collection.element(), view.get(i), written.get(i)))
              && !mayHaveChangedPlaces(collection.element(), view, written);
    };
  }

  /**
   * Whether elements with different unknown fields were rebuilt, and have no key. Points that are
   * mirrored, and then listed in the old direction, equal those that were read.
   */
  private static boolean mayHaveChangedPlaces(Binding element, JsonNode view, JsonNode written) {
    Map<Object, Integer> keys = new HashMap<>();
    view.forEach(item -> keys.merge(identity(element, item), 1, Integer::sum));
    Set<List<Object>> unknown = new HashSet<>();
    for (int i = 0; i < view.size(); i++) {
      boolean hasOwnKey =
          element.recordIn(view.get(i)) instanceof RecordBinding record
              && record.hasKey()
              && keys.getOrDefault(identity(element, view.get(i)), 0) == 1;
      if (view.get(i).isContainerNode() && !hasOwnKey && !(written.get(i) instanceof PassedOn)) {
        List<Object> parts = new ArrayList<>();
        addUnknownOfRebuilt(view.get(i), written.get(i), parts);
        unknown.add(parts);
      }
    }
    return unknown.size() > 1;
  }

  private static void addUnknownOfRebuilt(JsonNode view, JsonNode written, List<Object> parts) {
    if (written instanceof PassedOn) {
      return;
    }
    if (view instanceof PassedOn read && !read.binding().unknownFields(read.origin()).isEmpty()) {
      parts.add(exactly(read.binding().unknownPart(read.origin())));
    }
    Iterator<JsonNode> views = view.elements();
    written.forEach(part -> addUnknownOfRebuilt(views.next(), part, parts));
  }

  /** Whether a view is the stored node without its unknown fields, and otherwise unchanged. */
  static boolean showsAsStored(Binding binding, JsonNode view, JsonNode stored) {
    if (!binding.holdsRecords() || !view.isContainerNode()) {
      return identical(view, stored);
    } else if (binding instanceof OptionalBinding optional) {
      return showsAsStored(optional.content(), view, stored);
    } else if (binding instanceof CollectionBinding collection) {
      boolean same = stored.isArray() && stored.size() == view.size();
      for (int i = 0; same && i < view.size(); i++) {
        same = showsAsStored(collection.element(), view.get(i), stored.get(i));
      }
      return same;
    } else if (binding.recordIn(view) instanceof RecordBinding record) {
      boolean same =
          stored.isObject()
              && view.path(SealedBinding.TYPE_FIELD).equals(stored.path(SealedBinding.TYPE_FIELD));
      for (RecordField field : record.fields()) {
        same =
            same
                && showsAsStored(
                    field.binding(), view.path(field.name()), stored.path(field.name()));
      }
      return same;
    }
    return identical(view, stored);
  }

  /** Whether a program that reads this stored node gets the value that it wrote. */
  static boolean readsAs(Binding binding, JsonNode stored, JsonNode written) {
    JsonNode view = binding.view(stored);
    return identical(view, written) || content(binding, view).equals(content(binding, written));
  }

  /** Whether two scalars are equal, whatever types hold their numbers. */
  static boolean sameValue(JsonNode a, JsonNode b) {
    return (isFinite(a) && isFinite(b))
        ? a.decimalValue().compareTo(b.decimalValue()) == 0
        : identical(a, b);
  }

  private static boolean isFinite(JsonNode node) {
    return node.isNumber() && (!node.isDouble() || Double.isFinite(node.doubleValue()));
  }

  /** Equal for two views of equal values, in whatever order their sets and maps are. */
  static Object content(Binding binding, JsonNode view) {
    return fingerprint(binding, view, false);
  }

  /**
   * Equal for two views that may be versions of one thing. It is a record's key or, without one,
   * all but its collections of records.
   */
  static Object identity(Binding binding, JsonNode view) {
    return fingerprint(binding, view, true);
  }

  /** The {@link #identity} of a stored or written record. */
  static Object key(RecordBinding record, JsonNode node) {
    return identity(record, record.view(node));
  }

  private static Object fingerprint(Binding binding, JsonNode view, boolean identity) {
    if (!view.isContainerNode()) {
      return scalar(view);
    }
    return switch (binding) {
      case Scalar scalar -> view;
      case OptionalBinding optional -> fingerprint(optional.content(), view, identity);
      case SealedBinding family -> fingerprint(family.namedIn(view), view, identity);
      case CollectionBinding collection -> {
        List<Object> items = new ArrayList<>();
        if (!identity || !collection.holdsRecords()) {
          for (JsonNode item : view) {
            items.add(content(collection.element(), item));
          }
        }
        // Records that hold arrays can be alike and yet be several elements of a set.
        yield collection.kind() == CollectionBinding.Kind.SET ? counted(items) : items;
      }
      case MapBinding map -> {
        Map<Object, Object> entries = new LinkedHashMap<>();
        if (!identity || !map.holdsRecords()) {
          for (Map.Entry<Object, MapBinding.Entry> entry : map.entries(view).entrySet()) {
            entries.put(entry.getKey(), content(map.value(), entry.getValue().value()));
          }
        }
        yield map.isSorted() ? List.copyOf(entries.entrySet()) : entries;
      }
      case RecordBinding record -> {
        boolean keyOnly = identity && record.hasKey();
        List<Object> parts = new ArrayList<>(List.of(record.name()));
        for (RecordField field : record.fields()) {
          if (field.isKey() || !keyOnly) {
            parts.add(fingerprint(field.binding(), view.path(field.name()), identity && !keyOnly));
          }
        }
        yield parts;
      }
    };
  }

  static Map<Object, Integer> counted(List<Object> items) {
    Map<Object, Integer> counts = new HashMap<>();
    items.forEach(item -> counts.merge(item, 1, Integer::sum));
    return counts;
  }

  private static Object scalar(JsonNode node) {
    return node.isBigDecimal() ? node.decimalValue() : node;
  }
}
