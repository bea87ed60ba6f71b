package dev.keelson.bench.load;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Ship;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The newest version of each object that a workstation on this machine knows to be committed. It is
 * a mapped file, so what one process has been acknowledged binds the others at once, and no clock
 * is involved.
 */
public final class Ledger {
  private static final VarHandle VERSION = JAVA_INT.arrayElementVarHandle();

  private static final int OBJECTS_A_PAGE = 1024;

  private final MemorySegment versions;

  /** For each page of versions, 1 once it has any. Even reading an empty page would take memory. */
  private final MemorySegment used;

  /** Maps the file, which starts empty and stays sparse. */
  public Ledger(Path file, Ship ship) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long pages = Math.ceilDiv((long) ship.assemblies() * Graph.SLOTS, OBJECTS_A_PAGE);
      long bytes = pages * OBJECTS_A_PAGE * Integer.BYTES;
      versions = channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.global());
      used =
          channel.map(FileChannel.MapMode.READ_WRITE, bytes, pages * Integer.BYTES, Arena.global());
    }
  }

  int version(long object) {
    return isUsed(object) ? (int) VERSION.getAcquire(versions, 0L, object) : 0;
  }

  void raise(long object, int version) {
    if (!isUsed(object)) {
      VERSION.setVolatile(used, 0L, object / OBJECTS_A_PAGE, 1);
    }
    int known = version(object);
    while (known < version && !VERSION.compareAndSet(versions, 0L, object, known, version)) {
      known = version(object);
    }
  }

  private boolean isUsed(long object) {
    return (int) VERSION.getAcquire(used, 0L, object / OBJECTS_A_PAGE) != 0;
  }
}
