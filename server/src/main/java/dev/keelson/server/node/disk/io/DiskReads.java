package dev.keelson.server.node.disk.io;

import static dev.keelson.server.limits.ScrubLimits.IO_ERROR_GRACE_MICROS;
import static dev.keelson.server.limits.ScrubLimits.RETRY_MICROS;

import dev.keelson.server.host.ReadFailedException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a data folder's files, and alone decides what an error means. For any thread.
 *
 * <p>A bad sector and a device that is away for a moment give the same error, so only time tells
 * them apart:
 *
 * <ul>
 *   <li>For a minute the error <b>may pass</b>. It is logged with the file's name, and thrown as a
 *       {@link ReadFailedException}. Nothing is marked, and no node stops. A request is left to
 *       another replica, a job tries again later, and a start waits: see {@link #outlast}.
 *   <li>A sector that has failed for a minute is <b>damage</b>, like a wrong checksum, and is
 *       thrown as an {@link UnusableFolderException}. Pages and history files are then fetched from
 *       a peer, and a manifest is written anew. For the log or an index the node stops, and is
 *       refilled from its peers if that is safe.
 * </ul>
 *
 * A file that cannot be opened for another reason, such as a lack of descriptors, is never damaged.
 */
public final class DiskReads {
  /** A read that may be repeated. */
  public interface Read<T> {
    T run() throws IOException;
  }

  /** Lets a fault test fail a read. */
  public interface Faults {
    void beforeRead(Path file, long offset, int length) throws IOException;
  }

  /** Monotonic time. */
  public interface Clock {
    Clock SYSTEM = new Clock() {};

    default long nowMicros() {
      return System.nanoTime() / 1000;
    }

    default void sleep(long micros) throws InterruptedException {
      TimeUnit.MICROSECONDS.sleep(micros);
    }
  }

  private record Sector(Path file, long offset) {}

  /** When a sector began to fail, and which of its bytes that read asked for. */
  private record Failure(long sinceMicros, long from, long to) {}

  /** An error of the device, which will either pass or become damage. */
  private static final class DeviceError extends IOException {
    private static final long serialVersionUID = 1;

    DeviceError(String message, IOException cause) {
      super(message, cause);
    }
  }

  /** The JDK keeps, for each thread, a native buffer as large as its largest read. */
  public static final int READ_BYTES = 256 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(DiskReads.class);
  private static final int SECTOR_BYTES = 4096;
  private static final long START_RETRY_MICROS = 500_000;

  /** Past this, further sectors wait for their minute to begin. */
  private static final int MAX_SECTORS = 16_384;

  /** By then a lost sector has been replaced, or nothing reads it. */
  private static final long FORGET_MICROS = 5 * IO_ERROR_GRACE_MICROS;

  private final long graceMicros;
  private final Faults faults;
  private final Clock clock;
  private final Map<Sector, Failure> failures = new ConcurrentHashMap<>();

  /** Those of them whose recheck has failed after their minute. */
  private final Set<Sector> lost = ConcurrentHashMap.newKeySet();

  /** When each file's error was logged, which happens once a minute. */
  private final Map<Path, Long> loggedMicros = new ConcurrentHashMap<>();

  private final AtomicLong errors = new AtomicLong();

  /** For a running node. */
  public DiskReads() {
    this(BadSectors.ofThisProcess(), Clock.SYSTEM);
  }

  public DiskReads(Faults faults, Clock clock) {
    this(IO_ERROR_GRACE_MICROS, faults, clock);
  }

  private DiskReads(long graceMicros, Faults faults, Clock clock) {
    this.graceMicros = graceMicros;
    this.faults = faults;
    this.clock = clock;
  }

  /** A stopped node's files are read only once, so there an error is damage at once. */
  public static DiskReads ofStoppedNode() {
    return new DiskReads(0, BadSectors.ofThisProcess(), Clock.SYSTEM);
  }

  /** Opens a file that must be there. */
  public FileChannel open(Path file) throws UnusableFolderException {
    try {
      return FileChannel.open(file);
    } catch (NoSuchFileException e) {
      throw UnusableFolderException.damaged(file, "it is missing");
    } catch (IOException e) {
      throw SystemError.EIO.caused(e) ? onDeviceError(file, 0, 1, e) : mayPass(file, e);
    }
  }

  /** Like {@link FileChannel#read(ByteBuffer, long)}. */
  public int read(Path file, FileChannel channel, ByteBuffer into, long offset)
      throws UnusableFolderException, ClosedChannelException {
    int length = into.remaining();
    try {
      faults.beforeRead(file, offset, length);
      int read = channel.read(into, offset);
      if (!failures.isEmpty()) {
        forget(file, offset, offset + read);
      }
      return read;
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw onDeviceError(file, offset, length, e);
    }
  }

  /** Reads a whole file for a start, and waits for errors to pass. */
  public byte[] readAll(Path file) throws IOException {
    return outlast(
        () -> {
          try (FileChannel channel = open(file)) {
            byte[] bytes = new byte[Math.clamp(channel.size(), 0, Integer.MAX_VALUE)];
            for (int done = 0, read; done < bytes.length; done += read) {
              int part = Math.min(READ_BYTES, bytes.length - done);
              read = read(file, channel, ByteBuffer.wrap(bytes, done, part), done);
              if (read < 0) {
                return Arrays.copyOf(bytes, done);
              }
            }
            return bytes;
          }
        });
  }

  /** Repeats a read that a start needs, until the device's error has passed or become damage. */
  public <T> T outlast(Read<T> read) throws IOException {
    while (true) {
      try {
        return read.run();
      } catch (ReadFailedException e) {
        if (!(e.getCause() instanceof DeviceError)) {
          throw new IOException(e.getMessage(), e);
        }
      }
      try {
        clock.sleep(START_RETRY_MICROS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
      recheck();
    }
  }

  /** Runs {@link #recheck} until it is interrupted. */
  public void keepRechecking() throws InterruptedException {
    while (true) {
      clock.sleep(RETRY_MICROS);
      recheck();
    }
  }

  /**
   * Reads the failing sectors again, and forgets those that answer. Otherwise two brief errors that
   * lie a minute apart would look like one that has lasted.
   */
  public void recheck() {
    lost.retainAll(failures.keySet());
    failures
        .entrySet()
        .removeIf(failing -> isOver(failing.getKey(), failing.getValue().sinceMicros));
    loggedMicros.values().removeIf(at -> clock.nowMicros() - at >= IO_ERROR_GRACE_MICROS);
  }

  /** How many reads have failed since the start. */
  public long errors() {
    return errors.get();
  }

  /** How many files have an error that may still pass. Damage is reported by the file's owner. */
  public long failingFiles() {
    long now = clock.nowMicros();
    return failures.entrySet().stream()
        .filter(failing -> now - failing.getValue().sinceMicros < graceMicros)
        .map(failing -> failing.getKey().file)
        .distinct()
        .count();
  }

  /** These bytes were read. A device's own sectors may be smaller, so others prove nothing. */
  private void forget(Path file, long from, long to) {
    for (long at = from & -SECTOR_BYTES; at < to; at += SECTOR_BYTES) {
      failures.computeIfPresent(
          new Sector(file, at),
          (_, failure) -> from <= failure.from && failure.to <= to ? null : failure);
    }
  }

  /** A lost sector is left alone, since a disk may stall for seconds at each try. */
  private boolean isOver(Sector sector, long sinceMicros) {
    long ageMicros = clock.nowMicros() - sinceMicros;
    if (ageMicros < graceMicros) {
      lost.remove(sector); // It has answered since, and failed anew.
    } else if (lost.contains(sector)) {
      return ageMicros >= FORGET_MICROS;
    }
    try (FileChannel channel = FileChannel.open(sector.file)) {
      faults.beforeRead(sector.file, sector.offset, SECTOR_BYTES);
      channel.read(ByteBuffer.allocate(SECTOR_BYTES), sector.offset);
      return true;
    } catch (IOException e) {
      if (ageMicros >= graceMicros) {
        lost.add(sector);
      }
      return e instanceof NoSuchFileException;
    }
  }

  /** Throws damage, or returns what to throw for an error that may pass. */
  private ReadFailedException onDeviceError(Path file, long offset, int length, IOException error)
      throws UnusableFolderException {
    long now = clock.nowMicros();
    long oldest = now;
    for (long at = offset & -SECTOR_BYTES; at < offset + length; at += SECTOR_BYTES) {
      Sector sector = new Sector(file, at);
      if (failures.size() < MAX_SECTORS) {
        long to = Math.min(at + SECTOR_BYTES, offset + length);
        failures.putIfAbsent(sector, new Failure(now, Math.max(at, offset), to));
      }
      if (failures.get(sector) instanceof Failure failure) {
        oldest = Math.min(oldest, failure.sinceMicros);
      }
    }
    String problem = "byte %d cannot be read (%s)".formatted(offset, error.getMessage());
    if (now - oldest >= graceMicros) {
      errors.incrementAndGet();
      throw UnusableFolderException.damaged(file, problem);
    }
    return mayPass(file, new DeviceError(file + ": " + problem, error));
  }

  private ReadFailedException mayPass(Path file, IOException error) {
    errors.incrementAndGet();
    if (loggedMicros.putIfAbsent(file, clock.nowMicros()) == null) {
      LOG.warn("A read has failed, and will be tried again. {}", error.getMessage());
    }
    return new ReadFailedException(error);
  }
}
