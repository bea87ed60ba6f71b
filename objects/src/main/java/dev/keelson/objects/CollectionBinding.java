package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds a list or a set to an array.
 *
 * <p>Elements have no identity, so to carry their unknown fields over, each new one is paired with
 * a stored one: an equal one, or else one with the same first field, or else the one in its place.
 */
record CollectionBinding(Binding element, boolean isSet) implements Binding {
  @Override
  public Object read(JsonNode node) {
    if (!node.isArray()) {
      throw WrongTypeException.expected("a list", node);
    }
    List<@Nullable Object> values = new ArrayList<>(node.size());
    for (JsonNode item : node) {
      values.add(element.readNullable(item));
    }
    if (isSet) {
      return Collections.unmodifiableSet(new LinkedHashSet<>(values));
    }
    return Collections.unmodifiableList(values);
  }

  @Override
  public JsonNode write(Object value, JsonNode stored) {
    @Nullable Object[] values = ((Collection<?>) value).toArray();
    ArrayNode array = JsonNodeFactory.instance.arrayNode(values.length);
    for (Object item : values) {
      array.add(element.writeNullable(item, NOTHING));
    }
    if (element.holdsRecords() && stored instanceof ArrayNode before && !before.equals(array)) {
      carryOver(before, values, array);
    }
    return array;
  }

  private void carryOver(ArrayNode before, @Nullable Object[] values, ArrayNode after) {
    var pairing = new Pairing(before.size(), values.length);
    List<@Nullable Object> old = new ArrayList<>(before.size());
    before.forEach(item -> old.add(element.readNullable(item)));
    pairing.pair(i -> Optional.ofNullable(old.get(i)), i -> Optional.ofNullable(values[i]));
    if (isSet) {
      // Elements that differ only in unknown fields were read as one. If that stays, they all do.
      Set<@Nullable Object> kept = new HashSet<@Nullable Object>(Arrays.asList(values));
      pairing.claim(i -> kept.contains(old.get(i)), i -> after.add(before.get(i)));
    }
    pairing.pair(i -> identity(before, i), i -> identity(after, i));
    pairing.pair(Optional::of, Optional::of);
    pairing.forEach(
        (from, to) -> after.set(to, element.writeNullable(values[to], before.get(from))));
  }

  private Optional<JsonNode> identity(ArrayNode array, int index) {
    return Optional.of(element.identity(array.get(index))).filter(node -> !node.isMissingNode());
  }

  @Override
  public Object whenMissing() {
    return isSet ? Set.of() : List.of();
  }

  @Override
  public boolean holdsRecords() {
    return element.holdsRecords();
  }
}
