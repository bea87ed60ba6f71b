package dev.keelson.cli.deploy;

import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a later restore of the same original must know of a promoted one.
 *
 * @param originals the databases that it came from
 * @param nextPages by shard, the first page that it had not handed out
 * @param restoredAt the last commit of its restore, or 0 if that is not known
 * @param finished whether its promotion is known to have succeeded. If not, it may still be a
 *     rehearsal, and be promoted later
 */
public record PromotedRestore(
    long database, List<Long> originals, List<Long> nextPages, long restoredAt, boolean finished) {
  /** It ends in a full stop, so that a torn one is passed over. */
  private static final Pattern LINE =
      Pattern.compile(
          "database (\\p{XDigit}{16}) from ([\\p{XDigit},]*) pages ([\\p{XDigit},]*)( finished)?\\."
              + "(?: commit (\\p{XDigit}{1,16})\\.)?");

  private static final Pattern NUMBER = Pattern.compile("\\p{XDigit}{1,16}");

  static Stream<PromotedRestore> in(String line) {
    return LINE.matcher(line)
        .results()
        .map(
            found ->
                new PromotedRestore(
                    HexFormat.fromHexDigitsToLong(found.group(1)),
                    split(found.group(2)),
                    split(found.group(3)),
                    found.group(5) == null ? 0 : HexFormat.fromHexDigitsToLong(found.group(5)),
                    found.group(4) != null));
  }

  String toLine() {
    return "database %016x from %s pages %s%s. commit %x."
        .formatted(
            database, join(originals), join(nextPages), finished ? " finished" : "", restoredAt);
  }

  private static List<Long> split(String numbers) {
    return NUMBER
        .matcher(numbers)
        .results()
        .map(found -> HexFormat.fromHexDigitsToLong(found.group()))
        .toList();
  }

  private static String join(List<Long> numbers) {
    return numbers.stream().map(Long::toHexString).collect(Collectors.joining(","));
  }
}
