package dev.keelson.cli.backup;

import dev.keelson.cli.deploy.PrivateFiles;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes a backup file, which appears under its name only once it is whole and durable. Until then
 * its name ends in {@code .partial}.
 */
public final class BackupWriter implements AutoCloseable {
  static final int BATCH_BYTES = 1 << 20;

  /** What an object counts for beside its value, so that a batch of empty ones is bounded too. */
  private static final int ITEM_BYTES = 16;

  /** Tomorrow's nightly backup must not finish today's, and pass for fresh. */
  private static final Duration RESUMABLE_FOR = Duration.ofHours(12);

  private static final byte[] MAGIC = Section.MAGIC.getBytes(StandardCharsets.US_ASCII);

  private final Path file;
  private final Path partial;
  private final FileChannel channel;
  private final Meter meter;
  private final boolean resumable;
  private final List<Section.Item> batch = new ArrayList<>();
  private long batchBytes;
  private @Nullable Preamble preamble;
  private Tally tally = new Tally();
  private boolean isBegunAtNewest;
  private boolean finished;

  /** Starts a full backup in a file that does not exist yet. Nothing is left if it fails. */
  public BackupWriter(Path file, Section.Header header, List<String> revoked, Meter meter)
      throws IOException {
    this(file, header, revoked, Section.Members.UNKNOWN, meter);
  }

  /** The same, for a database whose nodes are known. */
  public BackupWriter(
      Path file, Section.Header header, List<String> revoked, Section.Members members, Meter meter)
      throws IOException {
    this(file, meter, false);
    begin(
        new Preamble(
            header,
            revoked,
            Section.Origin.UNKNOWN,
            members,
            Section.Part.WHOLE,
            Section.Past.UNKNOWN,
            Areas.NONE),
        false);
  }

  private BackupWriter(Path file, Meter meter, boolean resumable) throws IOException {
    if (FileFacts.isTaken(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    this.file = file;
    this.meter = meter;
    this.resumable = resumable;
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent()).toRealPath();
    partial = folder.resolve(file.getFileName() + ".partial");
    channel = claim(partial);
  }

  /**
   * A writer whose partial file outlasts a failure. Call {@link #resume} or {@link #begin} next.
   */
  static BackupWriter resumable(Path file, Meter meter) throws IOException {
    return new BackupWriter(file, meter, true);
  }

  /** Goes on after the last whole batch of an interrupted run, or returns null if there is none. */
  @Nullable Preamble resume() throws IOException {
    Instant written = Files.getLastModifiedTime(partial).toInstant();
    BackupReader.Prefix kept =
        written.plus(RESUMABLE_FOR).isAfter(Instant.now())
            ? BackupReader.soundPrefix(partial, Channels.newInputStream(channel.position(0)))
            : null;
    if (kept != null) {
      channel.truncate(kept.bytes()).position(kept.bytes());
      preamble = kept.preamble();
      tally = kept.tally();
      isBegunAtNewest = kept.isBegunAtNewest();
    }
    return preamble;
  }

  /** See {@link Section#BEGUN_AT_NEWEST}. */
  boolean isBegunAtNewest() {
    return isBegunAtNewest;
  }

  /** Starts from nothing. */
  void begin(Preamble first, boolean isAtNewest) throws IOException {
    preamble = first;
    isBegunAtNewest = isAtNewest;
    tally = new Tally();
    channel.truncate(MAGIC.length).position(0);
    write(ByteBuffer.wrap(MAGIC));
    channel.force(true); // So a longer file is known for a backup after any power cut.
    int format = formatOf(first);
    writeFormat(isAtNewest ? format | Section.BEGUN_AT_NEWEST : format);
    write(Frame.encode(first.header()));
    write(Frame.encode(new Section.Revocations(first.revoked())));
    write(Frame.encode(first.origin()));
    write(Frame.encode(first.members()));
    write(Frame.encode(first.part()));
    write(Frame.encode(first.past()));
    if (format > Section.FORMAT_4) {
      write(Frame.encode(new Section.Access(first.areas())));
    }
    if (format > Section.FORMAT_5) {
      write(Frame.encode(Section.Serials.of(first.areas())));
    }
  }

  private static int formatOf(Preamble preamble) {
    if (preamble.areas().all().stream().anyMatch(area -> area.lastSerial() > 0)) {
      return Section.FORMAT;
    }
    return preamble.areas().isEmpty() ? Section.FORMAT_4 : Section.FORMAT_5;
  }

  private void writeFormat(int format) throws IOException {
    channel.position(MAGIC.length);
    write(ByteBuffer.allocate(Integer.BYTES).putInt(format).flip());
  }

  /** The commit of the stage that has begun last, or -1. */
  long stage() {
    return tally.stage();
  }

  boolean hasStage(long commit) {
    return tally.hasStage(commit);
  }

  /** Does nothing if an interrupted run has begun it. */
  void beginStage(long commit, Map<String, Long> roots) throws IOException {
    if (commit != tally.stage() && (commit != Section.Stage.LAST || tally.stages() > 0)) {
      var stage = new Section.Stage(tally.stages() + 1, commit, Section.Root.listOf(roots));
      write(Frame.encode(stage));
      tally.begin(stage);
    }
  }

  synchronized long nextId(int shard) {
    return tally.nextId(shard);
  }

  /** Adds an object, whose id is above all before it. For one thread. */
  public void add(long id, byte[] value) {
    batch.add(new Section.Item(id, value));
    batchBytes += ITEM_BYTES + value.length;
    if (batchBytes >= BATCH_BYTES) {
      flush();
    }
  }

  /** Adds the next versions of one shard. Threads may add to different shards at once. */
  void add(List<Version> versions) {
    List<Section.Item> items = new ArrayList<>(versions.size());
    for (Version version : versions) {
      if (version.kind() != Version.Kind.DELETED) {
        items.add(new Section.Item(version.id(), version.bytes()));
      }
    }
    long[] deleted =
        versions.stream()
            .filter(version -> version.kind() == Version.Kind.DELETED)
            .mapToLong(Version::id)
            .toArray();
    append(new Section.Changes(items, deleted));
  }

  /** Ends the file and gives it its name. */
  public Contents finish(Map<String, Long> roots) throws IOException {
    flush();
    Section.End end = new Section.End(tally.objects(), tally.bytes(), Section.Root.listOf(roots));
    write(Frame.encode(end));
    channel.force(true);
    if (isBegunAtNewest) {
      writeFormat(formatOf(Objects.requireNonNull(preamble)));
      channel.force(true);
    }
    Files.move(partial, file);
    finished = true;
    PrivateFiles.syncFolderOf(file);
    return new Contents(Objects.requireNonNull(preamble), end);
  }

  /** Removes what was written, unless it was finished or is worth resuming. */
  @Override
  public void close() throws IOException {
    try (channel) {
      if (!finished && !(resumable && (tally.objects() > 0 || (preamble == null && hasBytes())))) {
        Files.deleteIfExists(partial);
      }
    }
  }

  private boolean hasBytes() throws IOException {
    return Files.size(partial) > 0;
  }

  private static FileChannel claim(Path partial) throws IOException {
    if (FileFacts.isTaken(partial) && !PrivateFiles.isPrivate(partial)) {
      // A new mode would not do: others may have changed the file, or still hold it open.
      try (var _ = lock(partial)) {
        Files.delete(partial);
      }
    }
    if (!FileFacts.isTaken(partial)) {
      PrivateFiles.newFile(partial).close();
    }
    return lock(partial);
  }

  /** Opens a file that is the beginning of a backup, and that no other run is writing. */
  private static FileChannel lock(Path partial) throws IOException {
    if (!FileFacts.isRegularFile(partial, LinkOption.NOFOLLOW_LINKS)) {
      throw inTheWay(partial);
    }
    FileChannel channel =
        FileChannel.open(
            partial, StandardOpenOption.READ, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
    try {
      if (channel.tryLock() == null) {
        throw new OverlappingFileLockException();
      } else if (!beginsABackup(channel)) {
        throw inTheWay(partial);
      }
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    } catch (OverlappingFileLockException e) {
      channel.close();
      throw new IOException("Another backup is writing " + partial, e);
    }
  }

  /** A power cut may have left zeros in place of the first write. */
  private static boolean beginsABackup(FileChannel channel) throws IOException {
    ByteBuffer start = ByteBuffer.allocate(MAGIC.length);
    int length = Math.max(0, channel.read(start));
    return start.flip().equals(ByteBuffer.wrap(MAGIC, 0, length))
        || (channel.size() == length && start.equals(ByteBuffer.allocate(length)));
  }

  private static IOException inTheWay(Path partial) {
    return new IOException(partial + " is in the way, and is not part of a backup");
  }

  private void flush() {
    append(new Section.Changes(batch, new long[0]));
    batch.clear();
    batchBytes = 0;
  }

  /** As {@link #add(List)}. */
  void append(Section.Changes changes) {
    if (changes.items().isEmpty() && changes.deleted().length == 0) {
      return;
    }
    ByteBuffer frame = Frame.encode(changes);
    synchronized (this) {
      try {
        write(frame);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      tally.add(changes);
      meter.passed(tally.objects(), tally.bytes());
    }
  }

  private void write(ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
  }
}
