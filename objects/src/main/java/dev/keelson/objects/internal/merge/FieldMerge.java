package dev.keelson.objects.internal.merge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.internal.cbor.ArrayKind;
import dev.keelson.objects.internal.codec.RoundTrip;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A three-way merge of an object's own stored fields. It needs no class, and rebuilds no value.
 *
 * <p>Each field is one value, since nothing identifies the records within it. A field that only one
 * side has changed takes that side's value. One that both have changed is a conflict, even if they
 * agree: each may have taken one from a count.
 *
 * @param sources every version that mine may have been made from. It has left a field unchanged
 *     only if it equals all of them, and there is one
 * @param bases the same for theirs: every version that my side may have gone by, seen or not
 */
public record FieldMerge(
    List<Document> sources, List<Document> bases, Document mine, Document theirs) {
  /** For a side that may have been made from any of the bases. */
  public FieldMerge(List<Document> bases, Document mine, Document theirs) {
    this(bases, bases, mine, theirs);
  }

  /** The fields of either side, in their order and then in mine. */
  public Set<String> fields() {
    Set<String> names = new LinkedHashSet<>();
    theirs.fields().fieldNames().forEachRemaining(names::add);
    mine.fields().fieldNames().forEachRemaining(names::add);
    return names;
  }

  /** The fields in which two versions differ, whichever came first. */
  public static List<String> differences(Document one, Document other) {
    return new FieldMerge(List.of(), other, one)
        .fields().stream()
            .filter(field -> !keeps(one, other, field) && !keeps(other, one, field))
            .toList();
  }

  /** The side that has the field's merged value, or null if it is a conflict. */
  public @Nullable Document sideOf(String field) {
    if (!isUnchanged(mine, sources, field)) {
      return isUnchanged(theirs, bases, field) ? mine : null;
    }
    // The order of a set or a map is no change, but a new order is kept if nothing else changed.
    return !areIdentical(mine, sources.getLast(), field) && isUnchanged(theirs, bases, field)
        ? mine
        : theirs;
  }

  /** The fields that both sides may have changed. */
  public List<String> conflicts() {
    return fields().stream().filter(field -> sideOf(field) == null).toList();
  }

  /**
   * The merged object.
   *
   * @param onConflict gives the document from which to take a field that is a conflict
   */
  public Document result(Function<String, Document> onConflict) {
    return assemble(
        theirs.type(),
        fields(),
        field -> sideOf(field) instanceof Document side ? side : onConflict.apply(field));
  }

  private static boolean isUnchanged(Document side, List<Document> earlier, String field) {
    return !earlier.isEmpty() && earlier.stream().allMatch(base -> keeps(side, base, field));
  }

  /** A write says whether an imported array is a list or a set, and that is no change. */
  private static boolean keeps(Document side, Document base, String field) {
    if (agree(base, side, field)) {
      return true;
    }
    ObjectNode unstated = only(side, field).fields().deepCopy();
    ArrayKind.unstate(unstated);
    return agree(base, new Document(side.type(), unstated), field);
  }

  /** Takes each field from the document that is given for it, unless it is absent there. */
  static Document assemble(String type, Set<String> fields, Function<String, Document> source) {
    ObjectNode values = JsonNodeFactory.instance.objectNode();
    for (String field : fields) {
      if (source.apply(field).fields().get(field) instanceof JsonNode value) {
        values.set(field, value);
      }
    }
    return new Document(type, values);
  }

  /** Whether both lack a field, or have the same value in it. */
  static boolean agree(Document one, Document other, String field) {
    return RoundTrip.firstLoss(only(one, field), only(other, field).fields()) == null;
  }

  /** Whether they also agree in the order of sets and maps, and in how they write numbers. */
  static boolean areIdentical(Document one, Document other, String field) {
    return Arrays.equals(only(one, field).encode(), only(other, field).encode());
  }

  private static Document only(Document document, String field) {
    return assemble(document.type(), Set.of(field), unused -> document);
  }
}
