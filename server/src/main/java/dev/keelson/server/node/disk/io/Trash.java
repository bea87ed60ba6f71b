package dev.keelson.server.node.disk.io;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.protocol.FileFacts;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Deletes large files a little at a time, for any thread. A file system may have the device discard
 * all that it frees, and the log's syncs wait behind that.
 *
 * <p>A file loses its name durably before it loses a byte, so no start finds it cut short. What the
 * trash holds counts as free room, since it all goes at once when room is short.
 */
public final class Trash {
  static final int STEP_BYTES = 4 << 20;

  /** With the step, up to 400 MB a second, which is more than a node writes. */
  private static final Duration REST = Duration.ofMillis(10);

  private static final String SUFFIX = ".trash";

  private record Item(Path path, long bytes) {}

  private final BlockingQueue<Item> items = new LinkedBlockingQueue<>();
  private final AtomicLong serial = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();
  private volatile boolean hasRoom;

  /** Whether the file is known to have a second name. */
  public static boolean isShared(Path file) throws IOException {
    try {
      return file.getFileSystem().supportedFileAttributeViews().contains("unix")
          && (Integer) Files.getAttribute(file, "unix:nlink") > 1;
    } catch (NoSuchFileException deleted) {
      return false;
    }
  }

  /** Cuts a file to a size, in steps that the log's syncs can slip between. */
  public static void shorten(FileChannel file, long size) throws IOException {
    for (long left = file.size(); left > size; left -= STEP_BYTES) {
      file.truncate(Math.max(size, left - STEP_BYTES));
    }
  }

  /** Says whether the disk has room without what is in the trash. At first it is taken not to. */
  public void setHasRoom(boolean hasRoom) {
    this.hasRoom = hasRoom;
  }

  /** What is yet to be freed. */
  public long bytes() {
    return bytes.get();
  }

  /** Like {@link FullDisk#tryToDelete}, but the file's room may come free later. */
  public boolean tryToDelete(Path file) throws IOException {
    long size = isPressed() ? 0 : FileFacts.sizeOrZero(file);
    if (size <= STEP_BYTES || isShared(file)) {
      return FullDisk.tryToDelete(file);
    }
    Path renamed =
        file.resolveSibling(file.getFileName() + "." + serial.incrementAndGet() + SUFFIX);
    try {
      Files.move(file, renamed, ATOMIC_MOVE);
    } catch (FileSystemException refused) {
      return FullDisk.tryToDelete(file);
    }
    bytes.addAndGet(size);
    items.add(new Item(renamed, size));
    return true;
  }

  /** Deletes what an earlier run left in a folder, now or once there is room to. */
  public void deleteLeftIn(Path folder) throws IOException {
    for (Path file : DurableFiles.list(folder)) {
      if (file.toString().endsWith(SUFFIX) && !FullDisk.tryToDelete(file)) {
        items.add(new Item(file, 0));
      }
    }
  }

  public void run() throws IOException, InterruptedException {
    while (true) {
      deleteNext();
    }
  }

  /** Waits for a file, and deletes it. */
  void deleteNext() throws IOException, InterruptedException {
    Item item = items.take();
    long left = item.bytes;
    if (!isPressed() && FullDisk.tryOnce(() -> DurableFiles.syncFolderOf(item.path))) {
      for (; left > STEP_BYTES && tryToShorten(item.path, left - STEP_BYTES); left -= STEP_BYTES) {
        bytes.addAndGet(-STEP_BYTES);
        Thread.sleep(REST);
      }
    }
    FullDisk.outlast("a deletion", () -> Files.deleteIfExists(item.path));
    bytes.addAndGet(-left);
  }

  private boolean tryToShorten(Path file, long size) {
    try {
      if (isPressed() || isShared(file)) {
        return false;
      }
      try (FileChannel channel = DurableFiles.open(file, WRITE)) {
        channel.truncate(size);
      }
      return true;
    } catch (IOException leftToTheDeletion) {
      return false;
    }
  }

  private boolean isPressed() {
    return !hasRoom || FullDisk.waitingWrites() > 0;
  }
}
