package dev.keelson.server.node.disk.store;

import static java.util.Comparator.comparingLong;

import dev.keelson.protocol.FileFacts;
import dev.keelson.server.node.disk.io.ClockCache;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.FullDisk;
import dev.keelson.server.node.disk.io.PageCache;
import dev.keelson.server.node.disk.io.Trash;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The store's table files, for any thread. Those that are no longer used are kept for a while to be
 * overwritten, which takes a fraction of the CPU that new disk blocks and cache pages do.
 */
final class Tables implements Closeable {
  private static final String PREFIX = "table-";
  private static final int MAX_SPARES = 256;

  /** A file that is no longer a table. */
  private record Spare(Path path, long bytes) {}

  private final Path folder;
  final DiskReads reads;
  final Trash trash = new Trash();
  private final Map<Long, Table> known = new ConcurrentHashMap<>();
  private final Deque<Spare> spares = new ConcurrentLinkedDeque<>();

  /** The files to delete. Some file systems need room for that. */
  private final Deque<Spare> unwanted = new ConcurrentLinkedDeque<>();

  /** The numbers of the tables that are being written. */
  private final Set<Long> unfinished = ConcurrentHashMap.newKeySet();

  private final AtomicLong lastNumber = new AtomicLong();
  private final ClockCache handles;
  private final NavigableSet<Table> bySize =
      new ConcurrentSkipListSet<>(comparingLong(Table::bytes).thenComparingLong(Table::number));

  /** What the known tables and the spares take. */
  private final AtomicLong bytes = new AtomicLong();

  Tables(Path folder, int mostOpen, DiskReads reads) {
    this.reads = reads;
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
    unfinished.add(number);
    return pathOf(number);
  }

  /** Deletes a table that was prepared, and is not to be kept. */
  void abandon(long number) throws IOException {
    Files.deleteIfExists(pathOf(number));
    unfinished.remove(number);
  }

  /** What the tables take that are being written. */
  long unfinishedBytes() throws IOException {
    long bytes = 0;
    for (long number : unfinished) {
      bytes += FileFacts.sizeOrZero(pathOf(number));
    }
    return bytes;
  }

  /** A table that has been written. */
  Table get(long number) throws IOException {
    Table table = known.get(number);
    if (table == null) {
      table = new Table(pathOf(number), number, handles, reads);
      known.put(number, table);
      bySize.add(table);
      bytes.addAndGet(table.bytes());
      unfinished.remove(number);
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
   * shares it. The history seldom reads it, so its pages go to the next tables. Otherwise those
   * would push out pages that are read, or take memory that a virtual machine has yet to touch.
   */
  void retire(Table table) throws IOException, InterruptedException {
    known.remove(table.number());
    bySize.remove(table);
    table.close();
    table.awaitLastRead();
    Spare file = new Spare(pathOf(table.number()), table.bytes());
    boolean isShared = Trash.isShared(file.path());
    if (isShared) {
      PageCache.evict(file.path());
    }
    (spares.size() < MAX_SPARES && !isShared ? spares : unwanted).add(file);
    deleteUnwanted();
  }

  void trimSpares(long mostBytes) throws IOException {
    while (spareBytes() > mostBytes && spares.pollFirst() instanceof Spare spare) {
      unwanted.add(spare);
    }
    deleteUnwanted();
  }

  private synchronized void deleteUnwanted() throws IOException {
    while (unwanted.peekFirst() instanceof Spare file && trash.tryToDelete(file.path())) {
      bytes.addAndGet(-unwanted.removeFirst().bytes());
    }
  }

  /** Deletes what an earlier run left behind, now or once there is room to. */
  void deleteUnknown() throws IOException {
    for (Path file : DurableFiles.list(folder)) {
      String name = String.valueOf(file.getFileName());
      if (name.matches(PREFIX + "\\d{1,18}")) {
        long number = Long.parseLong(name.substring(PREFIX.length()));
        if (!known.containsKey(number) && !FullDisk.tryToDelete(file)) {
          lastNumber.accumulateAndGet(number, Math::max);
          unwanted.add(new Spare(file, Files.size(file)));
          bytes.addAndGet(unwanted.getLast().bytes());
        }
      }
    }
  }

  @Override
  public void close() {
    all().forEach(Table::close);
  }

  private long spareBytes() {
    return spares.stream().mapToLong(Spare::bytes).sum();
  }

  Path pathOf(long number) {
    return folder.resolve(PREFIX + number);
  }
}
