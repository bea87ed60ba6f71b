package dev.keelson.client.internal.index;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the base of a three-way merge when "mine" has several possible sources, such as the
 * version that was displayed and a later one that the edit read. Nobody can tell which it used.
 *
 * <p>Where the sources differ, a colleague has made a change, so the base never says that only mine
 * has changed there. If mine equals a source, it is the base, and theirs wins. Otherwise the base
 * differs from both sides, and the application sees a conflict. Sources are given oldest first.
 */
public final class MergeBase {
  private MergeBase() {}

  /** For a value that has no parts. */
  public static <T> T ofAtom(List<T> sources, T mine, T theirs) {
    return sources.contains(mine)
        ? mine
        : sources.stream().filter(source -> !source.equals(theirs)).findFirst().orElse(theirs);
  }

  /** A source that is safe however the application divides the value into parts, if any is. */
  public static <T> Optional<T> ofWhole(List<T> sources, T mine, T theirs) {
    return sources.contains(mine)
            || sources.stream().filter(source -> !source.equals(theirs)).distinct().count() <= 1
        ? Optional.of(ofAtom(sources, mine, theirs))
        : Optional.empty();
  }

  /** For an object, which either side may have deleted. Empty if no base is safe. */
  public static Optional<byte[]> ofObject(
      List<byte[]> sources, byte @Nullable [] mine, byte @Nullable [] theirs) {
    List<ByteBuffer> values = sources.stream().map(ByteBuffer::wrap).distinct().toList();
    if (values.size() == 1) {
      return Optional.of(sources.getFirst());
    } else if (mine == null || theirs == null) {
      return ofAtom(
              values.stream().map(Optional::of).toList(),
              Optional.ofNullable(mine).map(ByteBuffer::wrap),
              Optional.ofNullable(theirs).map(ByteBuffer::wrap))
          .map(ByteBuffer::array);
    } else if (StoredForms.ifInstalled().orElse(null) instanceof StoredForms forms
        && !forms.typeOf(mine).isEmpty()) {
      return forms.mergeBase(sources, mine, theirs);
    }
    return sources.stream()
        .filter(base -> sources.stream().allMatch(other -> sidesWith(mine, base, other)))
        .findFirst()
        .or(
            () ->
                ofWhole(values, ByteBuffer.wrap(mine), ByteBuffer.wrap(theirs))
                    .map(ByteBuffer::array));
  }

  /** Whether mine has the base's byte wherever another source differs from that. */
  private static boolean sidesWith(byte[] mine, byte[] base, byte[] other) {
    return base.length == mine.length
        && other.length == mine.length
        && IntStream.range(0, mine.length).allMatch(i -> base[i] == other[i] || base[i] == mine[i]);
  }
}
