package dev.keelson.cli.commands.data;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.client.History.Change;
import dev.keelson.objects.Document;
import dev.keelson.objects.internal.cbor.ForeignCbor;
import dev.keelson.objects.internal.merge.FieldMerge;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one commit did to one object. */
sealed interface FieldWrite {
  long commit();

  boolean isChange();

  /**
   * A record's fields.
   *
   * @param values empty for a field that it removed
   * @param isChange false if it changed no field. It can then only have been meant to set them all
   * @param reshaped those that it added, removed or gave another kind of value, as a migration does
   */
  record Fields(
      long commit,
      String type,
      Map<String, Optional<JsonNode>> values,
      boolean isChange,
      List<String> reshaped)
      implements FieldWrite {}

  /** A creation, a deletion, or a change of anything but a record's fields. */
  record Whole(long commit, boolean isCreation, byte @Nullable [] value, boolean isChange)
      implements FieldWrite {}

  static FieldWrite of(long commit, Change change) {
    Document before = recordIn(change.before());
    Document after = recordIn(change.after());
    if (before == null || after == null || !before.type().equals(after.type())) {
      boolean isChange = !Arrays.equals(change.before(), change.after());
      return new Whole(commit, change.before() == null, change.after(), isChange);
    }
    List<String> changed = FieldMerge.differences(before, after);
    Collection<String> names =
        changed.isEmpty() ? new FieldMerge(List.of(), before, after).fields() : changed;
    Map<String, Optional<JsonNode>> values = new LinkedHashMap<>();
    names.forEach(name -> values.put(name, Optional.ofNullable(after.fields().get(name))));
    List<String> reshaped =
        changed.stream()
            .filter(name -> !areOfOneKind(before.fields().path(name), after.fields().path(name)))
            .toList();
    return new Fields(commit, after.type(), values, !changed.isEmpty(), reshaped);
  }

  /** Whether both are absent, or both could be values of one declared type. */
  static boolean areOfOneKind(JsonNode one, JsonNode other) {
    return one.getNodeType() == other.getNodeType()
        || ((one.isNull() || other.isNull()) && !one.isMissingNode() && !other.isMissingNode());
  }

  /** Null unless it is an application's record that can be rewritten without loss. */
  static @Nullable Document recordIn(byte @Nullable [] value) {
    return value != null
            && !ObjectNames.typeOf(value).matches("(?s)\\(.*|.*<.*")
            && ForeignCbor.firstLoss(value) == null
        ? Document.decode(value)
        : null;
  }
}
