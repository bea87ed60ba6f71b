package dev.keelson.client.internal.txn;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.view.OverlayView;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@code read} in the body of an update or an edit. It shows the committed objects at that run's
 * own snapshot and adds to its read set, so the run never sees two states.
 *
 * <p>Like any read, it must also see every commit acknowledged before it began. So it first moves
 * the run to the present. If the run cannot move, and what this has read is no longer current,
 * there is no right result: it throws, and the run is lost.
 */
final class NestedRead extends OverlayView {
  private final Tx run;
  private final PageMasks reads = new PageMasks();
  private final long present;
  private boolean numberShown;
  private boolean ended;

  private NestedRead(Tx run) {
    super(run, id -> null);
    this.run = run;
    try (var guard = viewLock.acquire()) {
      run.checkOpen();
      run.checkIntact();
      present = run.fetcher.readIndex(cache, run.deadline());
      run.advance(true);
    }
  }

  static <T extends @Nullable Object> T run(Tx run, Function<View, T> body) {
    NestedRead view = new NestedRead(run);
    T value;
    try {
      value = body.apply(view);
    } catch (RuntimeException e) {
      if (!run.wasInterrupted()) {
        view.checkCurrent();
      }
      throw e;
    } finally {
      view.end();
    }
    view.checkCurrent();
    return value;
  }

  @Override
  protected void locateBelow(long id, Need need) {
    checkOpen();
    run.locateCommitted(id, need);
    reads.add(id);
  }

  @Override
  public void prefetch(long... ids) {
    try (var guard = viewLock.acquire()) {
      checkOpen();
      run.prefetch(ids);
    }
  }

  /** The run stands still at this number, but only until this read ends. */
  @Override
  public long commitNumber() {
    try (var guard = viewLock.acquire()) {
      checkOpen();
      run.beforeShowingNumber();
      if (!numberShown) {
        run.nestedAtNumber.incrementAndGet();
        numberShown = true;
      }
      return run.snapshot();
    }
  }

  @Override
  public void checkOpen() {
    if (ended) {
      throw new IllegalStateException("This read has ended");
    }
    run.checkOpen();
  }

  private void end() {
    try (var guard = viewLock.acquire()) {
      ended = true;
      if (numberShown) {
        run.nestedAtNumber.decrementAndGet();
      }
    }
  }

  private void checkCurrent() {
    try (var guard = viewLock.acquire()) {
      if (run.snapshot() < present && run.findsChangeTo(reads)) {
        throw run.interrupt();
      }
    }
  }
}
