package dev.keelson.client.internal.table;

import dev.keelson.client.internal.table.Upkeep.Added;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Sorts any number of entries by tree and key, in a bounded heap. What does not fit waits in a
 * {@link SortFile}, in sorted runs that are merged at the end.
 */
final class EntrySorter implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(EntrySorter.class.getName());

  /** The heap that a waiting entry takes, beside the bytes of its key. */
  private static final int ENTRY_BYTES = 125;

  /** One tree: its first entry, which names the table and the index, and those in the heap. */
  private record Target(int number, Added first, ArrayList<TableKey> keys) {}

  private record Head(SortFile.Item item, Iterator<SortFile.Item> rest) {}

  private final long heapBytes;
  private final SortFile file;
  private final Consumer<Iterator<Added>> receiver;
  private final List<Target> targets = new ArrayList<>();
  private final Map<Long, Target> byRoot = new HashMap<>();
  private long bytes;
  private boolean hasWarned;

  /**
   * Sorts in this much heap.
   *
   * @param receiver gets the sorted entries at the end. If the file fails, it gets them in parts
   */
  EntrySorter(long heapBytes, SortFile file, Consumer<Iterator<Added>> receiver) {
    this.heapBytes = heapBytes;
    this.file = file;
    this.receiver = receiver;
  }

  static long bytesOf(TableKey key) {
    return (long) ENTRY_BYTES + key.bytes().length;
  }

  /** How much more the heap takes. It is never 0. */
  long room() {
    return heapBytes - bytes;
  }

  void addAll(List<Added> entries) {
    for (Added entry : entries) {
      targetOf(entry).keys.add(entry.key());
      bytes += bytesOf(entry.key());
    }
    if (bytes >= heapBytes) {
      spill();
    }
  }

  /** Hands all entries so far to the receiver. */
  void flush() {
    List<Iterator<SortFile.Item>> runs = new ArrayList<>(file.runs(heapBytes / 2));
    runs.add(sortedRun());
    receiver.accept(new Merge(runs));
    file.close();
    clearHeap();
  }

  @Override
  public void close() {
    file.close();
  }

  private Target targetOf(Added entry) {
    return byRoot.computeIfAbsent(
        entry.index().treeFor(entry.key()).root(),
        root -> {
          targets.add(new Target(targets.size(), entry, new ArrayList<>()));
          return targets.getLast();
        });
  }

  private void spill() {
    try {
      file.append(sortedRun());
      clearHeap();
    } catch (IOException e) {
      if (!hasWarned) {
        hasWarned = true;
        LOG.log(
            System.Logger.Level.WARNING,
            "An index is built slowly, since the folder for temporary files takes no more: " + e);
      }
      flush();
    }
  }

  private Iterator<SortFile.Item> sortedRun() {
    targets.forEach(target -> Collections.sort(target.keys));
    return targets.stream()
        .flatMap(target -> target.keys.stream().map(key -> new SortFile.Item(target.number, key)))
        .iterator();
  }

  private void clearHeap() {
    for (Target target : targets) {
      target.keys.clear();
      target.keys.trimToSize();
    }
    bytes = 0;
  }

  private final class Merge implements Iterator<Added> {
    private final PriorityQueue<Head> heads = new PriorityQueue<>(Comparator.comparing(Head::item));

    Merge(List<Iterator<SortFile.Item>> runs) {
      runs.forEach(this::advance);
    }

    @Override
    public boolean hasNext() {
      return !heads.isEmpty();
    }

    @Override
    public Added next() {
      Head head = heads.remove();
      advance(head.rest);
      Added first = targets.get(head.item.tree()).first;
      return new Added(first.table(), first.index(), head.item.key(), head.item.key().member());
    }

    private void advance(Iterator<SortFile.Item> run) {
      if (run.hasNext()) {
        heads.add(new Head(run.next(), run));
      }
    }
  }
}
