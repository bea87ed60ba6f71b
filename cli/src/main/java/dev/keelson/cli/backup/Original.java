package dev.keelson.cli.backup;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A database that a restored one came from: the one that was backed up, the one that this was
 * restored from, and so on. The restored one keeps them as its source, in words for the operator.
 *
 * @param commitNumber its last commit that the backup holds
 * @param addresses where its nodes ran at the backup, if the backup says
 */
public record Original(long database, long commitNumber, List<String> addresses) {
  private static final Pattern TEXT =
      Pattern.compile(
          "database (\\p{XDigit}{16}) as of commit (\\d{1,18}).*?(?:, which ran at (.*))?");

  private static final String RAN_AT = ", which ran at ";
  private static final String EARLIER = "; that was restored from ";

  /** A database keeps only a brief source, so past this length the earliest are left out. */
  private static final int MAX_CHARS = 1 << 15;

  static String sourceOf(Preamble backup) {
    Section.Header header = backup.header();
    Section.Members members = backup.members();
    List<String> addresses = members.addresses();
    String source =
        String.format(
            Locale.ROOT,
            "database %016x as of commit %d, backed up %s%s%s",
            header.database(),
            header.commitNumber(),
            backup.taken(),
            addresses.isEmpty() ? "" : RAN_AT + String.join(", ", addresses),
            members.source().isEmpty() ? "" : EARLIER + members.source());
    while (source.length() > MAX_CHARS && source.contains(EARLIER)) {
      source = source.substring(0, source.lastIndexOf(EARLIER));
    }
    return source;
  }

  /** Whether two sources name one backup. A node may have joined between two of its parts. */
  static boolean isSameBackup(String source, String other) {
    return source.split(RAN_AT, 2)[0].equals(other.split(RAN_AT, 2)[0]);
  }

  /** Those that a restored database's source names, latest first. */
  public static List<Original> in(String source) {
    return Stream.of(source.split(EARLIER, -1))
        .map(TEXT::matcher)
        .filter(Matcher::matches)
        .map(
            text ->
                new Original(
                    HexFormat.fromHexDigitsToLong(text.group(1)),
                    Long.parseLong(text.group(2)),
                    text.group(3) == null ? List.of() : List.of(text.group(3).split(", "))))
        .toList();
  }
}
