package dev.keelson.server.node.disk.store;

import static java.util.Comparator.comparingLong;

import dev.keelson.server.node.disk.io.ClockCache;
import dev.keelson.server.node.disk.io.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The store's table files, for any thread. Those that are no longer used are kept for a while to be
 * overwritten, which takes a fraction of the CPU that new disk blocks and cache pages do.
 */
public final class Tables implements Closeable {
  private static final String PREFIX = "table-";
  private static final int MAX_SPARES = 256;

  private record Spare(Path path, long bytes) {}

  private final Path folder;
  private final boolean stopped;
  private final Map<Long, Table> known = new ConcurrentHashMap<>();
  private final Deque<Spare> spares = new ConcurrentLinkedDeque<>();
  private final AtomicLong lastNumber = new AtomicLong();
  private final ClockCache handles;
  private final NavigableSet<Table> bySize =
      new ConcurrentSkipListSet<>(comparingLong(Table::bytes).thenComparingLong(Table::number));

  /** What the known tables and the spares take. */
  private final AtomicLong bytes = new AtomicLong();

  Tables(Path folder, int mostOpen, boolean stopped) {
    this.stopped = stopped;
    this.folder = folder;
    handles = new ClockCache(mostOpen);
  }

  long openFiles() {
    return handles.weight();
  }

  long newNumber() {
    return lastNumber.incrementAndGet();
  }

  /** Where to write a new table. A file may be there already, with any contents. */
  Path prepare(long number) throws IOException {
    if (spares.pollLast() instanceof Spare spare) {
      bytes.addAndGet(-spare.bytes());
      Files.move(spare.path(), pathOf(number));
    }
    return pathOf(number);
  }

  /** A table that has been written. */
  Table get(long number) throws IOException {
    Table table = known.get(number);
    if (table == null) {
      table = new Table(pathOf(number), number, handles, ReadErrors.of(stopped));
      known.put(number, table);
      bySize.add(table);
      bytes.addAndGet(table.bytes());
      lastNumber.accumulateAndGet(number, Math::max);
    }
    return table;
  }

  Collection<Table> all() {
    return known.values();
  }

  long bytes() {
    return bytes.get();
  }

  long largestBytes() {
    return bySize.descendingSet().stream().findFirst().map(Table::bytes).orElse(0L);
  }

  /**
   * Closes a table, which ends the reads of it, and keeps its file as a spare unless the history
   * shares it.
   */
  void retire(Table table) throws IOException {
    known.remove(table.number());
    bySize.remove(table);
    table.close();
    if (spares.size() < MAX_SPARES && !isShared(pathOf(table.number()))) {
      spares.add(new Spare(pathOf(table.number()), table.bytes()));
    } else {
      Files.delete(pathOf(table.number()));
      bytes.addAndGet(-table.bytes());
    }
  }

  void trimSpares(long mostBytes) throws IOException {
    while (spareBytes() > mostBytes && spares.pollFirst() instanceof Spare spare) {
      Files.delete(spare.path());
      bytes.addAndGet(-spare.bytes());
    }
  }

  /** Deletes what an earlier run left behind. */
  void deleteUnknown() throws IOException {
    for (Path file : DurableFiles.list(folder)) {
      String name = String.valueOf(file.getFileName());
      if (name.matches(PREFIX + "\\d{1,18}")
          && !known.containsKey(Long.parseLong(name.substring(PREFIX.length())))) {
        Files.delete(file);
      }
    }
  }

  @Override
  public void close() {
    all().forEach(Table::close);
  }

  /** Whether the file is known to have a second name. */
  public static boolean isShared(Path file) throws IOException {
    try {
      return file.getFileSystem().supportedFileAttributeViews().contains("unix")
          && (Integer) Files.getAttribute(file, "unix:nlink") > 1;
    } catch (NoSuchFileException deleted) {
      return false;
    }
  }

  private long spareBytes() {
    return spares.stream().mapToLong(Spare::bytes).sum();
  }

  Path pathOf(long number) {
    return folder.resolve(PREFIX + number);
  }
}
