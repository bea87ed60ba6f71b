package dev.keelson.client.internal.editing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.client.EditingSession.Edit;
import dev.keelson.protocol.Limits;
import java.util.List;
import java.util.stream.Stream;

/** What the log says of a save's edits. No label can make a save fail. */
final class EditNames {
  private EditNames() {}

  static List<String> of(List<? extends Edit> edits) {
    List<String> names =
        edits.stream()
            .map(Edit::label)
            .filter(label -> !label.isEmpty())
            .map(EditNames::fitted)
            .distinct()
            .toList();
    int named = Limits.EDIT_NAMES - 1;
    return names.size() <= Limits.EDIT_NAMES
        ? names
        : Stream.concat(
                names.stream().limit(named), Stream.of("… " + (names.size() - named) + " more"))
            .toList();
  }

  /** Half of a surrogate pair becomes a question mark. */
  private static String fitted(String label) {
    String cut =
        label.length() <= Limits.EDIT_NAME_CHARS
            ? label
            : label.substring(0, Limits.EDIT_NAME_CHARS - 1) + "…";
    return new String(cut.getBytes(UTF_8), UTF_8);
  }
}
