package dev.keelson.client.internal.index;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Several scans of one range as one. A key that more than one has comes once. */
public final class UnionScan implements Entries.Scan {
  private record Head(Entry entry, Entries.Scan rest) {}

  private final PriorityQueue<Head> heads;

  /** The scans whose next entry has not been asked for. */
  private final List<Entries.Scan> due;

  public UnionScan(List<Entries.Scan> scans, boolean ascending) {
    Comparator<Head> order = (left, right) -> Node.compare(left.entry.key(), right.entry.key());
    heads = new PriorityQueue<>(ascending ? order : order.reversed());
    due = new ArrayList<>(scans);
  }

  /** A scan of a map. */
  public static Entries.Scan of(
      NavigableMap<Object, Long> entries, KeyRange range, boolean ascending) {
    return new Entries.Scan() {
      private KeyRange rest = range;

      @Override
      public @Nullable Entry next() {
        Map.Entry<Object, Long> first = rest.firstIn(entries, ascending);
        if (first == null) {
          return null;
        }
        rest = rest.beyond(first.getKey(), ascending);
        return new Entry(first.getKey(), first.getValue());
      }
    };
  }

  @Override
  public @Nullable Entry next() {
    while (!due.isEmpty()) {
      if (due.getLast().next() instanceof Entry entry) {
        heads.add(new Head(entry, due.getLast()));
      }
      due.removeLast();
    }
    Head first = heads.peek();
    if (first == null) {
      return null;
    }
    while (heads.peek() instanceof Head head && head.entry.key().equals(first.entry.key())) {
      due.add(heads.remove().rest);
    }
    return first.entry;
  }

  @Override
  public void share(Lookahead lookahead) {
    due.forEach(scan -> scan.share(lookahead));
  }

  @Override
  public void tellOfNodes(LongConsumer listener) {
    due.forEach(scan -> scan.tellOfNodes(listener));
  }
}
