package dev.keelson.client.internal.cache;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One tree of a table's complete index, as {@link IndexNodes} would recognise it in the stored
 * definition.
 *
 * @param paths those of the index's fields, encoded
 */
record TableStripe(List<String> paths, int position, long root) {
  private static final Pattern DEFINITION = Pattern.compile("(?s)\\xD9KE\\x83..Table<Definition>");

  /** The name of an index's first field. */
  private static final Pattern INDEX = Pattern.compile("\\x64kind");

  private static final Pattern READY = Pattern.compile("\\x65state\\x65READY");
  private static final Pattern PATH = Pattern.compile("(?s)\\x64path.*?\\x65order");
  private static final Pattern ROOT =
      Pattern.compile("(?s)(?:\\x65roots(?:[\\x80-\\x97]|\\x98.)|\\G)" + IndexNodes.REFERENCE);

  /** None if the value is no definition. */
  static List<TableStripe> allIn(byte @Nullable [] value) {
    if (value == null || !IndexNodes.begins(value, DEFINITION)) {
      return List.of();
    }
    List<TableStripe> stripes = new ArrayList<>();
    for (String index : INDEX.split(new String(value, StandardCharsets.ISO_8859_1), -1)) {
      if (READY.matcher(index).find()) {
        List<String> paths = PATH.matcher(index).results().map(MatchResult::group).toList();
        List<MatchResult> roots = ROOT.matcher(index).results().toList();
        for (int i = 0; i < roots.size(); i++) {
          stripes.add(new TableStripe(paths, i, IndexNodes.idIn(roots.get(i).group(1))));
        }
      }
    }
    return stripes;
  }

  /** The trees to which its queries turn, if it is no longer among these. */
  List<TableStripe> successorsAmong(List<TableStripe> now) {
    return now.contains(this)
        ? List.of()
        : now.stream()
            .filter(other -> other.position == position && other.paths.equals(paths))
            .toList();
  }
}
