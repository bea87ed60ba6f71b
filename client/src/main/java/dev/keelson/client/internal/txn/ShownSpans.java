package dev.keelson.client.internal.txn;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The keys of structures that a session's display has shown. A split or a join moves them to a part
 * that it never showed, of which {@link ShownVersions} knows nothing.
 *
 * <p>Past its bound it forgets them. From then on every key counts as shown, which can only add
 * clashes.
 */
final class ShownSpans {
  private static final long MOST_BYTES = Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 64);
  private static final int SPAN_BYTES = 256;

  /**
   * A key of the structure with this root. Its keys are all of one class.
   *
   * @param end -1 before all keys, 1 after them, and 0 if it has a value
   */
  record Key(long root, int end, @Nullable Comparable<?> value) implements Comparable<Key> {
    @Override
    @SuppressWarnings("unchecked")
    public int compareTo(Key other) {
      if (root != other.root) {
        return Long.compare(root, other.root);
      }
      return value == null || other.value == null
          ? Integer.compare(end, other.end)
          : ((Comparable<Object>) value).compareTo(other.value);
    }

    private long bytes() {
      return value instanceof String text ? 2L * text.length() : 0;
    }
  }

  /** A half-open range of keys. */
  record Span(Key from, Key to) {
    Span(long root, @Nullable Comparable<?> from, @Nullable Comparable<?> to) {
      this(new Key(root, from == null ? -1 : 0, from), new Key(root, to == null ? 1 : 0, to));
    }

    private Span joinedWith(Span other) {
      Comparator<Key> order = Comparator.naturalOrder();
      return new Span(
          order.compare(from, other.from) < 0 ? from : other.from,
          order.compare(to, other.to) > 0 ? to : other.to);
    }

    private long bytes() {
      return SPAN_BYTES + from.bytes() + to.bytes();
    }
  }

  private final long mostBytes;

  /** No two overlap. Each has the earliest commit at which any of it was shown. */
  private final NavigableMap<Span, Long> spans = new TreeMap<>(Comparator.comparing(Span::to));

  /** What the session's own saves wrote, which is no news to its display. */
  private final ShownVersions saved;

  private long bytes;
  private long forgottenAt = Long.MAX_VALUE;

  ShownSpans() {
    this(MOST_BYTES);
  }

  ShownSpans(long mostBytes) {
    this.mostBytes = mostBytes;
    saved = new ShownVersions(mostBytes);
  }

  synchronized long bytes() {
    return bytes + saved.bytes();
  }

  /** Notes keys that were shown as of a commit. */
  synchronized void add(Span shown, long commit) {
    Span joined = shown;
    long earliest = commit;
    for (var overlap : overlapping(shown).entrySet()) {
      spans.remove(overlap.getKey());
      bytes -= overlap.getKey().bytes();
      joined = joined.joinedWith(overlap.getKey());
      earliest = Math.min(earliest, overlap.getValue());
    }
    spans.put(joined, earliest);
    bytes += joined.bytes();
    if (bytes > mostBytes) {
      forgottenAt = spans.values().stream().reduce(forgottenAt, Math::min);
      spans.clear();
      bytes = 0;
    }
  }

  /**
   * For a part that was never shown, a number that no version of it has passed unless a colleague
   * has moved shown keys into it. It is empty if none of its keys was shown.
   */
  synchronized OptionalLong numberOf(long part, Span held) {
    long shown = overlapping(held).values().stream().reduce(forgottenAt, Math::min);
    return shown == Long.MAX_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(shown, saved.of(part).orElse(0)));
  }

  synchronized void onSaved(SaveAttempt save, long commit) {
    if (!spans.isEmpty() || forgottenAt != Long.MAX_VALUE) {
      for (long id : save.replaced.ids()) {
        saved.put(id, commit, 0);
      }
    }
  }

  private Map<Span, Long> overlapping(Span span) {
    Map<Span, Long> found = new TreeMap<>(spans.comparator());
    for (var later : spans.tailMap(new Span(span.from, span.from), false).entrySet()) {
      if (later.getKey().from.compareTo(span.to) >= 0) {
        break;
      }
      found.put(later.getKey(), later.getValue());
    }
    return found;
  }
}
