package dev.keelson.server.history;

import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.FileSet.Directory;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.HistoryFileWriter;
import dev.keelson.server.history.files.MergedFiles;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.support.CoreContext;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps searches short, with one job at a time. It lists the files of each span and patch in a few
 * directories, and merges small files, of which a light load leaves thousands a day. The large
 * files of a heavy load are never rewritten.
 */
final class FileMerger {
  /** So few files are searched as quickly without a directory. */
  private static final int MAX_UNLISTED = 3;

  /** Large files are listed this many at a time, since each listing rewrites earlier entries. */
  private static final int LARGE_FILES_AT_ONCE = 8;

  /** A directory of this size is cheap to rewrite for each new file. */
  private static final long SMALL_DIRECTORY_BYTES = 256 << 10;

  /** Bounds the memory and time of one job. */
  private static final int MAX_LISTED_AT_ONCE = 100;

  private static final int MERGED_FILES = 8;

  /** A set may have this many files, and one more for each {@link #BYTES_PER_FILE}. */
  private static final int FREE_FILES = 2 * MERGED_FILES;

  private static final long BYTES_PER_FILE = 8 << 20;
  private static final long RETRY_MICROS = 5_000_000;

  private final CoreContext context;
  private final History history;
  private long notBeforeMicros = Long.MIN_VALUE;

  FileMerger(CoreContext context, History history) {
    this.context = context;
    this.history = history;
  }

  void tick() {
    Stream.concat(
            history.spans.reversed().stream().map(span -> span.files),
            history.patches().map(ShardHistory.Patch::files))
        .forEach(this::tidy);
  }

  private void tidy(FileSet set) {
    if (set.files().size() <= MAX_UNLISTED || context.now() < notBeforeMicros || set.isDamaged()) {
      return;
    }
    if (set.directories().stream().anyMatch(directory -> directory.file().isDamaged())) {
      set.dropDirectories();
    }
    if (!set.unlisted().isEmpty()) {
      if (set.unlisted().size() >= LARGE_FILES_AT_ONCE
          || HistoryFile.bytesOf(set.unlisted()) < BYTES_PER_FILE) {
        list(set);
      }
    } else if (set.files().size() > FREE_FILES + set.bytes() / BYTES_PER_FILE) {
      List<HistoryFile> small = smallestNeighbours(set.files());
      write(
          small,
          visitor -> MergedFiles.scan(small, 0, Long.MAX_VALUE, visitor),
          made -> set.replace(small, made),
          small);
    }
  }

  private void list(FileSet set) {
    List<HistoryFile> next = set.unlisted().stream().limit(MAX_LISTED_AT_ONCE).toList();
    List<Directory> all = set.directories();
    int kept = all.size();
    int weight = next.size();
    while (kept > 0 && joins(all.get(kept - 1), weight)) {
      weight += all.get(--kept).weight();
    }
    List<Directory> last = List.copyOf(all.subList(kept, all.size()));
    List<HistoryFile> outdated = last.stream().map(Directory::file).toList();
    List<HistoryFile> sources = Stream.concat(outdated.stream(), next.stream()).toList();
    int total = weight;
    write(
        sources,
        visitor -> MergedFiles.list(sources, visitor),
        made -> set.list(last, next, new Directory(made, total)),
        outdated);
  }

  /** A large directory is rewritten only when that doubles it. */
  private static boolean joins(Directory earlier, int laterFiles) {
    return earlier.weight() <= laterFiles || earlier.file().bytes() <= SMALL_DIRECTORY_BYTES;
  }

  private static List<HistoryFile> smallestNeighbours(List<HistoryFile> files) {
    return IntStream.rangeClosed(0, files.size() - MERGED_FILES)
        .mapToObj(first -> List.copyOf(files.subList(first, first + MERGED_FILES)))
        .min(Comparator.comparingLong(HistoryFile::bytesOf))
        .orElseThrow();
  }

  /**
   * @param install fails if the set has been absorbed or dropped meanwhile
   * @param outdated what the new file replaces
   */
  private void write(
      List<HistoryFile> sources,
      Checkpoint.Contents contents,
      Predicate<HistoryFile> install,
      List<HistoryFile> outdated) {
    long name = context.randomId();
    notBeforeMicros = Long.MAX_VALUE;
    sources.forEach(file -> file.references().retain());
    context
        .host()
        .readHistory(
            () ->
                Optional.ofNullable(
                    HistoryFileWriter.write(context.host().history(), name, contents)),
            Optional.<HistoryFile.Image>empty(),
            made -> {
              notBeforeMicros = context.now() + (made.isEmpty() ? RETRY_MICROS : 0);
              if (made.isPresent()) {
                HistoryFile file = history.open(made.get());
                if (install.test(file)) {
                  history.replaced.addAll(outdated);
                } else {
                  file.references().release();
                }
              }
              sources.forEach(file -> file.references().release());
            });
  }
}
