package dev.keelson.client.internal.txn;

import dev.keelson.client.View;
import dev.keelson.client.internal.view.OverlayView;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@code read} in the body of an update or an edit. It shows the committed objects at that run's
 * own snapshot and adds to its read set, so the run never sees two states.
 *
 * <p>The run has been moved to the present. An update that cannot move is lost, and goes on at its
 * old snapshot, so that the next attempt can reserve all that the body needs. An edit is never
 * thrown away, so one that cannot move reads the present apart.
 */
public class NestedRead extends OverlayView {

  private final Tx run;
  private boolean numberShown;
  private boolean ended;

  protected NestedRead(Tx run) {
    super(run, id -> null);
    this.run = run;
  }

  public final <T extends @Nullable Object> T run(Function<View, T> body) {
    try {
      return body.apply(this);
    } finally {
      end();
    }
  }

  @Override
  protected void locateBelow(long id, Need need) {
    checkOpen();
    run.locateCommitted(id, need);
  }

  @Override
  public void prefetch(long... ids) {
    long outer = viewLock.acquire();
    try {
      checkOpen();
      run.prefetch(ids);
    } finally {
      viewLock.holder = outer;
    }
  }

  /** The run stands still at this number, but only until this read ends. */
  @Override
  public long commitNumber() {
    long outer = viewLock.acquire();
    try {
      checkOpen();
      run.beforeShowingNumber();
      if (!numberShown) {
        run.countNestedAtNumber(1);
        numberShown = true;
      }
      return run.snapshot();
    } finally {
      viewLock.holder = outer;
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
    long outer = viewLock.acquire();
    try {
      ended = true;
      if (numberShown) {
        run.countNestedAtNumber(-1);
      }
    } finally {
      viewLock.holder = outer;
    }
  }
}
