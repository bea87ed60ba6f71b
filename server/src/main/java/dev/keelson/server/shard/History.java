package dev.keelson.server.shard;

import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.Context;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's versions. The store holds one version of each object, as of the last checkpoint. The
 * rest are in a series of generations, each of which keeps the picture of the store that it began
 * from. A snapshot is thus read from one generation and its picture, and old versions are collected
 * by dropping whole generations: nothing is ever deleted from the store, and keeping an old
 * snapshot costs one generation however much is written after it.
 */
final class History {
  /** A generation, and by shard the commit numbers that can be read from it. */
  static final class Span {
    private final Generation generation;
    private final Int2LongOpenHashMap from = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap through = new Int2LongOpenHashMap();

    /** Null while the checkpoint that makes it is being written. */
    private @Nullable StoredObjects stored;

    private long closedMicros = Long.MAX_VALUE;
    private int readers;
    private boolean dropped;

    private Span(Generation generation) {
      this.generation = generation;
      from.defaultReturnValue(Long.MAX_VALUE);
      through.defaultReturnValue(Long.MAX_VALUE);
    }

    private boolean covers(int shard, long number) {
      return from.get(shard) <= number && number <= through.get(shard);
    }

    private void releaseIfUnused() {
      if (dropped && readers == 0) {
        Objects.requireNonNull(stored).release();
      }
    }
  }

  /** What a snapshot is read from. It stays readable until it is closed. */
  static final class Picture {
    private final Span oldest;
    private final List<Generation> newestFirst;

    private Picture(Span oldest, List<Generation> newestFirst) {
      this.oldest = oldest;
      this.newestFirst = newestFirst;
      oldest.readers++;
    }

    PageSource page(long page) {
      List<Generation.Chain> chains = new ArrayList<>(newestFirst.size());
      for (Generation generation : newestFirst) {
        chains.add(generation.chain(page));
      }
      return new PageSource(page, chains, stored());
    }

    StoredObjects stored() {
      return Objects.requireNonNull(oldest.stored);
    }

    /** The first pages of a range that have versions in memory, in order. */
    List<PageSource> recentPages(long fromPage, long toPage, int most) {
      return newestFirst.stream()
          .flatMapToLong(generation -> Arrays.stream(generation.pagesIn(fromPage, toPage, most)))
          .sorted()
          .distinct()
          .limit(most)
          .mapToObj(this::page)
          .toList();
    }

    void close() {
      oldest.readers--;
      oldest.releaseIfUnused();
    }
  }

  private final Context context;
  private final List<Span> spans = new ArrayList<>();
  private final ChunkSupply chunks;
  private Span current;

  History(Context context, StoredObjects stored) {
    this.context = context;
    chunks = new ChunkSupply(context.host());
    current = new Span(new Generation(0, chunks));
    current.stored = stored;
    spans.add(current);
  }

  /** The size of what the next checkpoint would store. */
  long unsavedBytes() {
    return current.generation.bytes();
  }

  long bytes() {
    return spans.stream().mapToLong(span -> span.generation.bytes()).sum();
  }

  void add(long id, long number, boolean deleted, byte[] value) {
    current.generation.add(id, number, deleted, value);
  }

  /** Declares the shard whole from this number on, and unreadable before it. */
  void startShard(int shard, long number) {
    spans.forEach(span -> span.from.remove(shard));
    current.from.put(shard, number);
  }

  /** A copy has ended. Earlier generations lack part of it, so they end where it was last whole. */
  void onCopied(int shard, long wholeThrough) {
    for (Span span : spans.subList(0, spans.size() - 1)) {
      span.through.put(shard, Math.min(span.through.get(shard), wholeThrough));
    }
  }

  /** The picture for a number that the shard has applied, or null if that is no longer kept. */
  @Nullable Picture at(int shard, long number) {
    for (int i = spans.size() - 1; i >= 0; i--) {
      if (spans.get(i).covers(shard, number)) {
        return picture(i);
      }
    }
    return null;
  }

  /** The picture with every object's newest version. */
  Picture newest() {
    return picture(spans.size() - 1);
  }

  /** Ends the current generation at these numbers, by shard, and returns it to be stored. */
  Generation cut(Map<Integer, Long> applied) {
    Span closed = current;
    closed.closedMicros = context.now();
    closed.through.defaultReturnValue(-1);
    closed.through.putAll(applied);
    current = new Span(new Generation(closed.generation.pages(), chunks));
    current.from.putAll(applied);
    spans.add(current);
    return closed.generation;
  }

  void onStored(StoredObjects stored) {
    current.stored = stored;
  }

  /**
   * Drops generations past the caps on time and bytes, oldest first. Pinned ones are spared as far
   * as there is room, in the order of the pins, and the rest of them go like any other.
   *
   * @param mostMicros lowers the cap on time
   */
  void collect(List<Long> pins, long mostMicros) {
    Tuning tuning = context.tuning();
    List<Span> unpinned =
        new ArrayList<>(spans.subList(0, spans.size() - (current.stored == null ? 2 : 1)));
    long pinnedBytes = 0;
    for (long pin : pins) {
      for (Iterator<Span> each = unpinned.iterator(); each.hasNext(); ) {
        Span span = each.next();
        long withIt = pinnedBytes + span.generation.bytes();
        if ((pinnedBytes == 0 || withIt <= tuning.historyBytes() * 3 / 2) && serves(span, pin)) {
          pinnedBytes = withIt;
          each.remove();
        }
      }
    }
    long excessBytes =
        bytes() - Math.min(pinnedBytes + tuning.historyBytes(), 2 * tuning.historyBytes());
    for (Span span : unpinned) {
      if (excessBytes > 0
          || context.now() - span.closedMicros > Math.min(mostMicros, tuning.historyMicros())) {
        excessBytes -= drop(span);
      }
    }
  }

  /** Whether the snapshot is read from this span, for some shard. */
  private boolean serves(Span span, long snapshot) {
    Span next = spans.get(spans.indexOf(span) + 1);
    return span.from
        .keySet()
        .intStream()
        .anyMatch(shard -> span.covers(shard, snapshot) && !next.covers(shard, snapshot));
  }

  private long drop(Span span) {
    spans.remove(span);
    span.dropped = true;
    span.releaseIfUnused();
    return span.generation.bytes();
  }

  private Picture picture(int index) {
    Span span = spans.get(index);
    if (span.stored != null) {
      return new Picture(span, List.of(span.generation));
    }
    Span before = spans.get(index - 1);
    return new Picture(before, List.of(span.generation, before.generation));
  }
}
