package dev.keelson.client.internal.cachefile;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a cache file: a log of {@link SavedPages}, and where each page's last record
 * lies. It may hold more pages than memory does, so a run with a small cache loses none.
 */
final class PageLog implements AutoCloseable {
  static final Codec<SavedPages> CODEC = Codec.of(SavedPages.class);

  private static final long SLACK_BYTES = 16 << 20;

  /** Where the cache stood when a record was written. */
  record Stamp(long identity, long epoch, long through) {}

  /** Where a page's last record lies, and what is known of it. */
  private record Located(long position, int bytes, long fingerprint, long verified) {}

  private final Path path;
  private RecordFile file;

  /** The most recently used first. */
  private SequencedMap<Long, Located> pages = new LinkedHashMap<>();

  private Stamp stamp = new Stamp(0, 0, 0);

  /** The most bytes of pages to keep: the cache's bound, or what a larger cache left. */
  private long capacityBytes;

  /** The size of the file when compacting it last failed. */
  private long failedAtBytes;

  PageLog(Path path, long cacheBytes) throws IOException {
    this.path = path;
    this.file = new RecordFile(path);
    file.replay((record, position) -> note(CODEC.decode(record), position, record.length));
    capacityBytes = Math.max(capacityBytes, cacheBytes);
  }

  Stamp stamp() {
    return stamp;
  }

  /** The pages' ids, the most recently used first. */
  List<Long> pageIds() {
    return List.copyOf(pages.keySet());
  }

  /** A page as of the file's last record, or null if it is damaged or not there. */
  SavedPages.@Nullable Heads read(long id) throws IOException {
    if (pages.get(id) instanceof Located located
        && file.read(located.position) instanceof byte[] record
        && CODEC.decode(record) instanceof SavedPages.Heads one) {
      return SavedPages.of(stamp, id, located.verified, one.known(), one.versions());
    }
    return null;
  }

  void append(SavedPages.Heads page) throws IOException {
    byte[] record = CODEC.encode(page);
    long position = file.size();
    file.append(record);
    note(page, position, record.length);
  }

  /** Appends an index of the pages in memory and then of as many others as the capacity allows. */
  void appendIndex(SavedPages.Index inMemory) throws IOException {
    stamp = stampOf(inMemory);
    promote(inMemory);
    long bytes = pages.values().stream().mapToLong(Located::bytes).sum();
    while (bytes > capacityBytes) {
      bytes -= pages.pollLastEntry().getValue().bytes;
    }
    file.append(CODEC.encode(index(pages)));
  }

  /** Empties the file, whose history has become void. */
  void clear() throws IOException {
    pages.clear();
    file.clear();
  }

  /** Whether it is time to compact. After a failure that waits until the file has doubled. */
  boolean isMostlyGarbage() {
    long bytes = pages.values().stream().mapToLong(Located::bytes).sum();
    return file.size() > 2 * Math.max(Math.min(bytes, capacityBytes), failedAtBytes) + SLACK_BYTES;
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
          copied.put(page.page(), locate(page, to.size(), record.length));
          to.append(record);
        }
      }
      to.append(CODEC.encode(index(copied)));
    }
    return copied;
  }

  private void note(SavedPages record, long position, int bytes) {
    stamp = stampOf(record);
    switch (record) {
      case SavedPages.Heads one -> pages.putFirst(one.page(), locate(one, position, bytes));
      case SavedPages.Index index -> capacityBytes = promote(index);
    }
  }

  /** Puts the pages of an index first, with its verified numbers, and returns their size. */
  private long promote(SavedPages.Index index) {
    long bytes = 0;
    for (int i = index.pages().length - 1; i >= 0; i--) {
      Located old = pages.get(index.pages()[i]);
      if (old != null && old.fingerprint == index.fingerprints()[i]) {
        long verified = Math.max(old.verified, index.verified()[i]);
        pages.putFirst(
            index.pages()[i], new Located(old.position, old.bytes, old.fingerprint, verified));
        bytes += old.bytes;
      }
    }
    return bytes;
  }

  private SavedPages.Index index(SequencedMap<Long, Located> of) {
    return new SavedPages.Index(
        stamp.identity,
        stamp.epoch,
        stamp.through,
        of.keySet().stream().mapToLong(id -> id).toArray(),
        of.values().stream().mapToLong(Located::fingerprint).toArray(),
        of.values().stream().mapToLong(Located::verified).toArray());
  }

  private static Located locate(SavedPages.Heads page, long position, int bytes) {
    long newest = page.versions().stream().mapToLong(Version::number).max().orElse(0);
    return new Located(
        position, bytes, SavedPages.fingerprint(page.known(), newest), page.verified());
  }

  private static Stamp stampOf(SavedPages record) {
    return new Stamp(record.identity(), record.epoch(), record.through());
  }
}
