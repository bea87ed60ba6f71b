package dev.keelson.client.internal.cachefile;

import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.heap.Account;
import dev.keelson.client.internal.heap.Budget;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a cache file: a log of {@link SavedPages}, and where each page's last record
 * lies. It may hold more pages than memory does, so a run with a small cache loses none.
 *
 * <p>Each save ends in a checkpoint or an increment to one. The file opens as its last intact
 * checkpoint and the unbroken chain of increments after it left it, so a crash leaves no mix of two
 * saves. In a file that has no checkpoint the pages' last records count. A record is checked when
 * its page is read.
 */
final class PageLog implements AutoCloseable {
  static final Codec<SavedPages> CODEC = Codec.of(SavedPages.class);

  private static final long OPEN = -1;
  private static final long NOWHERE = -1;
  private static final long SLACK_BYTES = 16 << 20;

  /** A larger cache's file is rounded up to this, so that a few more bytes cost it no page. */
  private static final long CAPACITY_STEP_BYTES = 1 << 20;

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

    static Located in(SavedPages.Directory directory, int i) {
      return new Located(
          directory.positions()[i],
          (int) directory.lengths()[i],
          directory.fingerprints()[i],
          directory.verified()[i]);
    }

    /** The same for a page that is not known to be tracked after this commit. */
    Located frozenAt(long through) {
      return verified == Page.TRACKED ? new Located(position, bytes, fingerprint, through) : this;
    }
  }

  private final Path path;
  private final Account account;
  private RecordFile file;

  /** The size that the file should have when it is opened again, or {@link #OPEN}. */
  private long closedAtBytes = OPEN;

  /** Until it is, a power cut can bring back the file that compaction has replaced. */
  private boolean isNameSynced;

  /** How often it has been emptied. */
  private int clearings;

  /** The most recently used first. */
  private SequencedMap<Long, Located> pages = new LinkedHashMap<>();

  private Stamp stamp = new Stamp(0, 0, 0);

  /** The commit as of which the pages were last saved. */
  private long picture;

  /** Where the cache stood at the last complete save. Tracked pages are verified up to there. */
  private long savedThrough;

  /** The position of the record that ended the last save, if an increment can follow it. */
  private long lastSavePosition = NOWHERE;

  private long earliestView;
  private List<SavedPages.Branch> branches = List.of();

  /** Values that could not be read, and must be written again when they have been fetched. */
  private final Set<SavedPages.Place> damaged = new HashSet<>();

  private final long cacheBytes;

  /** The most bytes of pages to keep: the cache's bound, or what a larger cache left. */
  private long capacityBytes;

  /** The size of the file when compacting it last failed. */
  private long failedAtBytes;

  PageLog(Path path, Budget budget) throws IOException {
    this.path = path;
    this.account = budget.fileIndex;
    this.cacheBytes = budget.cacheBytes();
    this.file = new RecordFile(path);
    try {
      if (!(file.readLast() instanceof byte[] last
          && (last[0] == SavedPages.CHECKPOINT_TAG || last[0] == SavedPages.DIRECTORY_TAG)
          && adopt(CODEC.decode(last)))) {
        recover();
      }
    } catch (IOException | RuntimeException | Error e) {
      file.close();
      throw e;
    }
    freezeAll();
    capacityBytes =
        capacityBytes <= cacheBytes
            ? cacheBytes
            : Math.ceilDiv(capacityBytes, CAPACITY_STEP_BYTES) * CAPACITY_STEP_BYTES;
  }

  Stamp stamp() {
    return stamp;
  }

  long picture() {
    return picture;
  }

  long earliestView() {
    return earliestView;
  }

  List<SavedPages.Branch> branches() {
    return branches;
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

  /** The size of a page's records, or 0. */
  long bytesOf(long id) {
    return pages.get(id) instanceof Located located ? located.bytes : 0;
  }

  /** A page with its values as of the file's last record, or null if it is damaged or not there. */
  SavedPages.@Nullable Heads read(long id) throws IOException {
    if (!(find(id) instanceof PageRecords page)) {
      return null;
    }
    damaged.addAll(page.readValues(file));
    return page.toHeads();
  }

  /** A cache that is smaller than the file holds only parts of pages, which take nothing away. */
  void append(SavedPages.Heads heads) throws IOException {
    stamp = stampOf(heads);
    PageRecords page = new PageRecords(stamp, heads);
    boolean merges = outgrowsCache();
    if ((merges || page.hasLargeValues()) && find(heads.page()) instanceof PageRecords earlier) {
      page.shareValuesOf(earlier, damaged);
      page = merges ? page.mergedWith(earlier) : page;
    }
    add(heads.page(), write(page, file));
  }

  /** Leaves a page out of the next checkpoint, unless it may have more than the cache had. */
  void forget(long id) {
    if (!outgrowsCache()) {
      pages.remove(id);
    }
  }

  /** Ends a save. The file keeps the pages in memory, and as many others as its capacity allows. */
  void appendCheckpoint(
      SavedPages.Index inMemory, long picture, long earliestView, List<SavedPages.Branch> branches)
      throws IOException {
    freezeAll();
    moveTo(inMemory, picture, earliestView, branches);
    promote(inMemory, file.size());
    long bytes = pageBytes();
    while (bytes > capacityBytes) {
      bytes -= pages.pollLastEntry().getValue().bytes;
    }
    charge();
    long position = file.size();
    file.appendFindable(CODEC.encode(checkpoint(pages)));
    lastSavePosition = position;
  }

  /** Whether the file ends in a save of this run's that {@link #appendIncrement} can build on. */
  boolean takesIncrement() {
    return lastSavePosition != NOWHERE;
  }

  /** Ends an incremental save. */
  void appendIncrement(Save save) throws IOException {
    long previous = lastSavePosition;
    SavedPages.Index index = save.index();
    for (long id : save.touched) {
      pages.computeIfPresent(id, (unused, located) -> located.frozenAt(savedThrough));
    }
    moveTo(index, save.picture, save.earliestView, save.branches);
    long position = file.size();
    promote(index, position);
    SequencedMap<Long, Located> listed = new LinkedHashMap<>();
    save.touched.stream().filter(pages::containsKey).forEach(id -> listed.put(id, locate(id)));
    long[] removed =
        save.touched.stream().filter(id -> !pages.containsKey(id)).mapToLong(id -> id).toArray();
    file.append(CODEC.encode(new SavedPages.Increment(previous, removed, checkpoint(listed))));
    lastSavePosition = position;
  }

  void sync() throws IOException {
    file.sync();
    if (!isNameSynced) {
      Folders.sync(path.toAbsolutePath().resolveSibling("."));
      isNameSynced = true;
    }
  }

  /** Changes whenever all pages have to be saved again. */
  int clearings() {
    return clearings;
  }

  /** Empties the file. */
  void clear() throws IOException {
    clearings++;
    lastSavePosition = NOWHERE;
    pages.clear();
    damaged.clear();
    charge();
    file.clear();
  }

  /** Whether it is time to compact. After a failure that waits until the file has doubled. */
  boolean isMostlyGarbage() {
    return file.size()
        > 2 * Math.max(Math.min(pageBytes(), capacityBytes), failedAtBytes) + SLACK_BYTES;
  }

  /**
   * Replaces the file by one with only each page's last record. A failure leaves its contents as
   * they were, and may leave it closed until {@link #reopen}.
   */
  void compact() throws IOException {
    failedAtBytes = file.size();
    if (!deleteDraft()) {
      throw new IOException(draft() + " is in the way of compaction. Move it away.");
    }
    try {
      SequencedMap<Long, Located> copied = copyTo(draft());
      long copiedBytes = Files.size(draft());
      closedAtBytes = file.size();
      file.close(); // Windows renames no open file, nor over one.
      RecordFile.checkOurs(path);
      Files.move(draft(), path, StandardCopyOption.ATOMIC_MOVE);
      closedAtBytes = copiedBytes;
      pages = copied;
      lastSavePosition = NOWHERE;
      damaged.clear();
      failedAtBytes = 0;
    } finally {
      deleteDraft();
    }
    reopen();
  }

  /** Opens the file if compaction left it closed. If it has changed meanwhile, it is emptied. */
  void reopen() throws IOException {
    if (closedAtBytes != OPEN) {
      file.close();
      file = new RecordFile(path);
      isNameSynced = false;
      if (file.size() != closedAtBytes) {
        clear();
      }
      closedAtBytes = OPEN;
    }
  }

  /**
   * Empties the file and closes it until {@link #reopen}, or else deletes it. Any draft goes too.
   */
  void erase() throws IOException {
    closedAtBytes = 0;
    try (RecordFile open = file) {
      clear();
      open.sync();
    } catch (IOException closedOrBroken) {
      if (RecordFile.isOurs(path)) {
        Files.deleteIfExists(path);
      }
    } finally {
      deleteDraft();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
    pages.clear();
    charge();
  }

  private Path draft() {
    return path.resolveSibling(path.getFileName() + ".new");
  }

  /** Tells whether the draft's name is free now. It may be another client's cache file. */
  private boolean deleteDraft() throws IOException {
    if (FileClaim.wasEverTaken(draft()) || !RecordFile.isOurs(draft())) {
      return false;
    }
    Files.deleteIfExists(draft());
    return true;
  }

  private boolean outgrowsCache() {
    return capacityBytes > cacheBytes;
  }

  private SequencedMap<Long, Located> copyTo(Path draft) throws IOException {
    SequencedMap<Long, Located> copied = new LinkedHashMap<>();
    try (RecordFile to = new RecordFile(draft)) {
      for (long id : pages.keySet()) {
        if (find(id) instanceof PageRecords page) {
          page.moveValues(file, to);
          copied.put(id, write(page, to));
        }
      }
      to.appendFindable(CODEC.encode(checkpoint(copied)));
      to.sync(); // Or a power cut could leave an empty file under the old one's name.
    }
    return copied;
  }

  private @Nullable PageRecords find(long id) throws IOException {
    if (pages.get(id) instanceof Located located
        && readAt(located.position) instanceof SavedPages.Heads heads
        && heads.page() == id
        && heads.identity() == stamp.identity) {
      PageRecords page = new PageRecords(stamp, heads);
      page.vouch(located.fingerprint, located.frozenAt(savedThrough).verified);
      return page;
    }
    return null;
  }

  private static Located write(PageRecords page, RecordFile to) throws IOException {
    SavedPages.Heads heads = page.appendValues(to);
    byte[] record = CODEC.encode(heads);
    long position = to.size();
    to.append(record);
    return new Located(
        position, record.length + heads.large().stream().mapToInt(SavedPages.Place::bytes).sum());
  }

  private void freezeAll() {
    pages.replaceAll((id, located) -> located.frozenAt(savedThrough));
  }

  private void moveTo(
      SavedPages end, long picture, long earliestView, List<SavedPages.Branch> branches) {
    this.picture = picture;
    this.earliestView = earliestView;
    this.branches = branches;
    stamp = stampOf(end);
    savedThrough = end.through();
    lastSavePosition = NOWHERE;
  }

  /** Takes the pages from a record that says where they all lie, if this is one. */
  private boolean adopt(SavedPages record) {
    if (record instanceof SavedPages.Checkpoint last) {
      moveTo(last, last.picture(), last.earliestView(), last.branches());
      adoptPages(last.directory());
      return true;
    } else if (record instanceof SavedPages.Directory directory) {
      moveTo(directory, directory.through(), 0, List.of());
      adoptPages(directory);
      return true;
    }
    return false;
  }

  private void adoptPages(SavedPages.Directory directory) {
    int count = (int) Math.min(directory.pages().length, account.limit() / ENTRY_BYTES);
    pages = LinkedHashMap.newLinkedHashMap(count);
    for (int i = 0; i < count; i++) {
      pages.put(directory.pages()[i], Located.in(directory, i));
      capacityBytes += directory.lengths()[i];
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
        record -> {
          OptionalLong page = SavedPages.pageOf(record.start());
          if (page.isPresent()) {
            add(page.getAsLong(), new Located(record.position(), record.length()));
          } else if (record.length() > 0 && record.start()[0] != SavedPages.VALUE_TAG) {
            indexes.addFirst(record.position());
          }
        });
    for (long position : indexes) {
      SavedPages record = readAt(position);
      if (record instanceof SavedPages.Checkpoint && adopt(record)) {
        recoverIncrements(
            position, indexes.reversed().stream().filter(at -> at > position).toList());
        return;
      } else if (asIndex(record) instanceof SavedPages.Index index) {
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

  /** An increment beyond a damaged one tells only which commit no view may hide. */
  private void recoverIncrements(long checkpoint, List<Long> positions) throws IOException {
    long lastApplied = checkpoint;
    long lastIntact = checkpoint;
    for (long position : positions) {
      if (readAt(position) instanceof SavedPages.Increment increment) {
        lastIntact = position;
        earliestView = increment.changes().earliestView();
        if (increment.previous() == lastApplied) {
          apply(increment);
          lastApplied = position;
        }
      }
    }
    file.cutAfter(lastIntact);
  }

  private void apply(SavedPages.Increment increment) {
    SavedPages.Checkpoint changes = increment.changes();
    moveTo(changes, changes.picture(), changes.earliestView(), changes.branches());
    for (long id : increment.removed()) {
      pages.remove(id);
    }
    SavedPages.Directory listed = changes.directory();
    for (int i = 0; i < listed.pages().length; i++) {
      add(listed.pages()[i], Located.in(listed, i));
    }
  }

  private void recoverStamp(Iterable<Long> latestFirst) throws IOException {
    for (long id : latestFirst) {
      if (readAt(locate(id).position) instanceof SavedPages record) {
        stamp = stampOf(record);
        break;
      }
    }
    picture = stamp.through;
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
    return file.read(position) instanceof byte[] record && record[0] != SavedPages.VALUE_TAG
        ? CODEC.decode(record)
        : null;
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

  private SavedPages.Checkpoint checkpoint(SequencedMap<Long, Located> of) {
    return new SavedPages.Checkpoint(picture, earliestView, branches, directory(of));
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

  private static Stamp stampOf(SavedPages record) {
    return new Stamp(record.identity(), record.epoch(), record.through());
  }
}
