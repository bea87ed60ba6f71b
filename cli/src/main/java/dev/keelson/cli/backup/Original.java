package dev.keelson.cli.backup;

import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The database that a restored one came from. The restored one keeps this as its source, in words
 * for the operator.
 *
 * @param addresses where its nodes ran at the backup, if the backup says
 */
public record Original(long database, List<String> addresses) {
  private static final Pattern SOURCE =
      Pattern.compile("database (\\p{XDigit}{16}) as of .*?(?:, which ran at (.*))?");

  static String sourceOf(Preamble backup) {
    Section.Header header = backup.header();
    List<String> addresses = backup.members().addresses();
    return String.format(
        Locale.ROOT,
        "database %016x as of commit %d, backed up at %s%s",
        header.database(),
        header.commitNumber(),
        Instant.ofEpochMilli(header.takenAtMillis()),
        addresses.isEmpty() ? "" : ", which ran at " + String.join(", ", addresses));
  }

  public static Optional<Original> in(String source) {
    Matcher text = SOURCE.matcher(source);
    return text.matches()
        ? Optional.of(
            new Original(
                HexFormat.fromHexDigitsToLong(text.group(1)),
                text.group(2) == null ? List.of() : List.of(text.group(2).split(", "))))
        : Optional.empty();
  }
}
