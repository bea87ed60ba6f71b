package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.PageLookup;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.host.ScanProgress;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.store.CheckpointRecord.ShardSequence;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The store as one checkpoint left it. Merges change the runs that it is made of, but never what it
 * shows. So a read needs no lock: if a table is closed under it, it goes on in the new runs.
 */
public final class StoreSnapshot implements StoredObjects {
  private final ObjectStore store;
  private final Manifest manifest;
  private final long sequence;

  /** The shards that it shows at another sequence. */
  private final Map<Integer, Long> exceptions;

  /** What the history calls it, if it is to outlast restarts, or else -1. */
  private volatile long name = -1;

  /** Once set, merges may cross its sequence, and what it selects of a stack means nothing. */
  private volatile boolean released;

  StoreSnapshot(
      ObjectStore store, Manifest manifest, long sequence, Map<Integer, Long> exceptions) {
    this.store = store;
    this.manifest = manifest;
    this.sequence = sequence;
    this.exceptions = Map.copyOf(exceptions);
  }

  long sequenceOf(int shard) {
    return exceptions.isEmpty() ? sequence : exceptions.getOrDefault(shard, sequence);
  }

  long name() {
    return name;
  }

  public void keepAs(long name) {
    this.name = name;
  }

  /** A snapshot like this one, but that it shows some shards as another does. */
  StoreSnapshot taking(Collection<Integer> shards, StoreSnapshot other) {
    Map<Integer, Long> all = new HashMap<>(exceptions);
    shards.forEach(shard -> all.put(shard, other.sequenceOf(shard)));
    return new StoreSnapshot(store, manifest, sequence, all);
  }

  CheckpointRecord.Snapshot toRecord() {
    return new CheckpointRecord.Snapshot(
        name,
        sequence,
        exceptions.entrySet().stream()
            .map(shard -> new ShardSequence(shard.getKey(), shard.getValue()))
            .toList());
  }

  List<Run> stack(long extent) {
    return manifest.stack(extent, sequenceAt(extent));
  }

  /** The first extent from this one upwards that may hold something, or {@link Long#MAX_VALUE}. */
  private long nextExtent(long from, Predicate<Place> wanted) {
    return manifest.nextExtent(from, this::sequenceOf, wanted);
  }

  /** The runs to read for an extent's versions after a number, or null if that cannot be quick. */
  @Nullable List<Run> cachedRunsToRead(long extent, long since) {
    List<Run> runs = manifest.cachedRunsToRead(extent, sequenceAt(extent), since);
    return released ? null : runs;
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
    ScanProgress progress = new ScanProgress(fromId, visitor);
    for (long nextId = fromId; ; ) {
      long changes = manifest.changes();
      try {
        tryScan(nextId, toId, since, wanted, progress);
        return;
      } catch (UncheckedIOException | ReadFailedException e) {
        nextId = progress.resumeAfter(e);
        throwUnlessMerged(e, changes);
      }
    }
  }

  @Override
  public void read(PageLookup lookup) {
    long extent = Run.extentOf(Ids.of(lookup.page(), 0));
    while (true) {
      long changes = manifest.changes();
      try {
        Overlay.read(runsToRead(extent, place -> place.newest() > lookup.since()), lookup);
        return;
      } catch (UncheckedIOException | ReadFailedException e) {
        throwUnlessMerged(e, changes);
      }
    }
  }

  @Override
  public long bytesOf(long page, long slots) {
    return Overlay.bytesOf(runsToRead(Run.extentOf(Ids.of(page, 0)), _ -> true), page, slots);
  }

  /** Returns only if a merge has closed a table under the read. It reports any damage. */
  private void throwUnlessMerged(RuntimeException failure, long changesBefore) {
    if (failure.getCause() instanceof ClosedChannelException
        && changesBefore != manifest.changes()) {
      return;
    } else if (failure instanceof DamagedBlockException damage) {
      store.onDamaged(damage);
    } else if (failure.getCause() instanceof UnusableFolderException index && store.isStopped()) {
      throw new DamagedBlockException(DamagedBlockException.MANY_PAGES, index);
    }
    throw failure;
  }

  private void tryScan(
      long fromId, long toId, long since, Predicate<Place> wanted, ObjectVisitor visitor) {
    if (fromId >= toId) {
      return;
    }
    long last = Run.extentOf(toId - 1);
    for (long extent = Run.extentOf(fromId);
        extent <= last;
        extent = extent == last ? last + 1 : nextExtent(extent + 1, wanted)) {
      List<Run> runs = runsToRead(extent, wanted);
      if (!runs.isEmpty() && !Overlay.scan(runs, fromId, toId, since, visitor)) {
        return;
      }
    }
  }

  private List<Run> runsToRead(long extent, Predicate<Place> wanted) {
    List<Run> runs = manifest.runsToRead(extent, sequenceAt(extent), wanted);
    if (released) {
      throw new IllegalStateException("A store snapshot was read after its release");
    }
    return runs;
  }

  private long sequenceAt(long extent) {
    return sequenceOf(Ids.shard(Run.firstIdOf(extent)));
  }

  @Override
  public void tryRead(List<? extends PageLookup> lookups) {
    MappedReader.tryRead(this, lookups);
  }

  @Override
  public Set<Integer> damagedShards() {
    return store.damagedShardsOf(this);
  }

  @Override
  public List<Long> takeDamagedPages() {
    return store.takeDamagedPages();
  }

  @Override
  public void release() {
    released = true;
    store.onRelease(this);
  }
}
