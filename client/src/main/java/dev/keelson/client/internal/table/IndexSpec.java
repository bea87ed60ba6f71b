package dev.keelson.client.internal.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a maintained index holds, in terms of stored fields. So a tool maintains it without knowing
 * them.
 *
 * @param restricts whether the references in its one field must lead to members of tables
 */
public record IndexSpec(Kind kind, List<KeyField> fields, boolean restricts) {
  /** Lists a table's members. Every table has it. */
  public static final IndexSpec MEMBERS = new IndexSpec(Kind.PLAIN, List.of(), false);

  /**
   * Rising values, such as tags and times, have so many last leaves. It is a prime, so that steps
   * of 10 or 16 reach them all. See journal/decisions/tables.md.
   */
  private static final int STRIPES = 131;

  private static final int MOST_KEYS = 100_000;

  /** How the fields make a key. */
  public enum Kind {
    PLAIN,
    UNIQUE,
    BOX
  }

  /**
   * Whether both are variants of one index. A table has a variant for each way of reading the
   * fields that the index was added with.
   */
  boolean isVariantOf(IndexSpec other) {
    return kind == other.kind
        && restricts == other.restricts
        && allFields(other, KeyField::matches);
  }

  /** Whether a query that was written for another index can use this one. */
  boolean serves(IndexSpec wanted) {
    return covers(wanted)
        && (kind == wanted.kind || (kind == Kind.UNIQUE && wanted.kind == Kind.PLAIN));
  }

  boolean isCoarserThan(IndexSpec other) {
    return !allFields(other, (own, its) -> !own.isCoarserThan(its));
  }

  boolean hasDefaultsNotIn(IndexSpec other) {
    return !allFields(other, (own, its) -> own.defaultsNotIn(its).isEmpty());
  }

  /**
   * Whether it has the other's fields, rounded alike or more coarsely, with no contrary default.
   */
  public boolean covers(IndexSpec other) {
    return allFields(other, KeyField::covers);
  }

  private boolean allFields(IndexSpec other, BiPredicate<KeyField, KeyField> agree) {
    return fields.size() == other.fields.size()
        && IntStream.range(0, fields.size())
            .allMatch(i -> agree.test(fields.get(i), other.fields.get(i)));
  }

  /** Whether it lacks the types and defaults of its fields. */
  boolean isUntyped() {
    return !fields.isEmpty() && fields.getFirst().type() == KeyField.Type.UNSTATED;
  }

  /** Whether a member's keys can differ from those in the {@link #untyped} index. */
  boolean needsTypes() {
    return mayMixElements()
        || fields.stream()
            .anyMatch(
                field ->
                    !field.defaults().isEmpty()
                        // The key of a box holds doubles in any case.
                        || (kind == Kind.BOX
                            ? field.type() == KeyField.Type.FLOAT
                            : field.rounds()));
  }

  /** Whether two fields lie below one, which may be a collection. */
  private boolean mayMixElements() {
    return kind != Kind.BOX
        && !isUntyped()
        && fields.stream().map(field -> field.path().split("\\.", 2)[0]).distinct().count()
            < fields.size();
  }

  /**
   * The index as a definition of this format keeps it. Only a stored reference restricts: a copy or
   * an import leaves a default's id as it is, whatever becomes of that object.
   */
  IndexSpec storedIn(TableFormat format) {
    if (format == TableFormat.UNTYPED) {
      return untyped();
    }
    return restricts
        ? new IndexSpec(kind, List.of(fields.getFirst().withoutDefaults()), true)
        : this;
  }

  /** The index as format 1 has it. */
  IndexSpec untyped() {
    return new IndexSpec(kind, fields.stream().map(KeyField::untyped).toList(), restricts);
  }

  /** The key of a query, from the values of the first fields. */
  public TableKey keyOf(List<Object> values) {
    TableKey key = TableKey.EMPTY;
    for (int i = 0; i < values.size(); i++) {
      key = key.and(fields.get(i).valueOf(values.get(i)));
    }
    return key;
  }

  /** The corners of a box, from a number for each field. */
  List<Number> cornersOf(List<?> numbers) {
    return IntStream.range(0, fields.size())
        .mapToObj(i -> fields.get(i).rounded((Number) numbers.get(i)))
        .toList();
  }

  /** How many trees a new index is spread over. */
  int stripes(TableFormat format) {
    boolean isSpread =
        fields.isEmpty()
            ? format == TableFormat.SPREAD
            : kind != Kind.BOX && fields.getFirst().order() != KeyField.Order.NONE;
    return isSpread ? STRIPES : 1;
  }

  /**
   * The keys of a member's entries: one for each element of a collection, and none if the first
   * field is empty.
   *
   * @throws IllegalArgumentException if a value cannot be in a key
   */
  Set<TableKey> keysOf(long member, TableForms.Fields stored) {
    try {
      Set<TableKey> keys = new TreeSet<>();
      (kind == Kind.BOX ? boxOf(stored) : valuesOf(stored))
          .forEach(key -> keys.add(key.of(member)));
      return keys;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Object %d does not fit the %s: %s".formatted(member, this, e.getMessage()), e);
    }
  }

  /** The same, but none for a value that does not fit, which no commit has entered. */
  Set<TableKey> enteredKeysOf(long member, TableForms.Fields stored) {
    try {
      return keysOf(member, stored);
    } catch (IllegalArgumentException e) {
      return Set.of();
    }
  }

  /** Whether two versions of a member have the same values in its fields, and so the same keys. */
  boolean isSameIn(TableForms.Fields one, TableForms.Fields other) {
    for (KeyField field : fields) {
      if (!one.at(field).equals(other.at(field))) {
        return false;
      }
    }
    return true;
  }

  /** Whether two versions of a member have the same keys, however those are spelled. */
  public boolean hasSameKeysIn(byte[] one, byte[] other) {
    TableForms forms = TableForms.installed();
    return Arrays.equals(one, other)
        || enteredKeysOf(0, forms.fieldsOf(one)).equals(enteredKeysOf(0, forms.fieldsOf(other)));
  }

  private List<TableKey> valuesOf(TableForms.Fields stored) {
    List<TableKey> keys = List.of(TableKey.EMPTY);
    for (KeyField field : fields) {
      List<Object> values = stored.at(field);
      if (keys.size() > 1 && values.size() > 1 && mayMixElements()) {
        throw new IllegalArgumentException("only one field of a key can be in a collection");
      } else if ((long) keys.size() * values.size() > MOST_KEYS) {
        throw new IllegalArgumentException("it has over " + MOST_KEYS + " keys");
      }
      List<TableKey> longer = new ArrayList<>();
      for (TableKey key : keys) {
        values.forEach(value -> longer.add(key.and(field.valueOf(value))));
        if (values.isEmpty() && !key.equals(TableKey.EMPTY)) {
          longer.add(key.and(null));
        }
      }
      keys = longer;
    }
    return keys;
  }

  private List<TableKey> boxOf(TableForms.Fields stored) {
    List<Object> values = fields.stream().flatMap(field -> stored.at(field).stream()).toList();
    if (values.isEmpty()) {
      return List.of();
    } else if (values.size() != fields.size()
        || !values.stream().allMatch(Number.class::isInstance)) {
      throw new IllegalArgumentException("%.200s is no box".formatted(values));
    }
    return List.of(Grid.keyOf(Grid.box(cornersOf(values))));
  }

  @Override
  public String toString() {
    String name =
        switch (kind) {
          case PLAIN -> "index";
          case UNIQUE -> "unique index";
          case BOX -> "box index";
        };
    return fields.isEmpty()
        ? "list of members"
        : fields.stream().map(KeyField::path).collect(Collectors.joining(", ", name + " on ", ""));
  }
}
