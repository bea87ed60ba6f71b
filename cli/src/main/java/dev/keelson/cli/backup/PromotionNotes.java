package dev.keelson.cli.backup;

import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What {@code promote} notes in a rehearsal's source.
 *
 * @param run a random number of the run that is under way or was killed, or 0
 * @param replaced the databases that it takes the place of. Its nodes have a revoked client erase a
 *     cache of any database that the source names, and so of these
 * @param unfinished other restores whose promotion had begun, and is not known to have succeeded.
 *     Their caches are erased too. But one may yet be promoted in place of this one, so its nodes
 *     are not shut out
 * @param gone those of which this run has named nodes as out of reach, and the operator has
 *     declared them gone, now or for a live database that it replaces. Its nodes retire these, and
 *     no others
 * @param unreached the addresses that did not answer, which its nodes go on calling
 */
public record PromotionNotes(
    long run, List<Long> replaced, List<Long> unfinished, List<Long> gone, List<String> unreached) {
  static final Pattern NOTE =
      Pattern.compile(
          " \\[(promotion|replaces database|unfinished database|gone|unreached) (\\S+)]");

  public PromotionNotes(long run, List<Long> replaced) {
    this(run, replaced, List.of(), List.of(), List.of());
  }

  static PromotionNotes in(String text) {
    return new PromotionNotes(
        numbers("promotion", text).findFirst().orElse(0L),
        numbers("replaces database", text).toList(),
        numbers("unfinished database", text).toList(),
        numbers("gone", text).toList(),
        values("unreached", text).toList());
  }

  private static Stream<Long> numbers(String kind, String text) {
    return values(kind, text).map(HexFormat::fromHexDigitsToLong);
  }

  private static Stream<String> values(String kind, String text) {
    return NOTE.matcher(text)
        .results()
        .filter(note -> note.group(1).equals(kind))
        .map(note -> note.group(2));
  }

  public PromotionNotes withRun(long other) {
    return new PromotionNotes(other, replaced, unfinished, gone, unreached);
  }

  public PromotionNotes replacing(
      Collection<Long> more,
      List<Long> nowUnfinished,
      List<Long> nowGone,
      List<String> nowUnreached) {
    return new PromotionNotes(
        run,
        Stream.concat(replaced.stream(), more.stream()).distinct().toList(),
        Stream.concat(unfinished.stream(), nowUnfinished.stream()).distinct().toList(),
        nowGone,
        nowUnreached);
  }

  String text() {
    return (run == 0 ? "" : " [promotion %016x]".formatted(run))
        + replaced.stream()
            .map(" [replaces database %016x]"::formatted)
            .collect(Collectors.joining())
        + unfinished.stream()
            .map(" [unfinished database %016x]"::formatted)
            .collect(Collectors.joining())
        + gone.stream().map(" [gone %016x]"::formatted).collect(Collectors.joining())
        + unreached.stream().map(" [unreached %s]"::formatted).collect(Collectors.joining());
  }
}
