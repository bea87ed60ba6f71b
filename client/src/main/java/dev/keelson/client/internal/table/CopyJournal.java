package dev.keelson.client.internal.table;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.protocol.Ids;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the pages of a copy that is under way, so that one that was killed can be cleared. It lies
 * under a root of its own.
 *
 * @param runs the first page and the number of pages of each allocation
 */
public record CopyJournal(long id, State state, List<Run> runs) {
  private static final String ROOT_PREFIX = ReservedRoots.UNFINISHED_COPY;
  private static final int RUN_BYTES = Long.BYTES + Integer.BYTES;

  /** Only the pages of a complete copy belong to the database. */
  public enum State {
    LOADING,
    DISCARDED,
    COMPLETE
  }

  /**
   * Pages in a row. One more page follows them with an empty object, which is written with the
   * journal. So a database that is restored from a backup never hands out the listed pages again.
   */
  public record Run(long firstPage, int pages) {
    long guard() {
      return Ids.of(firstPage + pages, 0);
    }

    /** All ids on its pages, and the guard. */
    public LongStream ids() {
      return LongStream.rangeClosed(Ids.of(firstPage, 0), guard());
    }
  }

  static String rootFor(String name) {
    return ROOT_PREFIX + name;
  }

  /** By their own roots. */
  public static Map<String, CopyJournal> all(View view) {
    Map<String, CopyJournal> all = new TreeMap<>();
    view.roots()
        .forEach(
            (root, id) -> {
              if (root.startsWith(ROOT_PREFIX)) {
                all.put(root, read(view, id));
              }
            });
    return all;
  }

  /** The names that the unfinished copies were to get. */
  public static List<String> names(View view) {
    return all(view).keySet().stream().map(root -> root.substring(ROOT_PREFIX.length())).toList();
  }

  static @Nullable CopyJournal find(View view, String name) {
    OptionalLong id = view.root(rootFor(name));
    return id.isEmpty() ? null : read(view, id.getAsLong());
  }

  private static CopyJournal read(View view, long id) {
    byte[] bytes = view.get(id);
    if (bytes == null || !isOne(id, bytes, 0, bytes.length)) {
      throw new KeelsonException("Object " + id + " is not the journal of a copy");
    }
    return decode(id, bytes);
  }

  /** Whether a value has the form of a journal, which begins with its own id. */
  public static boolean isOne(long id, byte[] bytes, int from, int to) {
    return (to - from) % RUN_BYTES == Long.BYTES + 1 && ByteBuffer.wrap(bytes).getLong(from) == id;
  }

  public static CopyJournal decode(long id, byte[] bytes) {
    return new CopyJournal(id, State.values()[bytes[Long.BYTES]], runsIn(bytes));
  }

  static List<Run> runsIn(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes).position(Long.BYTES + 1);
    List<Run> runs = new ArrayList<>();
    while (in.hasRemaining()) {
      runs.add(new Run(in.getLong(), in.getInt()));
    }
    return runs;
  }

  @SuppressWarnings("EnumOrdinal") // New states go at the end.
  void write(Transaction tx) {
    ByteBuffer out = ByteBuffer.allocate(Long.BYTES + 1 + runs.size() * RUN_BYTES);
    out.putLong(id).put((byte) state.ordinal());
    runs.forEach(run -> out.putLong(run.firstPage).putInt(run.pages));
    tx.put(id, out.array());
  }

  CopyJournal in(State next) {
    return new CopyJournal(id, next, runs);
  }
}
