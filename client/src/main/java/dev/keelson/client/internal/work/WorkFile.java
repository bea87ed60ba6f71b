package dev.keelson.client.internal.work;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cachefile.FileClaim;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Folders;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A session's file. It holds the only copy of the work, so it is read whole or refused.
 *
 * <p>The header has the format, the confirmed length and its complement. Each record has its
 * length, a checksum of that and its bytes, and the bytes. The confirmed length is raised only
 * after a sync. So a bad record below it is damage, and one beyond it is a write that never
 * returned.
 */
public final class WorkFile implements StepStore, AutoCloseable {
  private static final int HEADER_BYTES = WorkFormat.BYTES + 2 * Long.BYTES;
  private static final int RECORD_HEAD_BYTES = 2 * Integer.BYTES;

  private final FileClaim claim;
  private final Path path;
  private @Nullable RandomAccessFile file;
  private long size;
  private boolean isUncertain = true;

  /** Whether a write that failed may have left bytes beyond {@link #size}. */
  private boolean mayBeTorn;

  /** Whether the file may have a step whose write threw. */
  private boolean mayHoldFailedStep;

  /** Tells the file that it last opened from any other at its path, where the system can. */
  private @Nullable Object fileKey;

  /** Of all that it has written after the header, up to {@link #size}. */
  private CRC32C written = new CRC32C();

  /** The file's time when it last had just that, or null if that is not known. */
  private @Nullable FileTime writtenAt;

  /** The head of the last record, for a replacement that is too quick to change the time. */
  private byte[] lastHead = {};

  private long lastHeadAt;

  private WorkFile(FileClaim claim) {
    this.claim = claim;
    this.path = claim.path;
  }

  /** Takes a file and reads its steps. One that does not exist is made by the first rewrite. */
  public static WorkFile open(Path given, Consumer<Step> steps) {
    try {
      WorkFile opened = new WorkFile(FileClaim.take(given, "session's file", path -> {}));
      try {
        if (FileFacts.exists(opened.path)) {
          opened.read(steps);
        }
        return opened;
      } catch (IOException | RuntimeException | Error e) {
        opened.close();
        throw e;
      }
    } catch (MalformedException e) {
      throw new KeelsonException(
          "Cannot open %s: %s. The file is unchanged.".formatted(given, e.getMessage()), e);
    } catch (IOException e) {
      throw new KeelsonException("Cannot open the session's file " + given + ": " + e, e);
    }
  }

  public Path path() {
    return path;
  }

  @Override
  public void append(Step step, int editsAfter) {
    add(step, true);
  }

  @Override
  public void appendUnsynced(Step step, int editsAfter) {
    add(step, false);
  }

  private void add(Step step, boolean syncs) {
    RandomAccessFile to = Objects.requireNonNull(file);
    isUncertain = true;
    checkNotReplaced();
    mayBeTorn = true;
    byte[] record = Step.CODEC.encode(step);
    long end = size + RECORD_HEAD_BYTES + record.length;
    try {
      writeRecord(to, size, record);
      if (syncs) {
        to.getFD().sync();
      }
      checkFollowsOwn(record);
      if (syncs) {
        writeHeader(to, end);
      }
      onRecord(record);
      onWritten();
    } catch (IOException e) {
      try {
        if (to.length() > size && to.length() <= end) { // Any other length is another program's.
          to.setLength(size);
          to.getFD().sync();
        }
      } catch (IOException also) {
        mayHoldFailedStep = true;
        e.addSuppressed(also);
      }
      throw cannotWrite(e);
    }
  }

  @Override
  public void rewrite(Step whole) {
    Path next = successor();
    isUncertain = true;
    checkNotReplaced();
    try {
      Files.deleteIfExists(next);
      byte[] record = Step.CODEC.encode(whole);
      writeNew(next, record);
      if (file != null) {
        file.close(); // Windows replaces no open file.
      }
      Files.move(next, path, StandardCopyOption.ATOMIC_MOVE);
      mayHoldFailedStep = true;
      size = HEADER_BYTES;
      written = new CRC32C();
      onRecord(record);
      fileKey = null;
      openPath();
      syncFolder();
      onWritten();
    } catch (IOException e) {
      try {
        Files.deleteIfExists(next); // It may have taken the disk's last free space.
      } catch (IOException also) {
        e.addSuppressed(also);
      }
      throw cannotWrite(e);
    }
  }

  @Override
  public boolean isUncertain() {
    try {
      return isUncertain || !FileFacts.isRegularFile(path); // Steps in a deleted file do not last.
    } catch (IOException unknown) {
      return true;
    }
  }

  public boolean mayHoldFailedStep() {
    return mayHoldFailedStep;
  }

  @Override
  public long bytes() {
    return size;
  }

  @Override
  public void close() {
    try (claim) {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new KeelsonException("Cannot close the session's file " + path + ": " + e, e);
    }
  }

  /** Whether another program has put other contents at its path, which may hold work too. */
  public boolean isReplaced() {
    try {
      BasicFileAttributes found = Files.readAttributes(path, BasicFileAttributes.class);
      return found.isRegularFile() && !isOwn(found);
    } catch (NoSuchFileException e) {
      return false; // The next rewrite makes it.
    } catch (IOException e) {
      throw cannotWrite(e);
    }
  }

  /** Writes a session's file under a free name beside this one, and returns that. */
  public Path writeBeside(Step whole) {
    Path free = path.resolveSibling(path.getFileName() + ".kept-1");
    try {
      for (int number = 2; FileFacts.exists(free); number++) {
        free = path.resolveSibling(path.getFileName() + ".kept-" + number);
      }
      writeNew(free, Step.CODEC.encode(whole));
      syncFolder();
      return free;
    } catch (IOException e) {
      throw new KeelsonException(
          "Another program has replaced %s, and the session's edits cannot be written to %s: %s"
              .formatted(path, free, e),
          e);
    }
  }

  private void checkNotReplaced() {
    if (isReplaced()) {
      throw cannotWrite(replaced());
    }
  }

  /** The file may have been replaced since the check that came before this record's write. */
  private void checkFollowsOwn(byte[] record) throws IOException {
    try (RandomAccessFile found = new RandomAccessFile(path.toFile(), "r")) {
      if (!has(found, lastHeadAt, lastHead) || !has(found, size, headOf(record))) {
        throw replaced();
      }
    }
  }

  private static boolean has(RandomAccessFile file, long at, byte[] wanted) throws IOException {
    byte[] found = new byte[wanted.length];
    file.seek(at);
    return file.read(found) == found.length && Arrays.equals(found, wanted);
  }

  private static IOException replaced() {
    return new IOException(
        "another program has replaced it. Move that file away, and the session writes its own again");
  }

  /** A file whose time has changed is read whole, since it may only have been touched. */
  private boolean isOwn(BasicFileAttributes found) throws IOException {
    if ((mayBeTorn ? found.size() < size : found.size() != size)
        || (fileKey != null && !fileKey.equals(found.fileKey()))) {
      return false;
    }
    try (InputStream in = new FileInputStream(path.toFile())) {
      if (found.lastModifiedTime().equals(writtenAt)) {
        in.skipNBytes(lastHeadAt);
        return Arrays.equals(in.readNBytes(lastHead.length), lastHead);
      }
      in.skipNBytes(HEADER_BYTES);
      CheckedInputStream records =
          new CheckedInputStream(new BufferedInputStream(in), new CRC32C());
      records.skipNBytes(size - HEADER_BYTES);
      return records.getChecksum().getValue() == written.getValue();
    }
  }

  private void onRecord(byte[] record) {
    lastHead = headOf(record);
    lastHeadAt = size;
    written.update(lastHead);
    written.update(record);
    size += RECORD_HEAD_BYTES + record.length;
  }

  private void onWritten() {
    isUncertain = false;
    mayBeTorn = false;
    mayHoldFailedStep = false;
    try {
      writtenAt = Files.getLastModifiedTime(path);
    } catch (IOException e) {
      writtenAt = null; // The step is stored all the same, and the next one reads the file.
    }
  }

  private static void writeNew(Path name, byte[] record) throws IOException {
    FileClaim.createPrivate(name);
    try (RandomAccessFile to = new RandomAccessFile(name.toFile(), "rw")) {
      writeHeader(to, writeRecord(to, HEADER_BYTES, record));
      to.getFD().sync();
    }
  }

  private RandomAccessFile openPath() throws IOException {
    RandomAccessFile opened = new RandomAccessFile(path.toFile(), "rw");
    file = opened;
    fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    return opened;
  }

  private Path successor() {
    return path.resolveSibling(path.getFileName() + ".rewriting");
  }

  private void read(Consumer<Step> steps) throws IOException {
    RandomAccessFile from = openPath();
    long length = from.length();
    byte[] header = new byte[HEADER_BYTES];
    from.readFully(header, 0, (int) Math.min(length, HEADER_BYTES));
    Input in = WorkFormat.skip(header);
    long confirmed = in.readFixedLong();
    if (confirmed != ~in.readFixedLong()) {
      throw new MalformedException("its header is damaged");
    }
    size = HEADER_BYTES;
    while (readRecord(from, length - size) instanceof byte[] record) {
      steps.accept(Step.CODEC.decodeOwn(record, 0, record.length));
      onRecord(record);
    }
    if (size < confirmed) {
      throw new MalformedException(
          "it is damaged or cut short at byte %d of %d".formatted(size, confirmed));
    }
    if (size < length) {
      from.setLength(size); // Unlike a rewrite, this works on a full disk.
      from.getFD().sync();
    }
    if (FileFacts.isRegularFile(successor())) {
      Files.delete(successor());
    }
    onWritten();
  }

  /** The next record, or null if it is not whole. */
  private static byte @Nullable [] readRecord(RandomAccessFile from, long left) throws IOException {
    if (left < RECORD_HEAD_BYTES) {
      return null;
    }
    byte[] head = new byte[RECORD_HEAD_BYTES];
    from.readFully(head);
    int length = ByteBuffer.wrap(head).getInt();
    if (length <= 0 || length > left - RECORD_HEAD_BYTES) {
      return null;
    }
    byte[] record = new byte[length];
    from.readFully(record);
    return Arrays.equals(head, headOf(record)) ? record : null;
  }

  private static long writeRecord(RandomAccessFile to, long at, byte[] record) throws IOException {
    to.seek(at);
    to.write(headOf(record));
    to.write(record);
    return at + RECORD_HEAD_BYTES + record.length;
  }

  private static byte[] headOf(byte[] record) {
    ByteBuffer head = ByteBuffer.allocate(RECORD_HEAD_BYTES).putInt(record.length);
    CRC32C checksum = new CRC32C();
    checksum.update(head.array(), 0, Integer.BYTES);
    checksum.update(record);
    return head.putInt((int) checksum.getValue()).array();
  }

  private static void writeHeader(RandomAccessFile to, long confirmed) throws IOException {
    Output header = WorkFormat.begin();
    header.writeFixedLong(confirmed);
    header.writeFixedLong(~confirmed);
    to.seek(0);
    to.write(header.toArray());
  }

  private void syncFolder() throws IOException {
    Folders.sync(Objects.requireNonNull(path.getParent()));
  }

  private KeelsonException cannotWrite(IOException cause) {
    return new KeelsonException(
        "Cannot write the session's file %s: %s. %s, and the earlier edits are kept."
            .formatted(
                path,
                cause,
                mayHoldFailedStep
                    ? "The session goes on without this change. Until the file is written again, it may or may not have it"
                    : "This call did nothing"),
        cause);
  }
}
