package dev.keelson.server.node.disk.store;

import static dev.keelson.server.limits.ScrubLimits.SLICE_BYTES;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.limits.ScrubLimits;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slowly reads all the store's runs, also those that only old snapshots show, to find damage while
 * the other replicas still have good copies. Like any read, it reports that to {@link
 * DamagedPages}. It belongs to one thread.
 *
 * <p>{@link ScrubLimits} has its pace.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** The manifest is checked at the start of a pass, and about once an hour during it. */
  private static final int SLICES_PER_MANIFEST = 32_768;

  private static final int BLOCK_COST_BYTES = 256;
  private static final int RUN_COST_BYTES = 4 << 10;

  /** Lets time pass. */
  interface Pause {
    void take(long micros) throws InterruptedException;
  }

  private final ObjectStore store;
  private final Pause pause;
  private long sliceBytes;
  private long slices;

  public Scrubber(ObjectStore store) {
    this(store, TimeUnit.MICROSECONDS::sleep);
  }

  Scrubber(ObjectStore store, Pause pause) {
    this.store = store;
    this.pause = pause;
  }

  /** Scrubs until it is interrupted. */
  public void run() throws InterruptedException {
    pause.take(ScrubLimits.FIRST_REST_MICROS);
    while (true) {
      long slicesBefore = slices;
      pass();
      pause.take(ScrubLimits.restMicros((slices - slicesBefore) * SLICE_BYTES));
    }
  }

  /**
   * Checks the runs that there are now. It starts anywhere, so that a node that restarts often does
   * not check the same part each time.
   */
  void pass() throws InterruptedException {
    checkManifest();
    List<Run> runs = new ArrayList<>(store.runs().toList());
    Collections.rotate(runs, ThreadLocalRandom.current().nextInt());
    while (!runs.isEmpty()) {
      Run run = runs.removeLast();
      if (run.isArchive()) {
        read(() -> run.archive().readRuns()).ifPresent(runs::addAll);
      } else {
        check(run);
      }
    }
  }

  private void checkManifest() throws InterruptedException {
    var _ =
        read(
            () -> {
              store.scrubManifest();
              return true;
            });
  }

  /** Reads the index from the disk, even if it is cached. */
  private void check(Run run) throws InterruptedException {
    Table table = run.table();
    RunIndex index = read(() -> RunIndex.read(table, run.place())).orElse(RunIndex.EMPTY);
    charge(RUN_COST_BYTES + run.place().indexBytes());
    for (int block = 0; block < index.blocks() && !table.isClosed(); block++) {
      long page = Ids.page(Run.firstIdOf(run.extent())) + index.page(block);
      long offset = index.offset(block);
      int length = index.length(block);
      if (length > 0 && !table.isBlockDamaged(offset)) {
        var _ = read(() -> table.readBlock(page, offset, length));
        charge(BLOCK_COST_BYTES + length);
      }
    }
  }

  /** Reports damage, and waits for any other error to pass. Empty if the read does not succeed. */
  private <T> Optional<T> read(DiskReads.Read<T> read) throws InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return Optional.of(read.run());
      } catch (DamagedBlockException e) {
        store.onDamaged(e);
      } catch (UnusableFolderException e) {
        LOG.error("An index of the store cannot be read: {}", e.getMessage());
        store.onDamagedIndex(e);
      } catch (IOException | ReadFailedException e) {
        boolean isMergedAway = e.getCause() instanceof ClosedChannelException;
        if (Thread.interrupted()) {
          throw new InterruptedException();
        } else if (tries == ScrubLimits.MAX_TRIES) {
          LOG.warn("The scrub passes over a part of the store that it cannot read", e);
        } else if (!isMergedAway) {
          pause.take(ScrubLimits.RETRY_MICROS);
          continue;
        }
      }
      return Optional.empty();
    }
  }

  private void charge(int bytes) throws InterruptedException {
    for (sliceBytes += bytes; sliceBytes >= SLICE_BYTES; sliceBytes -= SLICE_BYTES) {
      pause.take(ScrubLimits.pauseMicros(SLICE_BYTES));
      if (++slices % SLICES_PER_MANIFEST == 0) {
        checkManifest();
      }
    }
  }
}
