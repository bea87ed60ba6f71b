package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ObjectVisitor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slowly reads all that the store would serve, to find damage while the other replicas still have
 * good copies. Like any read, it reports damaged pages to the store. The shards then fetch them
 * from a peer, and the next checkpoint hides the damaged blocks. It belongs to one thread.
 *
 * <p>It reads 8 MiB a second and then rests nine times as long, so a pass over 100 GB starts every
 * day and a half.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long END_ID = Ids.firstOf(Ids.MAX_SHARDS);
  private static final long BYTES_PER_SECOND = 8 << 20;

  /** A snapshot keeps replaced versions on disk, so each is held for only this much reading. */
  private static final long SLICE_BYTES = 8 << 20;

  /** The manifest is checked at the start of a pass, and about once an hour during it. */
  private static final int SLICES_PER_MANIFEST = 4096;

  private static final int OBJECT_COST_BYTES = 32;
  private static final int EXTENT_COST_BYTES = 4 << 10;

  /** The rest after a pass, in lengths of that pass. */
  private static final int REST_FACTOR = 9;

  private static final Duration FIRST_REST = Duration.ofSeconds(10);
  private static final Duration MIN_REST = Duration.ofMinutes(1);

  private final ObjectStore store;
  private long nextId;
  private long sliceBytes;
  private long slices;

  public Scrubber(ObjectStore store) {
    this.store = store;
  }

  /** Scrubs until it is interrupted. */
  public void run() throws InterruptedException {
    Thread.sleep(FIRST_REST);
    startAnywhere();
    pass(); // Only from there to the end.
    while (true) {
      Duration rest = pass().multipliedBy(REST_FACTOR);
      Thread.sleep(rest.compareTo(MIN_REST) > 0 ? rest : MIN_REST);
    }
  }

  /** Checks the next slice. Returns false once it has reached the end, and then starts over. */
  boolean checkSlice() {
    StoreSnapshot snapshot = store.snapshot();
    try {
      for (sliceBytes = 0; sliceBytes < SLICE_BYTES; ) {
        long extent = snapshot.nextExtent(Run.extentOf(nextId), _ -> true);
        if (extent >= Run.extentOf(END_ID)) {
          nextId = 0;
          return false;
        }
        checkExtent(snapshot, extent);
      }
      return true;
    } finally {
      snapshot.release();
    }
  }

  /** So that a node that restarts often does not check the same part each time. */
  private void startAnywhere() {
    long skipped = ThreadLocalRandom.current().nextLong(Math.max(1, store.runCount()));
    nextId =
        store.runs().skip(skipped).findFirst().map(run -> Run.firstIdOf(run.extent())).orElse(0L);
  }

  private Duration pass() throws InterruptedException {
    Duration total = Duration.ZERO;
    for (boolean more = true; more; ) {
      if (slices++ % SLICES_PER_MANIFEST == 0 || total.isZero()) {
        store.scrubManifest();
      }
      more = checkSlice();
      Duration pause = Duration.ofSeconds(sliceBytes).dividedBy(BYTES_PER_SECOND);
      Thread.sleep(pause);
      total = total.plus(pause);
    }
    return total;
  }

  private void checkExtent(StoreSnapshot snapshot, long extent) {
    long endId = Run.firstIdOf(extent + 1);
    sliceBytes += EXTENT_COST_BYTES;
    if (nextId <= Run.firstIdOf(extent)) {
      nextId = Run.firstIdOf(extent);
      snapshot.stack(extent).forEach(this::checkIndex);
    }
    try {
      snapshot.scan(nextId, endId, this::visit);
      if (sliceBytes < SLICE_BYTES) {
        nextId = endId;
      }
    } catch (DamagedBlockException e) {
      nextId = Ids.of(e.page() + 1, 0);
      sliceBytes += Table.READ_BYTES;
    } catch (UncheckedIOException e) {
      reportBeyondRepair(e.getCause());
      nextId = endId;
    }
  }

  /** Reads it from the disk, even if it is cached. */
  private void checkIndex(Run run) {
    sliceBytes += run.place().indexBytes();
    try {
      RunIndex.read(run.table(), run.place());
    } catch (IOException e) {
      reportBeyondRepair(e);
    }
  }

  private boolean visit(long id, long number, byte[] bytes, int offset, int length) {
    nextId = id + 1;
    sliceBytes += OBJECT_COST_BYTES + (length == ObjectVisitor.DELETED ? 0 : length);
    return sliceBytes < SLICE_BYTES;
  }

  private void reportBeyondRepair(@Nullable IOException failure) {
    if (isDamage(failure)) {
      LOG.error(
          "An index of the store cannot be read: {}",
          failure == null ? null : failure.getMessage());
      store.onDamagedIndex();
    }
  }

  /** A table may also have been merged away, or the node may be stopping. */
  private static boolean isDamage(@Nullable IOException failure) {
    return !(failure instanceof ClosedChannelException);
  }
}
