package dev.keelson.server.history;

import dev.keelson.server.history.files.FileCheck;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.limits.ScrubLimits;
import dev.keelson.server.support.CoreContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Slowly reads the files of all spans, patches and archives, to find damage while the other
 * replicas still have good copies. A damaged file counts as lacking, so {@link Backfill} replaces
 * it. {@link ScrubLimits} has the pace.
 */
final class HistoryScrubber {
  private enum Outcome {
    MORE,
    ENDED,
    FAILED
  }

  private final CoreContext context;
  private final History history;

  /** What this pass has yet to begin. It holds no reference, so some may have been deleted. */
  private final List<HistoryFile> waiting = new ArrayList<>();

  private @Nullable FileCheck current;
  private int failures;
  private long passBytes;
  private long notBeforeMicros;

  HistoryScrubber(CoreContext context, History history) {
    this.context = context;
    this.history = history;
    notBeforeMicros = context.now() + ScrubLimits.FIRST_REST_MICROS;
  }

  void tick() {
    if (context.now() < notBeforeMicros) {
      return;
    } else if (current == null) {
      beginPass();
    }
    while (current == null || !isWorthChecking(current.file())) {
      if (!nextFile()) {
        return;
      }
    }
    checkSlice(current);
  }

  /** It starts anywhere, so that a node that restarts often does not check the same files. */
  private void beginPass() {
    passBytes = 0;
    Stream.concat(
            history.spans.stream().map(span -> span.files),
            history.shards().stream().flatMap(ShardHistory::fileSets))
        .flatMap(FileSet::all)
        .forEach(waiting::add);
    Collections.rotate(waiting, Long.hashCode(history.nowMillis()));
  }

  /** Returns false at the end of the pass. */
  private boolean nextFile() {
    failures = 0;
    current = waiting.isEmpty() ? null : new FileCheck(waiting.removeLast());
    if (current == null) {
      notBeforeMicros = context.now() + ScrubLimits.restMicros(passBytes);
    }
    return current != null;
  }

  private static boolean isWorthChecking(HistoryFile file) {
    return file.references().isHeld() && !file.isDamaged();
  }

  private void checkSlice(FileCheck check) {
    long before = check.bytes();
    notBeforeMicros = Long.MAX_VALUE;
    check.file().references().retain();
    context
        .host()
        .readHistory(
            () -> check.advance(ScrubLimits.SLICE_BYTES) ? Outcome.MORE : Outcome.ENDED,
            Outcome.FAILED,
            outcome -> {
              check.file().references().release();
              onSlice(check.file().isDamaged() ? Outcome.ENDED : outcome, check.bytes() - before);
            });
  }

  private void onSlice(Outcome outcome, long bytes) {
    passBytes += bytes;
    failures = outcome == Outcome.FAILED ? failures + 1 : 0;
    notBeforeMicros =
        context.now() + (failures > 0 ? ScrubLimits.RETRY_MICROS : ScrubLimits.pauseMicros(bytes));
    if (outcome == Outcome.ENDED || failures == ScrubLimits.MAX_TRIES) {
      nextFile();
    }
  }
}
