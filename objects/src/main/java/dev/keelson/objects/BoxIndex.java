package dev.keelson.objects;

import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.objects.internal.codec.RecordBinding;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An index of a {@link Table} by boxes in space, of any size and in any unit.
 *
 * @param <T> the type of the members
 * @param <B> a record of six, four or two numbers: the low corner and then the high one
 */
public final class BoxIndex<T, B extends Record> extends TableIndex<T> {
  private final Function<Object, List<@Nullable Object>> coordinates;

  private BoxIndex(IndexSpec spec, Class<B> boxes) {
    super(spec);
    coordinates = FieldPath.componentsOf(boxes);
  }

  /** By a field that holds one box, or none. */
  public static <T, B extends Record> BoxIndex<T, B> of(
      Class<T> members, String field, Class<B> boxes) {
    String path = FieldPath.of(members, field).holding(boxes).path();
    List<FieldPath> fields =
        FieldPath.partsOf(boxes)
            .map(
                part ->
                    FieldPath.of(members, path + "." + RecordBinding.storedName(part))
                        .holding(part.getType()))
            .toList();
    if (!Set.of(2, 4, 6).contains(fields.size())
        || fields.stream()
            .anyMatch(part -> part.isMany() || !Number.class.isAssignableFrom(part.type().raw()))) {
      throw new IllegalArgumentException(
          "\"%s\" must hold one record of six, four or two numbers: the low corner and then the high one"
              .formatted(field));
    }
    return new BoxIndex<>(
        new IndexSpec(IndexSpec.Kind.BOX, fields.stream().map(FieldPath::stored).toList(), false),
        boxes);
  }

  List<Number> encode(B box) {
    List<Number> corners = new ArrayList<>();
    for (Object coordinate : coordinates.apply(box)) {
      corners.add((Number) Objects.requireNonNull(coordinate, "a coordinate"));
    }
    return corners;
  }
}
