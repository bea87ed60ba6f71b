package dev.keelson.objects;

import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.KeyField;
import dev.keelson.objects.internal.codec.Declared;
import dev.keelson.objects.internal.codec.EnumBinding;
import dev.keelson.objects.internal.codec.RecordBinding;
import dev.keelson.objects.internal.codec.Scalar;
import dev.keelson.objects.internal.structures.KeyValues;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An index of a {@link Table} by the values of one field or several. A collection gives an entry
 * for each element, and a member whose first field is empty has none.
 *
 * <p>Text in a key has up to 1,024 characters. A key is what the declaring record's constructor is
 * given: a number is rounded to a {@code float} or {@code double} field, and an absent {@link
 * MayBeAbsent} field counts as its default. Only one field of a key can be in a collection, and
 * subtypes must give an indexed field the same type.
 *
 * <p>The table stores the declaring record's types and defaults. A query that declares others is
 * refused, except in these cases. {@link Keelson#addIndex} ends the refusal or the cost.
 *
 * <ul>
 *   <li>Only the query has a default. If the default may be among the results, it reads the whole
 *       index and the members that lack the field, or all members for a nested field. {@link
 *       Keelson#follow} polls such a query on a large table.
 *   <li>The index has {@code float}s and the query {@code double}s. It reads each member found.
 *   <li>The table has format 1, which stores no types. A look-up of a {@code float} or {@code
 *       double} costs as much as a range.
 * </ul>
 *
 * <p>A member whose constructor changes a stored key cannot be mended in the past. A view of the
 * past gives such a member, and then refuses queries of that index. Filter {@link Table#all} there.
 *
 * @param <T> the type of the members
 * @param <K> the type of a key
 */
public final class KeyIndex<T, K> extends TableIndex<T> {
  private final List<Scalar> scalars;
  private final Function<Object, List<@Nullable Object>> parts;

  private KeyIndex(
      IndexSpec spec, List<Scalar> scalars, Function<Object, List<@Nullable Object>> parts) {
    super(spec);
    this.scalars = scalars;
    this.parts = parts;
  }

  private KeyIndex(List<FieldPath> fields, Function<Object, List<@Nullable Object>> parts) {
    this(
        new IndexSpec(IndexSpec.Kind.PLAIN, fields.stream().map(FieldPath::stored).toList(), false),
        fields.stream().map(FieldPath::scalar).toList(),
        parts);
  }

  /** By a field that holds text, numbers, flags, enums, UUIDs or times. */
  public static <T, K> KeyIndex<T, K> of(Class<T> members, String field, Class<K> keys) {
    return new KeyIndex<>(List.of(FieldPath.of(members, field).holding(keys)), KeyIndex::alone);
  }

  /** By a field that holds references. It answers "where is this used?". */
  public static <T, U> KeyIndex<T, Ref<U>> ofRef(Class<T> members, String field, Class<U> targets) {
    FieldPath path = FieldPath.of(members, field).holding(Ref.class);
    if (!path.type().arguments().equals(List.of(Declared.of(targets)))) {
      throw new IllegalArgumentException(
          "\"%s\" holds %s, not references to %s"
              .formatted(field, path.type(), targets.getTypeName()));
    }
    return new KeyIndex<>(List.of(path), KeyIndex::alone);
  }

  /**
   * By several fields. The key is a record whose components have their stored names, or name them
   * with {@link StoredAs}. In a query its last components may be null, which matches any value.
   */
  public static <T, K extends Record> KeyIndex<T, K> composite(Class<T> members, Class<K> keys) {
    List<FieldPath> fields =
        FieldPath.partsOf(keys)
            .map(
                part ->
                    FieldPath.of(members, RecordBinding.storedName(part)).holding(part.getType()))
            .toList();
    if (fields.isEmpty() || fields.stream().filter(FieldPath::isMany).count() > 1) {
      throw new IllegalArgumentException(
          keys.getSimpleName()
              + " must name at least one field, and at most one that is in a collection");
    }
    return new KeyIndex<>(fields, FieldPath.componentsOf(keys));
  }

  /**
   * The same, and a commit that gives two members one key throws {@link
   * dev.keelson.client.DuplicateKeyException}.
   *
   * <p>A key that contains a null need not be unique.
   */
  public KeyIndex<T, K> unique() {
    return new KeyIndex<>(
        new IndexSpec(IndexSpec.Kind.UNIQUE, spec.fields(), spec.restricts()), scalars, parts);
  }

  /**
   * The same, and it declares the references: each must lead to a member of some table. A commit
   * that deletes one that is in use throws {@link dev.keelson.client.DanglingReferenceException}.
   */
  public KeyIndex<T, K> restrict() {
    if (spec.fields().size() != 1 || spec.fields().getFirst().order() != KeyField.Order.NONE) {
      throw new IllegalArgumentException(
          "Only an index by one field of references can restrict, not the " + this);
    }
    return new KeyIndex<>(new IndexSpec(spec.kind(), spec.fields(), true), scalars, parts);
  }

  private static List<@Nullable Object> alone(Object key) {
    return Collections.<@Nullable Object>singletonList(key);
  }

  /** The values up to the first null. */
  List<Object> encode(K key) {
    List<@Nullable Object> values = parts.apply(Objects.requireNonNull(key, "key"));
    List<Object> encoded = new ArrayList<>();
    boolean hasEnded = false;
    for (int i = 0; i < values.size(); i++) {
      Object value = values.get(i);
      if (value == null) {
        hasEnded = true;
      } else if (hasEnded) {
        throw new IllegalArgumentException("Only the last parts of a key can be left open: " + key);
      } else if (scalars.get(i) instanceof EnumBinding constants && constants.isFallback(value)) {
        throw new IllegalArgumentException(
            ("%s is a @Fallback, which is never stored, and so is no key of the %s. Declare what it"
                    + " stands for, or filter the members that Table.all gives")
                .formatted(value, this));
      } else {
        encoded.add(KeyValues.of(scalars.get(i).write(value)));
      }
    }
    return encoded;
  }

  /** Whether at most one member can have this key. */
  boolean identifies(K key) {
    return spec.kind() == IndexSpec.Kind.UNIQUE
        && !parts.apply(Objects.requireNonNull(key, "key")).contains(null);
  }
}
