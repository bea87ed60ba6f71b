package dev.keelson.server.node.disk.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Comparator.comparingLong;

import dev.keelson.protocol.Codec;
import dev.keelson.server.node.disk.io.ClockCache;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.FullDisk;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.wal.LogPosition;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files that say what the store holds. A commit writes only what it changes.
 *
 * <pre>
 * manifest-N  a series of edits: a length (4 bytes), a {@link ManifestEdit}, and a checksum
 * image-N     the logic's state at one checkpoint, as a {@link VersionedFile}
 * checkpoint  the {@link CheckpointRecord}, as a {@link VersionedFile}. It names the other two
 * </pre>
 *
 * <p>A commit appends and syncs its edit, and then replaces the record, which holds the manifest's
 * committed length. So recovery never guesses: bytes past that length are a torn or uncommitted
 * tail, and any fault before it is damage. No byte that a record has named is written again.
 *
 * <p>One thread commits at a time. A commit that throws has changed nothing, if a full disk was the
 * cause, and may be repeated.
 */
final class ManifestLog {
  /**
   * What the files hold.
   *
   * @param state the logic's, or null before the first checkpoint
   * @param entries in order of id
   */
  record Contents(CheckpointRecord record, byte @Nullable [] state, List<ManifestEntry> entries) {}

  private static final byte RECORD_VERSION = 4;
  private static final byte IMAGE_VERSION = 1;
  private static final Codec<CheckpointRecord> RECORD_CODEC = Codec.of(CheckpointRecord.class);
  private static final String MANIFEST = "manifest-";
  private static final String IMAGE = "image-";

  /** A manifest is rolled over at this many times its live entries, so that costs O(1) an entry. */
  private static final int GROWTH = 4;

  private static final int LEAST_ROLLOVER_ENTRIES = 1024;
  private static final int ENTRIES_PER_EDIT = 4096;

  /** More than an entry takes in the file, in practice. */
  static final int ENTRY_BYTES = 48;

  private final Path folder;
  private final DiskReads reads;
  private volatile CheckpointRecord record = CheckpointRecord.NONE;
  private volatile byte @Nullable [] state;

  /** How many entries and removals the manifest's file holds. */
  private long loggedEntries;

  /** The number of the last file in which the scrub found damage, or -1. */
  private volatile long damagedManifest = -1;

  private final AtomicLong writtenBytes = new AtomicLong();

  ManifestLog(Path folder, DiskReads reads) {
    this.reads = reads;
    this.folder = folder;
  }

  static void create(Path folder) throws IOException {
    DurableFiles.replace(recordIn(folder), encode(CheckpointRecord.NONE));
  }

  /** Reads the files, and changes none. Returns the entries in order of id. */
  List<ManifestEntry> recover(Tables tables) throws IOException {
    VersionedFile file =
        VersionedFile.read(
            reads, recordIn(folder), LegacyCheckpointRecord.FORMAT_3_VERSION, RECORD_VERSION);
    Contents contents =
        file.version() == RECORD_VERSION
            ? reads.outlast(() -> read(file.decode(RECORD_CODEC)))
            : LegacyCheckpointRecord.decode(file, tables).migrate();
    record = contents.record();
    state = contents.state();
    return contents.entries();
  }

  /** Deletes the manifests and images that the record does not name. */
  void deleteUnknown() throws IOException {
    Set<Path> named = Set.of(manifestFile(record.manifest()), imageFile(record.image()));
    for (Path file : DurableFiles.list(folder)) {
      if (String.valueOf(file.getFileName()).matches("(" + MANIFEST + "|" + IMAGE + ")\\d+")
          && !named.contains(file)) {
        discard(file);
      }
    }
  }

  CheckpointRecord record() {
    return record;
  }

  byte @Nullable [] state() {
    return state;
  }

  /** About what the manifest and the image take. */
  long bytes() {
    return record.manifestBytes() + (state instanceof byte[] image ? image.length : 0);
  }

  /** What has been written to manifests and records since the start. */
  long writtenBytes() {
    return writtenBytes.get();
  }

  boolean isDueForRollover(long liveEntries) {
    return loggedEntries > GROWTH * liveEntries + LEAST_ROLLOVER_ENTRIES
        || damagedManifest == record.manifest();
  }

  /**
   * Reads the manifest's file, which a quiet store may keep for months and only a start would read.
   * It throws if that is damaged, which makes a rollover due. Commits may go on meanwhile.
   */
  void scrub() throws IOException {
    CheckpointRecord scrubbed = record;
    try {
      readEdits(scrubbed, _ -> {});
    } catch (UnusableFolderException damage) {
      damagedManifest = scrubbed.manifest();
      if (scrubbed.manifest() == record.manifest()) { // Otherwise a rollover has deleted it.
        throw damage;
      }
    }
  }

  /** Writes the state for the checkpoint with this sequence. Commits may go on meanwhile. */
  void writeImage(long sequence, byte[] image) throws IOException {
    Path file = imageFile(sequence);
    DurableFiles.sync(DurableFiles.write(file, VersionedFile.encode(IMAGE_VERSION, image)));
    DurableFiles.syncFolderOf(file);
  }

  /**
   * Commits the next checkpoint, whose image has been written.
   *
   * @param live the entries before the edit, in case the manifest has no file yet
   */
  void commitCheckpoint(
      ManifestEdit edit,
      LogPosition cut,
      byte[] image,
      List<CheckpointRecord.Snapshot> snapshots,
      Supplier<Stream<ManifestEntry>> live)
      throws IOException, InterruptedException {
    long sequence = record.sequence() + 1;
    Written written = record.manifest() == 0 ? startFile(live.get(), edit) : append(edit);
    publish(written, sequence, cut, sequence, snapshots);
    state = image;
  }

  /** Commits a change that leaves the present's objects as they are. */
  void commit(
      ManifestEdit edit,
      List<CheckpointRecord.Snapshot> snapshots,
      Supplier<Stream<ManifestEntry>> live)
      throws IOException, InterruptedException {
    publish(record.manifest() == 0 ? startFile(live.get(), edit) : append(edit), snapshots);
  }

  /** Moves to a new file that holds only the live entries. */
  void rollOver(Stream<ManifestEntry> live) throws IOException, InterruptedException {
    long next = record.manifest() + 1;
    try {
      publish(startFile(live, new ManifestEdit(List.of(), new long[0])), record.snapshots());
    } catch (IOException e) {
      if (FullDisk.isCauseOf(e)) {
        discard(manifestFile(next)); // The old file serves on, and the room is needed.
      }
      throw e;
    }
  }

  /** A manifest's file, as far as it is synced. */
  private record Written(long manifest, long bytes, long entries) {}

  private Written append(ManifestEdit edit) throws IOException {
    return write(
        new Written(record.manifest(), record.manifestBytes(), loggedEntries), Stream.of(edit));
  }

  private Written startFile(Stream<ManifestEntry> live, ManifestEdit last) throws IOException {
    Written empty = new Written(record.manifest() + 1, 0, 0);
    Stream<ManifestEdit> edits =
        live.gather(Gatherers.windowFixed(ENTRIES_PER_EDIT))
            .map(entries -> new ManifestEdit(entries, new long[0]));
    Written written = write(empty, Stream.concat(edits, Stream.of(last)));
    DurableFiles.sync(folder);
    return written;
  }

  private Written write(Written before, Stream<ManifestEdit> edits) throws IOException {
    long end = before.bytes;
    long entries = before.entries;
    try (FileChannel file = DurableFiles.open(manifestFile(before.manifest), CREATE, WRITE)) {
      for (Iterator<ManifestEdit> each = edits.iterator(); each.hasNext(); ) {
        ManifestEdit edit = each.next();
        entries += sizeOf(edit);
        byte[] frame = frame(ManifestEdit.CODEC.encode(edit), before.manifest, end);
        for (int done = 0; done < frame.length; ) {
          int length = Math.min(Table.READ_BYTES, frame.length - done);
          done += file.write(ByteBuffer.wrap(frame, done, length), end + done);
        }
        end += frame.length;
      }
      file.force(false);
    }
    return new Written(before.manifest, end, entries);
  }

  private void publish(Written written, List<CheckpointRecord.Snapshot> snapshots)
      throws IOException, InterruptedException {
    long image = record.image();
    if (image == 0 && state instanceof byte[] migrated) {
      image = record.sequence();
      writeImage(image, migrated);
    }
    publish(written, record.sequence(), record.cut(), image, snapshots);
  }

  private void publish(
      Written written,
      long sequence,
      LogPosition cut,
      long image,
      List<CheckpointRecord.Snapshot> snapshots)
      throws IOException, InterruptedException {
    CheckpointRecord old = record;
    CheckpointRecord next =
        new CheckpointRecord(sequence, cut, written.manifest, written.bytes, image, snapshots);
    byte[] bytes = encode(next);
    Path draft = DurableFiles.write(DurableFiles.draftOf(recordIn(folder)), bytes);
    DurableFiles.sync(draft);
    Files.move(draft, recordIn(folder), ATOMIC_MOVE);
    // The record may be in force from here on, so no other commit may take this one's place.
    if (!FullDisk.tryOnce(() -> DurableFiles.sync(folder))) {
      // A second sync may succeed without storing what the first could not.
      FullDisk.outlast("a checkpoint", () -> DurableFiles.replace(recordIn(folder), bytes));
    }
    record = next;
    loggedEntries = written.entries;
    boolean isNewFile = old.manifest() != next.manifest();
    writtenBytes.addAndGet(bytes.length + written.bytes - (isNewFile ? 0 : old.manifestBytes()));
    if (isNewFile) {
      discard(manifestFile(old.manifest()));
    }
    if (old.image() != next.image()) {
      discard(imageFile(old.image()));
    }
  }

  /** Some file systems need room to delete a file. It then goes at the next start. */
  private static void discard(Path file) throws IOException {
    var _ = FullDisk.tryToDelete(file);
  }

  private Contents read(CheckpointRecord found) throws IOException {
    Map<Long, ManifestEntry> entries = new Long2ObjectOpenHashMap<>();
    loggedEntries = 0;
    readEdits(
        found,
        edit -> {
          edit.put().forEach(entry -> entries.put(entry.id(), entry));
          Arrays.stream(edit.removed()).forEach(entries::remove);
          loggedEntries += sizeOf(edit);
        });
    return new Contents(
        found,
        found.image() == 0
            ? null
            : VersionedFile.read(reads, imageFile(found.image()), IMAGE_VERSION, IMAGE_VERSION)
                .body(),
        entries.values().stream().sorted(comparingLong(ManifestEntry::id)).toList());
  }

  private void readEdits(CheckpointRecord found, Consumer<ManifestEdit> visitor)
      throws IOException {
    Path path = manifestFile(found.manifest());

    try (Table file = new Table(path, found.manifest(), new ClockCache(1), reads)) {
      ByteBuffer head = ByteBuffer.allocate(Integer.BYTES).order(Table.ORDER);
      for (long at = 0; at < found.manifestBytes(); ) {
        file.read(at, head.array(), Integer.BYTES);
        int length = head.getInt(0);
        if (length < Integer.BYTES + Table.CHECKSUM_BYTES || length > found.manifestBytes() - at) {
          throw UnusableFolderException.damaged(path, "the length is wrong at byte " + at);
        }
        ManifestEdit edit =
            ManifestEdit.CODEC.decodeOwn(
                file.readSection(at, length),
                Integer.BYTES,
                length - Integer.BYTES - Table.CHECKSUM_BYTES);
        visitor.accept(edit);
        at += length;
      }
    }
  }

  /** An edit counts too, so that empty ones do not pile up. */
  private static int sizeOf(ManifestEdit edit) {
    return 1 + edit.put().size() + edit.removed().length;
  }

  /** Makes a section, as a {@link Table} has them, that starts with its length. */
  private static byte[] frame(byte[] edit, long manifest, long offset) {
    ByteBuffer frame =
        ByteBuffer.allocate(Integer.BYTES + edit.length + Table.CHECKSUM_BYTES).order(Table.ORDER);
    frame.putInt(frame.capacity()).put(edit);
    CRC32C crc = new CRC32C();
    crc.update(frame.array(), 0, frame.position());
    return frame.putInt(Table.checksum(crc, manifest, offset)).array();
  }

  private static byte[] encode(CheckpointRecord record) {
    return VersionedFile.encode(RECORD_VERSION, RECORD_CODEC.encode(record));
  }

  private static Path recordIn(Path folder) {
    return folder.resolve("checkpoint");
  }

  private Path manifestFile(long number) {
    return folder.resolve(MANIFEST + number);
  }

  private Path imageFile(long number) {
    return folder.resolve(IMAGE + number);
  }
}
