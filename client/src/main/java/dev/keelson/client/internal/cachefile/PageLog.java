package dev.keelson.client.internal.cachefile;

import dev.keelson.client.internal.heap.Account;
import dev.keelson.client.internal.heap.Budget;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a cache file: a log of {@link SavedPages}, and where each page's last record
 * lies. It may hold more pages than memory does, so a run with a small cache loses none.
 *
 * <p>Opening a file that was closed reads only its directory. After a crash the records are
 * skimmed. A record is checked when its page is read.
 */
final class PageLog implements AutoCloseable {
  static final Codec<SavedPages> CODEC = Codec.of(SavedPages.class);

  private static final long SLACK_BYTES = 16 << 20;

  /** The heap that a page takes here, with its share of a directory that is being encoded. */
  private static final int ENTRY_BYTES = 320;

  /** Where the cache stood when a record was written. */
  record Stamp(long identity, long epoch, long through) {}

  /**
   * Where a page's last record lies, and what a later index says of it: that the page is verified
   * up to this number, if the record has this fingerprint.
   */
  private record Located(long position, int bytes, long fingerprint, long verified) {
    Located(long position, int bytes) {
      this(position, bytes, 0, 0);
    }
  }

  private final Path path;
  private final Account account;
  private RecordFile file;

  /** The most recently used first. */
  private SequencedMap<Long, Located> pages = new LinkedHashMap<>();

  private Stamp stamp = new Stamp(0, 0, 0);

  /** The most bytes of pages to keep: the cache's bound, or what a larger cache left. */
  private long capacityBytes;

  /** The size of the file when compacting it last failed. */
  private long failedAtBytes;

  PageLog(Path path, Budget budget) throws IOException {
    this.path = path;
    this.file = new RecordFile(path);
    this.account = budget.fileIndex;
    if (file.readLast() instanceof byte[] last
        && last[0] == SavedPages.DIRECTORY_TAG
        && CODEC.decode(last) instanceof SavedPages.Directory directory) {
      adopt(directory);
    } else {
      recover();
    }
    capacityBytes = Math.max(capacityBytes, budget.cacheBytes());
  }

  Stamp stamp() {
    return stamp;
  }

  /** The pages' ids, the most recently used first. */
  long[] pageIds() {
    return pages.keySet().stream().mapToLong(id -> id).toArray();
  }

  /** The size of the pages' last records. */
  long pageBytes() {
    long bytes = 0;
    for (Located located : pages.values()) {
      bytes += located.bytes;
    }
    return bytes;
  }

  /** A page as of the file's last record, or null if it is damaged or not there. */
  SavedPages.@Nullable Heads read(long id) throws IOException {
    if (pages.get(id) instanceof Located located
        && readAt(located.position) instanceof SavedPages.Heads one
        && one.page() == id
        && one.identity() == stamp.identity) {
      long indexed = located.fingerprint == fingerprintOf(one) ? located.verified : 0;
      return SavedPages.of(
          stamp, id, Math.max(one.verified(), indexed), one.known(), one.lost(), one.versions());
    }
    return null;
  }

  void append(SavedPages.Heads page) throws IOException {
    byte[] record = CODEC.encode(page);
    long position = file.size();
    file.append(record);
    stamp = stampOf(page);
    add(page.page(), new Located(position, record.length));
  }

  /** Appends an index of the pages in memory and then of as many others as the capacity allows. */
  void appendIndex(SavedPages.Index inMemory) throws IOException {
    stamp = stampOf(inMemory);
    promote(inMemory, file.size());
    long bytes = pageBytes();
    while (bytes > capacityBytes) {
      bytes -= pages.pollLastEntry().getValue().bytes;
    }
    charge();
    file.appendFindable(CODEC.encode(directory(pages)));
  }

  /** Empties the file, whose history has become void. */
  void clear() throws IOException {
    pages.clear();
    charge();
    file.clear();
  }

  /** Whether it is time to compact. After a failure that waits until the file has doubled. */
  boolean isMostlyGarbage() {
    return file.size()
        > 2 * Math.max(Math.min(pageBytes(), capacityBytes), failedAtBytes) + SLACK_BYTES;
  }

  /** Replaces the file by one with only each page's last record. A failure leaves it as it was. */
  void compact() throws IOException {
    failedAtBytes = file.size();
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    Files.deleteIfExists(draft);
    try {
      SequencedMap<Long, Located> copied = copyTo(draft);
      file.close(); // Windows renames no open file, nor over one.
      try {
        Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
        pages = copied;
        failedAtBytes = 0;
      } finally {
        file = new RecordFile(path);
      }
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private SequencedMap<Long, Located> copyTo(Path draft) throws IOException {
    SequencedMap<Long, Located> copied = new LinkedHashMap<>();
    try (RecordFile to = new RecordFile(draft)) {
      for (Map.Entry<Long, Located> entry : pages.entrySet()) {
        if (read(entry.getKey()) instanceof SavedPages.Heads page) {
          byte[] record = CODEC.encode(page);
          copied.put(page.page(), new Located(to.size(), record.length));
          to.append(record);
        }
      }
      to.appendFindable(CODEC.encode(directory(copied)));
    }
    return copied;
  }

  private void adopt(SavedPages.Directory directory) {
    stamp = stampOf(directory);
    int count = (int) Math.min(directory.pages().length, account.limit() / ENTRY_BYTES);
    pages = LinkedHashMap.newLinkedHashMap(count);
    for (int i = 0; i < count; i++) {
      int bytes = (int) directory.lengths()[i];
      pages.put(
          directory.pages()[i],
          new Located(
              directory.positions()[i],
              bytes,
              directory.fingerprints()[i],
              directory.verified()[i]));
      capacityBytes += bytes;
    }
    charge();
  }

  private static SavedPages.@Nullable Index asIndex(@Nullable SavedPages record) {
    return record instanceof SavedPages.Directory all
        ? new SavedPages.Index(
            all.identity(),
            all.epoch(),
            all.through(),
            all.pages(),
            all.fingerprints(),
            all.verified())
        : record instanceof SavedPages.Index index ? index : null;
  }

  /** Each index lists every page before it, so only the last intact one is read. */
  private void recover() throws IOException {
    ArrayDeque<Long> indexes = new ArrayDeque<>();
    file.skim(
        SavedPages.START_BYTES,
        record ->
            SavedPages.pageOf(record.start())
                .ifPresentOrElse(
                    page -> add(page, new Located(record.position(), record.length())),
                    () -> indexes.addFirst(record.position())));
    for (long position : indexes) {
      if (asIndex(readAt(position)) instanceof SavedPages.Index index) {
        List<Long> later =
            pages.keySet().stream().takeWhile(id -> locate(id).position > position).toList();
        capacityBytes = promote(index, position);
        later.reversed().forEach(id -> pages.putFirst(id, locate(id)));
        stamp = stampOf(index);
        recoverStamp(later);
        return;
      }
    }
    recoverStamp(pages.keySet());
  }

  private void recoverStamp(Iterable<Long> latestFirst) throws IOException {
    for (long id : latestFirst) {
      if (readAt(locate(id).position) instanceof SavedPages record) {
        stamp = stampOf(record);
        return;
      }
    }
  }

  private Located locate(long id) {
    return Objects.requireNonNull(pages.get(id));
  }

  private void add(long id, Located located) {
    pages.putFirst(id, located);
    if ((long) pages.size() * ENTRY_BYTES > account.limit()) {
      pages.pollLastEntry();
    }
    charge();
  }

  private void charge() {
    account.add((long) pages.size() * ENTRY_BYTES - account.used());
  }

  private @Nullable SavedPages readAt(long position) throws IOException {
    return file.read(position) instanceof byte[] record ? CODEC.decode(record) : null;
  }

  /** Puts the pages that an index found first, with its verified numbers. Returns their size. */
  private long promote(SavedPages.Index index, long position) {
    long bytes = 0;
    for (int i = index.pages().length - 1; i >= 0; i--) {
      Located old = pages.get(index.pages()[i]);
      bytes += old == null ? 0 : old.bytes;
      if (old != null && old.position < position) {
        pages.putFirst(
            index.pages()[i],
            new Located(old.position, old.bytes, index.fingerprints()[i], index.verified()[i]));
      }
    }
    return bytes;
  }

  private SavedPages.Directory directory(SequencedMap<Long, Located> of) {
    return new SavedPages.Directory(
        stamp.identity,
        stamp.epoch,
        stamp.through,
        of.keySet().stream().mapToLong(id -> id).toArray(),
        of.values().stream().mapToLong(Located::fingerprint).toArray(),
        of.values().stream().mapToLong(Located::verified).toArray(),
        of.values().stream().mapToLong(Located::position).toArray(),
        of.values().stream().mapToLong(Located::bytes).toArray(),
        new byte[RecordFile.TRAILER_BYTES]);
  }

  private static long fingerprintOf(SavedPages.Heads page) {
    long newest = page.versions().stream().mapToLong(Version::number).max().orElse(0);
    return SavedPages.fingerprint(page.known(), newest);
  }

  private static Stamp stampOf(SavedPages record) {
    return new Stamp(record.identity(), record.epoch(), record.through());
  }
}
