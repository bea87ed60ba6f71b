package dev.keelson.server.node.disk;

import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.store.ObjectStore;
import dev.keelson.server.node.disk.store.StoreLimits;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A real store and history folder, without the threads that a {@link Disk} runs behind them. */
public final class StoreOnDisk implements Closeable {
  private final ObjectStore store;
  private final HistoryFolder history;

  public StoreOnDisk(Path folder) throws IOException {
    this(folder, new DiskReads(), 1 << 20);
  }

  public StoreOnDisk(Path folder, DiskReads reads, long indexBytes) throws IOException {
    if (Files.notExists(folder.resolve("store"))) {
      ObjectStore.create(Files.createDirectory(folder.resolve("store")));
    }
    store = ObjectStore.open(reads, folder.resolve("store"), new StoreLimits(indexBytes, 1000, 64));
    history = new HistoryFolder(folder.resolve("history"), store, HistoryLimits.DEFAULT, 64);
  }

  public HistoryStore history() {
    return history;
  }

  public ObjectStore store() {
    return store;
  }

  public long counter(String name) {
    return valueIn(store.counters(), name);
  }

  public long gauge(String name) {
    return valueIn(store.gauges(), name);
  }

  private static long valueIn(List<Measure> measures, String name) {
    return measures.stream()
        .filter(each -> each.name().equals(name))
        .findAny()
        .orElseThrow()
        .value();
  }

  /** Gives the history this share of a disk with room to spare. */
  public void setShare(long bytes) {
    setShare(bytes, 1L << 40);
  }

  public void setShare(long bytes, long roomBytes) {
    long totalBytes = bytes * 100 / HistoryLimits.DEFAULT.diskPercent();
    history.adjust(new Space(0, 0, roomBytes), totalBytes, history.writtenBytes(), 0);
  }

  public byte[] state() {
    return store.state();
  }

  public StoredObjects snapshot() {
    return store.snapshot();
  }

  public void store(Checkpoint checkpoint) throws IOException, InterruptedException {
    store.hurry();
    store.store(checkpoint, new LogPosition(3, 8192, 17));
  }

  /** Does the merges that are due, and deletes what the history has let go of. */
  public void tidy() throws IOException, InterruptedException {
    while (store.tryToMerge(() -> new Space(0, 1L << 30, 0))) {}
    history.sweep();
  }

  @Override
  public void close() {
    history.close();
    store.close();
  }
}
