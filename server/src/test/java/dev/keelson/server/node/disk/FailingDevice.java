package dev.keelson.server.node.disk;

import dev.keelson.server.node.disk.io.BadSectors;
import dev.keelson.server.node.disk.io.DiskReads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Notes the reads of the thread that made it, and fails some. Only that thread moves its clock. */
public final class FailingDevice implements DiskReads.Faults, DiskReads.Clock {
  public static final long SECOND = 1_000_000;

  /** An error that is over just within the minute. */
  public static final long PASSING_MICROS = 54 * SECOND;

  public static final long LASTING_MICROS = Long.MAX_VALUE / 2;

  public final DiskReads reads = new DiskReads(this, this);
  private final Thread owner = Thread.currentThread();
  private final Set<BadSectors> seen = new LinkedHashSet<>();
  private BadSectors bad;
  private long badUntilMicros;
  private int sparedReads;
  private long mostFailingFiles;
  private final AtomicLong now = new AtomicLong();

  /** The first byte of each read since the last call. */
  public List<BadSectors> takeReads() {
    List<BadSectors> taken = List.copyOf(seen);
    seen.clear();
    return taken;
  }

  public void spoil(BadSectors sectors, long micros) {
    spoilAfter(0, sectors, micros);
  }

  /** The same, but so many reads there still succeed. */
  public void spoilAfter(int reads, BadSectors sectors, long micros) {
    sparedReads = reads;
    bad = sectors;
    badUntilMicros = now.get() + micros;
  }

  /** Lets time pass as on a node, whose failed reads are rechecked. */
  public void pass(long micros) {
    mostFailingFiles = Math.max(mostFailingFiles, reads.failingFiles());
    now.addAndGet(micros);
    reads.recheck();
  }

  /** The most that the node's status would have shown. */
  public long mostFailingFiles() {
    return mostFailingFiles;
  }

  @Override
  public void beforeRead(Path file, long offset, int length) throws IOException {
    if (Thread.currentThread().equals(owner)) {
      seen.add(new BadSectors(file, offset, offset + 1));
      try {
        if (now.get() < badUntilMicros) {
          bad.beforeRead(file, offset, length);
        }
      } catch (IOException e) {
        if (sparedReads-- <= 0) {
          throw e;
        }
      }
    }
  }

  @Override
  public long nowMicros() {
    return now.get();
  }

  @Override
  public void sleep(long micros) throws InterruptedException {
    if (Thread.currentThread().equals(owner)) {
      now.addAndGet(micros);
    } else {
      SYSTEM.sleep(micros);
    }
  }
}
