package dev.keelson.objects.internal.codec;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;

/**
 * Reads and writes the usual forms of ISO 8601 without {@code DateTimeFormatter}, which takes
 * longer for one time than the rest of a record does. The JDK gets every other form.
 */
public final class IsoTimes {
  private static final String DATE = "0000-00-00";
  private static final String SECONDS = DATE + "T00:00:00";
  private static final String NANOS = SECONDS + ".000000000";

  /** The years 0 to 9999, which have four digits and no sign. */
  private static final long FIRST_SECOND = Instant.parse("0000-01-01T00:00:00Z").getEpochSecond();

  private static final long LAST_SECOND = Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();

  private IsoTimes() {}

  public static LocalDate date(String text) {
    return text.length() == DATE.length() && fits(text, DATE.length())
        ? dateIn(text)
        : LocalDate.parse(text);
  }

  public static LocalDateTime dateTime(String text) {
    return isDateTime(text, text.length())
        ? dateTimeIn(text, text.length())
        : LocalDateTime.parse(text);
  }

  public static Instant instant(String text) {
    if (text.endsWith("Z") && isDateTime(text, text.length() - 1)) {
      try {
        return dateTimeIn(text, text.length() - 1).toInstant(ZoneOffset.UTC);
      } catch (DateTimeException e) {
        // It may be a leap second, or 24:00.
      }
    }
    return Instant.parse(text);
  }

  /** The same as {@link Instant#toString}. */
  public static String format(Instant instant) {
    long second = instant.getEpochSecond();
    if (second < FIRST_SECOND || second > LAST_SECOND) {
      return instant.toString();
    }
    String local =
        LocalDateTime.ofEpochSecond(second, instant.getNano(), ZoneOffset.UTC).toString();
    return local.concat(local.length() < SECONDS.length() ? ":00Z" : "Z");
  }

  /** Whether the text of an instant has no offset or leap second, which parsing drops. */
  static boolean isWholeInstant(String text) {
    return (text.endsWith("Z") || text.endsWith("z") || text.endsWith("+00:00"))
        && !text.contains(":60");
  }

  private static boolean isDateTime(String text, int length) {
    return (length == SECONDS.length() || length > SECONDS.length() + 1) && fits(text, length);
  }

  /** Whether the text begins as {@link #NANOS} does, with any digits. */
  private static boolean fits(String text, int length) {
    boolean fits = length <= NANOS.length();
    for (int i = 0; fits && i < length; i++) {
      char c = text.charAt(i);
      fits = NANOS.charAt(i) == '0' ? c >= '0' && c <= '9' : c == NANOS.charAt(i);
    }
    return fits;
  }

  private static LocalDate dateIn(String text) {
    return LocalDate.of(digits(text, 0, 4), digits(text, 5, 7), digits(text, 8, 10));
  }

  private static LocalDateTime dateTimeIn(String text, int length) {
    int nanos = digits(text, SECONDS.length() + 1, length);
    for (int i = length; i < NANOS.length(); i++) {
      nanos *= 10;
    }
    return dateIn(text)
        .atTime(
            LocalTime.of(digits(text, 11, 13), digits(text, 14, 16), digits(text, 17, 19), nanos));
  }

  private static int digits(String text, int from, int to) {
    int value = 0;
    for (int i = from; i < to; i++) {
      value = value * 10 + text.charAt(i) - '0';
    }
    return value;
  }
}
