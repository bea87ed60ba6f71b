package dev.keelson.server.ledger;

import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What nodes read from a {@link Ledger#source}, which {@code restore} and {@code promote} write.
 */
public final class RestoreSource {
  /** What follows this is the source of the database that was backed up. */
  public static final String EARLIER = "; that was restored from ";

  private static final Pattern DATABASE = Pattern.compile("database (\\p{XDigit}{16})");
  private static final Pattern REPLACED = Pattern.compile("(?<!unfinished )" + DATABASE.pattern());
  private static final Pattern GONE = Pattern.compile(" \\[gone (\\p{XDigit}{16})]");
  private static final Pattern ADDRESSES =
      Pattern.compile("(?<=, which ran at )[^;]+|(?<= \\[unreached )\\S+(?=])");

  private RestoreSource() {}

  /** The databases that the restored one came from, or has or may have replaced. */
  public static List<Long> databasesIn(String source) {
    return identities(DATABASE, source);
  }

  /**
   * Those of them that certainly came before it. This leaves out a restore whose promotion was
   * unfinished, so no two promoted restores of one original list each other here.
   */
  public static List<Long> replacedIn(String source) {
    return identities(REPLACED, source);
  }

  /** Those that the operator declared gone at this database's own promotion. */
  public static List<Long> declaredGoneIn(String source) {
    return identities(GONE, source.split(EARLIER, 2)[0]);
  }

  private static List<Long> identities(Pattern note, String source) {
    return note.matcher(source)
        .results()
        .map(found -> HexFormat.fromHexDigitsToLong(found.group(1)))
        .toList();
  }

  /** Where their nodes may run. */
  public static List<String> addressesIn(String source) {
    return ADDRESSES
        .matcher(source)
        .results()
        .flatMap(found -> Stream.of(found.group().split(", ")))
        .toList();
  }
}
