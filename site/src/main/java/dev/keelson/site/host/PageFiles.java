package dev.keelson.site.host;

import dev.keelson.client.internal.cachefile.RecordFile;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Folders;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.MalformedException;
import dev.keelson.site.PageStore;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site node's pages, appended to numbered files of which the oldest is dropped when they are
 * full. Nothing is synced: a record that is torn or damaged fails its checksum, and its page is
 * fetched again. One thread does all the I/O.
 */
final class PageFiles implements PageStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PageFiles.class);

  /** The first number is the format of the records. Files of any other are deleted. */
  private static final Pattern NAME = Pattern.compile("pages-(\\d{1,6})-(\\d{1,9})");

  private static final int FORMAT = 1;
  private static final Codec<SavedPage> CODEC = Codec.of(SavedPage.class);

  /** A record begins with its page's id, in at most this many bytes. */
  private static final int ID_BYTES = 10;

  private static final int LEAST_FILES = 16;
  private static final long MAX_FILE_BYTES = 1L << 30;
  private static final long BUSY_BYTES = 16 << 20;

  /** While more than this waits for the disk, writes are dropped. */
  private static final long MAX_QUEUED_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, BUSY_BYTES, 128 << 20);

  /** In the index, a page that waits to be written. */
  private static final long QUEUED = -1;

  private final Path folder;
  private final long limitBytes;
  private final FileChannel lock;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("site-disk").daemon().factory());
  private final TreeMap<Long, RecordFile> files = new TreeMap<>();

  /** By page, its file's number in the high half and its position in the low. Guarded by itself. */
  private final Long2LongOpenHashMap index = new Long2LongOpenHashMap();

  private final AtomicLong queuedBytes = new AtomicLong();
  private Place place = Place.NOWHERE;
  private volatile long bytes;
  private long lastNumber;
  private boolean hasWarned;

  /** Whether pages that had to be erased may be left, so that no others may join them. */
  private boolean isTainted;

  /** Opens or makes the folder, and finds the pages in it. */
  PageFiles(Path folder, long limitBytes) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.limitBytes = limitBytes;
    this.lock =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException(folder + " is in use by another site node");
    }
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder)) {
      for (Path path : paths) {
        adopt(path);
      }
    }
    for (Map.Entry<Long, RecordFile> file : files.entrySet()) {
      lastNumber = file.getKey();
      skim(lastNumber, file.getValue());
    }
    shrink();
  }

  @Override
  public Place place() {
    return place;
  }

  @Override
  public boolean contains(long page) {
    synchronized (index) {
      return index.containsKey(page);
    }
  }

  @Override
  public boolean containsAny(LongPredicate pages) {
    synchronized (index) {
      return index.keySet().longStream().map(PageStore::pageOf).anyMatch(pages);
    }
  }

  @Override
  public boolean isBusy() {
    return queuedBytes.get() > BUSY_BYTES;
  }

  @Override
  public void write(SavedPage page) {
    long size = page.versions().stream().mapToLong(version -> 64L + version.bytes().length).sum();
    if (queuedBytes.get() <= MAX_QUEUED_BYTES) {
      queuedBytes.addAndGet(size);
      locate(page.page(), QUEUED);
      submit(
          () -> {
            queuedBytes.addAndGet(-size);
            append(page);
          });
    }
  }

  @Override
  public void read(long page, Consumer<@Nullable SavedPage> then) {
    submit(() -> then.accept(readNow(page)));
  }

  @Override
  public void clear() {
    submit(this::eraseAll);
  }

  @Override
  public long bytes() {
    return bytes;
  }

  /** Waits for what has been asked. */
  @Override
  public synchronized void close() throws IOException {
    thread.close();
    for (RecordFile file : files.values()) {
      file.close();
    }
    lock.close();
  }

  private void submit(Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException closed) {
      // The site node has stopped, so nobody waits for it.
    }
  }

  private void adopt(Path path) throws IOException {
    Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
    if (!name.matches()) {
      return;
    }
    if (Integer.parseInt(name.group(1)) == FORMAT && RecordFile.isOurs(path)) {
      files.put(Long.parseLong(name.group(2)), new RecordFile(path));
    } else {
      Files.delete(path);
    }
  }

  /** Places only rise, so that of the last intact record lies after all that can be read. */
  private void skim(long number, RecordFile file) throws IOException {
    LongArrayList positions = new LongArrayList();
    file.skim(
        ID_BYTES,
        found -> {
          positions.add(found.position());
          try {
            long page = new Input(found.start(), 0, found.start().length).readVarLong();
            locate(page, number << Integer.SIZE | found.position());
          } catch (MalformedException damaged) {
            // Its page is fetched again.
          }
        });
    while (!positions.isEmpty()) {
      if (decode(file.read(positions.popLong())) instanceof SavedPage last) {
        place = last.place();
        return;
      }
    }
  }

  private static @Nullable SavedPage decode(byte @Nullable [] record) {
    return record == null ? null : CODEC.decode(record);
  }

  private void locate(long page, long where) {
    synchronized (index) {
      index.put(page, where);
    }
  }

  private @Nullable SavedPage readNow(long page) {
    long where;
    synchronized (index) {
      where = index.getOrDefault(page, QUEUED);
    }
    try {
      return !isTainted
              && files.get(where >> Integer.SIZE) instanceof RecordFile file
              && decode(file.read(Integer.toUnsignedLong((int) where))) instanceof SavedPage saved
              && saved.page() == page
          ? saved
          : null;
    } catch (IOException e) {
      warn(e);
      return null;
    }
  }

  private void append(SavedPage page) {
    if (isTainted) {
      return;
    }
    try {
      long fileBytes = Math.min(MAX_FILE_BYTES, limitBytes / LEAST_FILES);
      RecordFile file = files.get(lastNumber);
      if (file == null || file.size() >= fileBytes) {
        file = new RecordFile(pathOf(lastNumber + 1));
        files.put(++lastNumber, file);
      }
      long position = file.size();
      file.append(CODEC.encode(page));
      locate(page.page(), lastNumber << Integer.SIZE | position);
      shrink();
    } catch (IOException e) {
      warn(e);
      makeRoom();
    }
  }

  private void shrink() throws IOException {
    while ((bytes = files.values().stream().mapToLong(RecordFile::size).sum()) > limitBytes) {
      dropOldest();
    }
  }

  /** The disk is most likely full, and new pages are worth more than the oldest. */
  private void makeRoom() {
    try {
      if (!files.isEmpty()) {
        dropOldest();
      }
    } catch (IOException e) {
      warn(e);
    }
  }

  private void dropOldest() throws IOException {
    long number = files.firstKey();
    synchronized (index) {
      index.values().removeIf((long where) -> where >> Integer.SIZE == number);
    }
    files.firstEntry().getValue().close();
    Files.deleteIfExists(pathOf(number));
    files.remove(number);
  }

  private void eraseAll() {
    isTainted = true;
    try {
      while (!files.isEmpty()) {
        dropOldest();
      }
      Folders.sync(folder);
      bytes = 0;
      isTainted = false;
    } catch (IOException e) {
      LOG.error("Cannot erase {}, so pages are now kept in memory only: {}", folder, e.toString());
    }
  }

  private Path pathOf(long number) {
    return folder.resolve("pages-" + FORMAT + "-" + number);
  }

  private void warn(IOException e) {
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn("Cannot use {}, so some pages will be fetched again: {}", folder, e.toString());
    }
  }
}
