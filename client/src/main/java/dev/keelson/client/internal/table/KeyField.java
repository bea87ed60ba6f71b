package dev.keelson.client.internal.table;

import java.math.BigDecimal;
import java.math.RoundingMode;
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
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * One part of a key. It says how the record that declared the index reads the stored field, so that
 * every program derives the key which that record sees.
 *
 * @param path stored names, joined by dots
 */
public record KeyField(String path, Order order, Type type, List<Default> defaults) {
  /** That of {@link Instant#MIN} and {@link Instant#MAX}, without its sign. */
  private static final String YEAR_BEYOND_DATES = "1000000000-";

  /** In seconds, as times are in a key. */
  static final BigDecimal MICROSECOND = new BigDecimal("0.000001");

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

  /** What the declaring record reads a value as. */
  public enum Type {
    /** The index was added in format 1. Values count as they are stored. */
    UNSTATED,
    TEXT,
    FLAG,
    REFERENCE,
    /** A number that is never rounded. */
    EXACT,
    FLOAT,
    DOUBLE,
    /** A time, rounded down to a microsecond. Only a query declares it. */
    MICROSECONDS;

    private boolean isNumber() {
      return this == EXACT || this == FLOAT || this == DOUBLE;
    }
  }

  /**
   * What the field reads as if a record on its path lacks the next name.
   *
   * @param records the stored types from the member down to that record. An empty one matches any
   * @param optional whether a stored null is a value of its own. Otherwise it counts as absent
   * @param values flags, numbers, texts or references
   */
  public record Default(List<String> records, boolean optional, List<Object> values) {
    public Default {
      values = values.stream().map(Default::canonical).toList();
    }

    /** Whether they give one absent field different values. */
    private boolean contradicts(Default other) {
      return !values.equals(other.values)
          && records.size() == other.records.size()
          && IntStream.range(0, records.size())
              .allMatch(i -> overlap(records.get(i), other.records.get(i)));
    }

    private static boolean overlap(String record, String other) {
      return record.isEmpty() || other.isEmpty() || record.equals(other);
    }

    /** So that the declarations of two languages are equal, also after an export. */
    private static Object canonical(Object value) {
      return switch (value) {
        case Double real when !Double.isFinite(real) -> real;
        case Number number -> new BigDecimal(number.toString()).stripTrailingZeros();
        case Boolean flag -> flag;
        case String text -> text;
        case TableKey.Reference reference -> reference;
        default ->
            throw new IllegalArgumentException(
                "%.80s cannot be the default of an indexed field".formatted(value));
      };
    }
  }

  public KeyField {
    defaults =
        defaults.stream()
            .filter(absent -> !absent.values.isEmpty())
            .distinct()
            .sorted(Comparator.comparing(absent -> absent.records.toString()))
            .toList();
  }

  /** What a stored value, or one of a query, counts as in a key. */
  public Object valueOf(Object stored) {
    if (stored instanceof Number number) {
      return rounded(number);
    }
    if (!(stored instanceof String text)) {
      return stored;
    }
    return switch (order) {
      case TIME -> isInMicroseconds() ? toMicroseconds(secondsOf(text)) : secondsOf(text);
      case UUID -> text.toLowerCase(Locale.ROOT);
      case VALUE, NONE -> text;
    };
  }

  /** The same field of times, for a query by a program that reads no nanoseconds. */
  public KeyField inMicroseconds() {
    return new KeyField(path, order, Type.MICROSECONDS, defaults);
  }

  /** The field that {@link #inMicroseconds} was given, or else this one. */
  public KeyField inNanoseconds() {
    return isInMicroseconds() ? new KeyField(path, order, Type.TEXT, defaults) : this;
  }

  boolean isInMicroseconds() {
    return type == Type.MICROSECONDS;
  }

  /** Whether a stored time has neither a time of day nor the form of a duration. */
  static boolean isDate(Object stored) {
    return stored instanceof String text
        && text.indexOf(':') < 0
        && !text.toUpperCase(Locale.ROOT).contains("P");
  }

  static BigDecimal toMicroseconds(BigDecimal seconds) {
    return seconds.setScale(MICROSECOND.scale(), RoundingMode.FLOOR);
  }

  Number rounded(Number number) {
    if (type == Type.FLOAT) {
      return number.floatValue();
    }
    return type == Type.DOUBLE ? Double.valueOf(number.doubleValue()) : number;
  }

  /** Whether both declare one field, and differ at most in defaults and in a number's width. */
  boolean matches(KeyField other) {
    return path.equals(other.path)
        && order == other.order
        && (type == other.type
            || type == Type.UNSTATED
            || other.type == Type.UNSTATED
            || other.isInMicroseconds()
            || (type.isNumber() && other.type.isNumber()));
  }

  /** Whether it rounds away digits that the other keeps. */
  boolean isCoarserThan(KeyField other) {
    return (type == Type.FLOAT && other.type == Type.DOUBLE) || other.isFinerThan(this);
  }

  /** Whether it takes as stored the numbers that the other rounds. */
  boolean isFinerThan(KeyField other) {
    return type == Type.UNSTATED && other.rounds();
  }

  boolean rounds() {
    return type == Type.FLOAT || type == Type.DOUBLE;
  }

  /** The next float or double. No number beyond that rounds to this one. */
  double neighbourOf(Number number, boolean above) {
    double direction = above ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
    return type == Type.FLOAT
        ? Math.nextAfter(number.floatValue(), direction)
        : Math.nextAfter(number.doubleValue(), direction);
  }

  List<Default> defaultsNotIn(KeyField other) {
    return defaults.stream().filter(own -> !other.defaults.contains(own)).toList();
  }

  /** Whether it is the other's field, rounded alike or more coarsely, with no contrary default. */
  boolean covers(KeyField other) {
    return matches(other)
        && (type == other.type
            || isCoarserThan(other)
            || other.isInMicroseconds()
            || type == Type.UNSTATED
            || other.type == Type.UNSTATED)
        && defaults.stream().noneMatch(own -> other.defaults.stream().anyMatch(own::contradicts));
  }

  KeyField withoutDefaults() {
    return new KeyField(path, order, type, List.of());
  }

  /** The field as format 1 has it. */
  KeyField untyped() {
    return new KeyField(path, order, Type.UNSTATED, List.of());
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
    if (isDate(text)) {
      return Duration.ofDays(LocalDate.parse(text).toEpochDay());
    } else if (colon < 0) {
      return Duration.parse(text);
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
