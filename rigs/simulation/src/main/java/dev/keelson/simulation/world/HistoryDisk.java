package dev.keelson.simulation.world;

import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.StoredObjects;
import java.io.ByteArrayOutputStream;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** The history of one run of a node, on its {@link Disk}. */
final class HistoryDisk implements HistoryStore {
  private final Cluster cluster;
  private final Machine machine;
  private final Disk disk;
  private final Set<Long> favoured = new HashSet<>();

  HistoryDisk(Cluster cluster, Machine machine) {
    this.cluster = cluster;
    this.machine = machine;
    disk = machine.disk();
  }

  @Override
  public Found recover() {
    return new Found(Set.copyOf(disk.historyFiles.keySet()), disk.recoverStoreSnapshots());
  }

  @Override
  public Budget budget() {
    Budget budget = cluster.historyBudget();
    if (budget.shareBytes() < Long.MAX_VALUE && disk.historyBytes() > budget.shareBytes()) {
      cluster.onShareFilled();
    }
    long spareBytes = machine.diskIsFull() ? -budget.spareBytes() : machine.spareForHistory();
    return new Budget(
        budget.keepMillis(),
        machine.keepsHistory() ? budget.shareBytes() : 0,
        0,
        spareBytes,
        machine.takenByOthers());
  }

  @Override
  public long silentPinMillis() {
    return cluster.silentPinMillis();
  }

  @Override
  public void keep(long name, StoredObjects storeSnapshot) {
    disk.keep(name, storeSnapshot);
  }

  @Override
  public Optional<StoredObjects> combine(
      long name, StoredObjects older, IntPredicate fromOlder, StoredObjects newer) {
    return disk.combine(name, older, fromOlder, newer);
  }

  @Override
  public void favour(long file) {
    favoured.add(file);
  }

  @Override
  public boolean write(long file, Consumer<Sink> contents) {
    boolean usesReserve = favoured.remove(file) && machine.reserveFitsHistory();
    if (machine.diskIsFull() && !usesReserve) {
      return false;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    contents.accept(bytes::write);
    disk.historyFiles.put(file, bytes.toByteArray());
    return true;
  }

  @Override
  public long share(long file, long table) {
    cluster.world().trace().count("tables shared with the history", 1);
    disk.historyFiles.put(file, disk.table.toByteArray());
    return disk.table.size();
  }

  @Override
  public boolean read(long file, long offset, byte[] into) {
    if (!(disk.historyFiles.get(file) instanceof byte[] bytes)) {
      throw new Violation("host", "a history file is read after it was deleted");
    }
    System.arraycopy(bytes, (int) offset, into, 0, into.length);
    return true;
  }

  @Override
  public void delete(long file) {
    if (disk.historyFiles.remove(file) == null) {
      throw new Violation("host", "a history file is deleted twice");
    }
  }
}
