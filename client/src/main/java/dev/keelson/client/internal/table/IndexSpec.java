package dev.keelson.client.internal.table;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a maintained index holds, in terms of stored fields. So a tool maintains it without knowing
 * them.
 *
 * @param restricts whether the references in its one field must lead to members of tables
 */
public record IndexSpec(Kind kind, List<Field> fields, boolean restricts) {
  /** Lists a table's members. Every table has it. */
  public static final IndexSpec MEMBERS = new IndexSpec(Kind.PLAIN, List.of(), false);

  /**
   * Rising values, such as tags and times, have so many last leaves. It is a prime, so that steps
   * of 10 or 16 reach them all. See journal/tables.md.
   */
  private static final int STRIPES = 131;

  private static final int MOST_KEYS = 100_000;

  /** That of {@link Instant#MIN} and {@link Instant#MAX}, without its sign. */
  private static final String YEAR_BEYOND_DATES = "1000000000-";

  /** How the fields make a key. */
  public enum Kind {
    PLAIN,
    UNIQUE,
    BOX
  }

  /** How a field's values are ordered. */
  public enum Order {
    VALUE,
    /** Text that spells a date, a time or a duration. One value has many spellings. */
    TIME,
    /** Text that spells a UUID, in either case. */
    UUID,
    /** References, whose order means nothing. */
    NONE
  }

  /**
   * One part of a key.
   *
   * @param path stored names, joined by dots
   */
  public record Field(String path, Order order) {
    /** What a stored value counts as in a key. */
    public @Nullable Object valueOf(@Nullable Object stored) {
      if (!(stored instanceof String text)) {
        return stored;
      }
      return switch (order) {
        case TIME -> secondsOf(text);
        case UUID -> text.toLowerCase(Locale.ROOT);
        case VALUE, NONE -> text;
      };
    }

    private static BigDecimal secondsOf(String text) {
      try {
        Duration time = lengthOf(text);
        return BigDecimal.valueOf(time.toSeconds()).add(BigDecimal.valueOf(time.toNanosPart(), 9));
      } catch (DateTimeException e) {
        throw new IllegalArgumentException("\"%.80s\" is not a time".formatted(text), e);
      }
    }

    /** A time of day counts from midnight, and a date from 1970. */
    private static Duration lengthOf(String text) {
      int colon = text.indexOf(':');
      if (colon < 0) {
        return text.toUpperCase(Locale.ROOT).contains("P")
            ? Duration.parse(text)
            : Duration.ofDays(LocalDate.parse(text).toEpochDay());
      } else if (colon == "hh".length()) {
        return Duration.ofNanos(LocalTime.parse(text).toNanoOfDay());
      } else if (text.startsWith(YEAR_BEYOND_DATES, 1)) {
        return Duration.between(Instant.EPOCH, Instant.parse(text));
      }
      TemporalAccessor parsed = DateTimeFormatter.ISO_DATE_TIME.parse(text);
      ZoneOffset offset =
          Objects.requireNonNullElse(parsed.query(TemporalQueries.offset()), ZoneOffset.UTC);
      OffsetDateTime time = LocalDateTime.from(parsed).atOffset(offset);
      return Duration.ofSeconds(time.toEpochSecond(), time.getNano());
    }
  }

  /** Whether a query that was written for another index can use this one. */
  boolean serves(IndexSpec wanted) {
    return fields.equals(wanted.fields)
        && (kind == wanted.kind || (kind == Kind.UNIQUE && wanted.kind == Kind.PLAIN));
  }

  /** How many trees a new index is spread over. */
  int stripes() {
    return kind == Kind.BOX || fields.isEmpty() || fields.getFirst().order == Order.NONE
        ? 1
        : STRIPES;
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
    for (Field field : fields) {
      if (!one.at(field.path).equals(other.at(field.path))) {
        return false;
      }
    }
    return true;
  }

  private List<TableKey> valuesOf(TableForms.Fields stored) {
    List<TableKey> keys = List.of(TableKey.EMPTY);
    for (Field field : fields) {
      List<Object> values = stored.at(field.path);
      if ((long) keys.size() * values.size() > MOST_KEYS) {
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
    List<Object> values = fields.stream().flatMap(field -> stored.at(field.path).stream()).toList();
    if (values.isEmpty()) {
      return List.of();
    } else if (values.size() != fields.size()
        || !values.stream().allMatch(Number.class::isInstance)) {
      throw new IllegalArgumentException("%.200s is no box".formatted(values));
    }
    return List.of(Grid.keyOf(Grid.box(values.stream().map(Number.class::cast).toList())));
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
        : fields.stream().map(Field::path).collect(Collectors.joining(", ", name + " on ", ""));
  }
}
