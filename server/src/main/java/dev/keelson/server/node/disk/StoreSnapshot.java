package dev.keelson.server.node.disk;

import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.PageLookup;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.CheckpointRecord.Place;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.function.Predicate;

/**
 * The store as one checkpoint left it. Merges change the runs that it is made of, but never what it
 * shows. So a read needs no lock: if a table is closed under it, it goes on in the new runs.
 */
final class StoreSnapshot implements StoredObjects {
  private final ObjectStore store;
  private volatile Manifest manifest;

  /** What the history calls it, if it is to outlast restarts, or else -1. */
  private volatile long name = -1;

  StoreSnapshot(Manifest manifest, ObjectStore store) {
    this.manifest = manifest;
    this.store = store;
  }

  Manifest manifest() {
    return manifest;
  }

  long name() {
    return name;
  }

  void keepAs(long name) {
    this.name = name;
  }

  synchronized void onMerged(List<Merge> merges, List<List<Run>> made) {
    manifest = manifest.replacing(merges, made);
  }

  @Override
  public void scan(long fromId, long toId, ObjectVisitor visitor) {
    scanNewer(fromId, toId, Overlay.ALL_VERSIONS, visitor);
  }

  @Override
  public void scanNewer(long fromId, long toId, long since, ObjectVisitor visitor) {
    scan(fromId, toId, since, place -> place.newest() > since, visitor);
  }

  @Override
  public void scanLive(long fromId, long toId, ObjectVisitor visitor) {
    scan(fromId, toId, Overlay.ALL_VERSIONS, Place::mayHoldValues, visitor);
  }

  private void scan(
      long fromId, long toId, long since, Predicate<Place> wanted, ObjectVisitor visitor) {
    long[] nextId = {fromId};
    while (true) {
      Manifest tried = manifest;
      try {
        tried.scan(
            nextId[0],
            toId,
            since,
            wanted,
            (id, number, bytes, offset, length) -> {
              nextId[0] = id + 1;
              return visitor.visit(id, number, bytes, offset, length);
            });
        return;
      } catch (UncheckedIOException | DamagedBlockException e) {
        if (!(e.getCause() instanceof ClosedChannelException) || tried.equals(manifest)) {
          if (e instanceof DamagedBlockException damage) {
            store.onDamaged(damage);
          } else if (store.isStopped()) {
            throw new DamagedBlockException(DamagedBlockException.MANY_PAGES, e);
          }
          throw e;
        }
      }
    }
  }

  @Override
  public void tryRead(List<? extends PageLookup> lookups) {
    MappedReader.tryRead(manifest, lookups);
  }

  @Override
  public List<Long> takeDamagedPages() {
    return store.takeDamagedPages();
  }

  @Override
  public void release() {
    store.onRelease(this);
  }
}
