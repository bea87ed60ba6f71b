package dev.keelson.client.internal.index;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the base of a three-way merge, if one is certain.
 *
 * <p>The sources are the versions that the display and the edits saw, oldest first. The last is
 * what the edit read. It is the base if mine has everything in which it differs from the others,
 * and some change besides. Otherwise mine may have been made from either, and the wrong one would
 * make a merge drop a change or count it twice.
 */
public final class MergeBase {
  private MergeBase() {}

  /**
   * For a value that can only be chosen, and not added up. Any source that differs from both sides
   * will then do, since it shows that both have changed the value.
   */
  public static <T> Optional<T> ofChoice(List<T> sources, @Nullable T mine, @Nullable T theirs) {
    T read = sources.getLast();
    return read.equals(mine) || sources.stream().allMatch(read::equals)
        ? Optional.of(read)
        : sources.reversed().stream()
            .filter(source -> !source.equals(mine) && !source.equals(theirs))
            .findFirst();
  }

  /** For an object, which either side may have deleted. Plain bytes count as one field. */
  public static Optional<byte[]> ofObject(
      List<byte[]> sources, byte @Nullable [] mine, byte @Nullable [] theirs) {
    if (mine == null || theirs == null) {
      return ofChoice(sources.stream().map(ByteBuffer::wrap).toList(), wrap(mine), wrap(theirs))
          .map(ByteBuffer::array);
    }
    return Optional.of(sources.getLast())
        .filter(read -> sources.stream().allMatch(earlier -> keepsChanges(earlier, read, mine)));
  }

  private static boolean keepsChanges(byte[] earlier, byte[] read, byte[] mine) {
    // An edit is meant to change something, so one that stores what it read may have another
    // source.
    return Arrays.equals(earlier, read)
        || (!Arrays.equals(mine, read)
            && StoredForms.ifInstalled()
                .filter(forms -> forms.keepsChanges(earlier, read, mine))
                .isPresent());
  }

  private static @Nullable ByteBuffer wrap(byte @Nullable [] value) {
    return value == null ? null : ByteBuffer.wrap(value);
  }
}
