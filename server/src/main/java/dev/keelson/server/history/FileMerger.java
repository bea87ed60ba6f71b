package dev.keelson.server.history;

import dev.keelson.server.history.files.DamagedHistoryException;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.HistoryFileWriter;
import dev.keelson.server.history.files.MergedFiles;
import dev.keelson.server.support.CoreContext;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges a span's small files, of which a light load leaves thousands a day. A read may have to
 * look in each. The large files of a heavy load are never rewritten.
 */
public final class FileMerger {
  private static final int MERGED_FILES = 8;

  /** A span may have this many files, and one more for each {@link #BYTES_PER_FILE}. */
  private static final int FREE_FILES = 2 * MERGED_FILES;

  private static final long BYTES_PER_FILE = 8 << 20;
  private static final long RETRY_MICROS = 5_000_000;
  private static final List<HistoryFile.Image> NOTHING = List.of();

  private final CoreContext context;
  private final History history;
  private long notBeforeMicros = Long.MIN_VALUE;

  public FileMerger(CoreContext context, History history) {
    this.context = context;
    this.history = history;
  }

  public void tick() {
    for (Span span : history.spans) {
      if (context.now() >= notBeforeMicros
          && !span.isDamaged()
          && span.files.size() > FREE_FILES + span.fileBytes() / BYTES_PER_FILE) {
        merge(smallestNeighbours(span.files));
      }
    }
  }

  private static List<HistoryFile> smallestNeighbours(List<HistoryFile> files) {
    return IntStream.rangeClosed(0, files.size() - MERGED_FILES)
        .mapToObj(first -> List.copyOf(files.subList(first, first + MERGED_FILES)))
        .min(Comparator.comparingLong(HistoryFile::bytesOf))
        .orElseThrow();
  }

  private void merge(List<HistoryFile> files) {
    long name = context.randomId();
    notBeforeMicros = Long.MAX_VALUE;
    files.forEach(file -> file.references().retain());
    context
        .host()
        .readHistory(
            () -> write(name, files) instanceof HistoryFile.Image image ? List.of(image) : NOTHING,
            made -> {
              notBeforeMicros = context.now() + (made.isEmpty() ? RETRY_MICROS : 0);
              history.open(made).forEach(file -> replace(files, file));
              files.forEach(file -> file.references().release());
            });
  }

  private HistoryFile.@Nullable Image write(long name, List<HistoryFile> files) {
    try {
      return HistoryFileWriter.write(
          context.host().history(),
          name,
          visitor -> MergedFiles.scan(files, 0, Long.MAX_VALUE, visitor));
    } catch (DamagedHistoryException leftToRetention) {
      return null;
    }
  }

  /** Their span may have been absorbed or dropped meanwhile. */
  private void replace(List<HistoryFile> files, HistoryFile merged) {
    for (Span span : history.spans) {
      int at = Collections.indexOfSubList(span.files, files);
      if (at >= 0) {
        span.files.subList(at, at + files.size()).clear();
        span.files.add(at, merged);
        history.replaced.addAll(files);
        return;
      }
    }
    merged.references().release();
  }
}
