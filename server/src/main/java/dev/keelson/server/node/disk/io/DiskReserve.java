package dev.keelson.server.node.disk.io;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.protocol.FileFacts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that holds part of the node's reserve where no other program can take it. Storing a
 * deletion and clearing what it deleted both need some room.
 *
 * <p>What the file gives up, a program that is still filling the disk takes for good. So it gives
 * up room only while work waits for it, in steps that start small and double. If another program
 * takes them, it pauses and starts small again. One thread adjusts it, and any may ask its size.
 */
public final class DiskReserve {
  /** The opening of a data folder. It may be repeated. */
  public interface Start<T> {
    T run() throws IOException;
  }

  static final long MAX_BYTES = 256 << 20;
  static final int PATIENCE_CALLS = 16;

  private static final int GROWTH_BYTES = 4 << 20;
  private static final int FIRST_STEP_BYTES = 16 << 10;

  /** A start writes only a few small files, and gets 2 MiB at most. */
  private static final int START_STEPS = 32;

  private static final int START_STEP_BYTES = 64 << 10;

  private final Path file;
  private volatile long bytes;

  /** What has been given up since the work began to wait, or since the last pause. */
  private long givenBytes;

  /** What the folder took and could take, before that was given up. */
  private long oursBefore;

  private int pausedCalls;

  public DiskReserve(Path folder) throws IOException {
    file = folder.resolve("reserve");
    bytes = FileFacts.sizeOrZero(file);
  }

  /** Gives a start on a full disk the room that it needs, before any thread is there to do so. */
  public static <T> T lendTo(Path folder, Start<T> start) throws IOException {
    for (int step = 0; ; step++) {
      try {
        return start.run();
      } catch (IOException e) {
        DiskReserve reserve = new DiskReserve(folder);
        if (!FullDisk.isCauseOf(e) || reserve.bytes == 0 || step == START_STEPS) {
          throw e;
        }
        reserve.shrinkTo(Math.max(0, reserve.bytes - START_STEP_BYTES));
      }
    }
  }

  public long bytes() {
    return bytes;
  }

  /** Takes a step towards a size. It grows only by the spare bytes, which nothing else needs. */
  public void keep(long wantedBytes, long spareBytes) throws IOException {
    givenBytes = 0;
    pausedCalls = 0;
    long growth = Math.min(GROWTH_BYTES, Math.min(wantedBytes - bytes, spareBytes));
    if (bytes > wantedBytes) {
      shrinkTo(wantedBytes);
    } else if (growth > 0) {
      try (FileChannel channel = DurableFiles.open(file, CREATE, APPEND)) {
        bytes = channel.size() + channel.write(ByteBuffer.allocate((int) growth));
      } catch (IOException e) {
        if (!FullDisk.isCauseOf(e)) {
          throw e;
        }
      }
    }
  }

  /**
   * Gives up a step of room to work that waits for it, unless another program takes the steps.
   *
   * @param ours see {@link Space#leftByOthers}
   */
  public void giveWay(long ours) throws IOException {
    oursBefore = givenBytes == 0 ? ours : oursBefore;
    if (pausedCalls > 0) {
      pausedCalls--;
    } else if (oursBefore - ours > givenBytes / 2) {
      givenBytes = 0;
      pausedCalls = PATIENCE_CALLS;
    } else if (bytes > 0) {
      long step = Math.min(bytes, Math.max(FIRST_STEP_BYTES, givenBytes));
      givenBytes += step;
      shrinkTo(bytes - step);
    }
  }

  private void shrinkTo(long size) throws IOException {
    try (FileChannel channel = DurableFiles.open(file, CREATE, WRITE)) {
      bytes = channel.truncate(size).size();
    } catch (IOException e) {
      if (!FullDisk.isCauseOf(e)) {
        throw e;
      }
      Files.deleteIfExists(file); // Some file systems need room to shorten a file.
      bytes = 0;
    }
  }
}
