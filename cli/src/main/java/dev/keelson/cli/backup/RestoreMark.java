package dev.keelson.cli.backup;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What an unfinished restore keeps in its target: which backups it loads, and how far it has got.
 * It is text, for the operator who finds it.
 *
 * @param shards how many were loaded at once, which decides the order of the batches
 * @param batches how many are loaded, in that order and without a gap
 */
record RestoreMark(String backups, int shards, int batches) {
  private static final Pattern TEXT =
      Pattern.compile("(.*) It has loaded (\\d{1,9}) batches, from (\\d{1,9}) shards at a time\\.");

  static RestoreMark atStart(List<Contents> chain, int shards) {
    String commits =
        chain.stream()
            .map(each -> each.header().commitNumber() + "@" + each.header().takenAtMillis())
            .collect(Collectors.joining(", "));
    return new RestoreMark(
        "A restore of database %016x from the backups %s is unfinished."
            .formatted(chain.getLast().header().database(), commits),
        shards,
        0);
  }

  /** The mark that an earlier run of the same restore left. */
  RestoreMark resumedFrom(byte[] stored) {
    Matcher text = TEXT.matcher(new String(stored, StandardCharsets.UTF_8));
    if (!text.matches() || !text.group(1).equals(backups)) {
      throw new IllegalArgumentException(
          "This cluster holds part of another backup. Finish that restore, or use a new cluster.");
    }
    return new RestoreMark(
        backups, Integer.parseInt(text.group(3)), Integer.parseInt(text.group(2)));
  }

  RestoreMark at(int loaded) {
    return new RestoreMark(backups, shards, loaded);
  }

  byte[] encode() {
    return String.format(
            Locale.ROOT,
            "%s It has loaded %d batches, from %d shards at a time.",
            backups,
            batches,
            shards)
        .getBytes(StandardCharsets.UTF_8);
  }
}
