package dev.keelson.cli.commands;

import dev.keelson.client.History;
import dev.keelson.client.SnapshotTooOldException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;
import java.time.zone.ZoneOffsetTransition;
import java.util.Locale;
import java.util.function.ToLongFunction;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A place in the history, as a command line gives it. */
public record Moment(ToLongFunction<History> finder) {
  public static final String FORMS =
      "a commit number, a date or time such as 2026-03-01T14:30, an age such as 90m or 2d, or baseline:NAME";

  /** A name alone could be taken for one of the other forms, as "3d" would. */
  private static final String BASELINE = "baseline:";

  private static final DateTimeFormatter PRINTED =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  /** To the millisecond, as commits are dated, so that giving it back names the same commit. */
  public static String print(Instant time) {
    return PRINTED.format(time);
  }

  /** Roughly, and never more than it is. */
  public static String age(Duration age) {
    if (age.toDays() > 0) {
      return age.toDays() + "d " + age.toHoursPart() + "h";
    } else if (age.toHours() > 0) {
      return age.toHours() + "h " + age.toMinutesPart() + "m";
    }
    return age.toMinutes() > 0 ? age.toMinutes() + "m" : age.toSeconds() + "s";
  }

  public long commitIn(History history) {
    return finder.applyAsLong(history);
  }

  /** A time before the database was made gives 0, unlike one whose commits are gone. */
  public long commitOrStartIn(History history) {
    try {
      return commitIn(history);
    } catch (SnapshotTooOldException e) {
      if (history.oldest() > 0) {
        throw e;
      }
      return 0;
    }
  }

  /** A time without an offset is local. */
  public static final class Converter implements ITypeConverter<Moment> {
    @Override
    public Moment convert(String text) {
      if (text.matches("\\d{1,18}")) {
        return new Moment(_ -> Long.parseLong(text));
      } else if (text.startsWith(BASELINE)) {
        return new Moment(history -> history.commitOf(text.substring(BASELINE.length())));
      }
      Instant time = timeOf(text, ZoneId.systemDefault());
      return new Moment(history -> history.commitAt(time));
    }
  }

  static Instant timeOf(String text, ZoneId zone) {
    // A node's log has an underscore between the date and the time.
    String iso = text.replaceFirst("^(\\d{4}-\\d{2}-\\d{2})[_ ]", "$1T");
    TemporalAccessor time;
    try {
      if (text.matches("\\d{4}-\\d{2}-\\d{2}")) {
        return LocalDate.parse(text).atStartOfDay(zone).toInstant();
      } else if (!iso.contains("T")) {
        return Instant.now().minus(new DurationConverter().convert(text));
      }
      time =
          DateTimeFormatter.ISO_DATE_TIME.parseBest(iso, OffsetDateTime::from, LocalDateTime::from);
    } catch (DateTimeParseException | TypeConversionException e) {
      throw new TypeConversionException("'" + text + "' is not " + FORMS);
    }
    if (!(time instanceof LocalDateTime local)) {
      return Instant.from(time);
    }
    ZoneOffsetTransition change = zone.getRules().getTransition(local);
    if (change != null) {
      throw new TypeConversionException(
          "the clocks in %s change around '%s', so add its offset, %s or %s"
              .formatted(zone, text, change.getOffsetBefore(), change.getOffsetAfter()));
    }
    return local.atZone(zone).toInstant();
  }
}
