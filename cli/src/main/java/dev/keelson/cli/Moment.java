package dev.keelson.cli;

import dev.keelson.client.History;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;
import java.util.function.ToLongFunction;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A place in the history, as a command line gives it. */
record Moment(ToLongFunction<History> finder) {
  static final String FORMS =
      "a commit number, a time such as 2026-03-01T14:30 or an age such as 90m or 2d";

  long commitIn(History history) {
    return finder.applyAsLong(history);
  }

  /** A time without an offset is local. */
  static final class Converter implements ITypeConverter<Moment> {
    @Override
    public Moment convert(String text) {
      if (text.matches("\\d{1,18}")) {
        return new Moment(_ -> Long.parseLong(text));
      }
      try {
        Instant time = timeOf(text);
        return new Moment(history -> history.commitAt(time));
      } catch (DateTimeParseException | TypeConversionException e) {
        throw new TypeConversionException("'" + text + "' is not " + FORMS);
      }
    }

    private static Instant timeOf(String text) {
      if (!text.contains("T")) {
        Duration age = new DurationConverter().convert(text);
        return Instant.now().minus(age);
      }
      TemporalAccessor time =
          DateTimeFormatter.ISO_DATE_TIME.parseBest(
              text, OffsetDateTime::from, LocalDateTime::from);
      return time instanceof LocalDateTime local
          ? local.atZone(ZoneId.systemDefault()).toInstant()
          : Instant.from(time);
    }
  }
}
