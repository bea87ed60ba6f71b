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

  private final MemorySegment versions;

  /** Maps the file, which starts empty and stays sparse. */
  public Ledger(Path file, Ship ship) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long bytes = (long) ship.assemblies() * Graph.SLOTS * Integer.BYTES;
      versions = channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.global());
    }
  }

  int version(long object) {
    return (int) VERSION.getAcquire(versions, 0L, object);
  }

  void raise(long object, int version) {
    int known = version(object);
    while (known < version && !VERSION.compareAndSet(versions, 0L, object, known, version)) {
      known = version(object);
    }
  }
}
