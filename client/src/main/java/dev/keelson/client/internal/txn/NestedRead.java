package dev.keelson.client.internal.txn;

import dev.keelson.client.View;
import dev.keelson.client.internal.index.Structures;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.view.NamedRoots;
import dev.keelson.client.internal.view.OverlayView;
import dev.keelson.protocol.Limits;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@code read} in the body of an update or an edit. It shows the committed objects at that run's
 * own snapshot and adds to its read set, so the run never sees two states.
 *
 * <p>The run has been moved to the present. An update that cannot move is lost, and goes on at its
 * old snapshot, so that the next attempt can reserve all that the body needs. An edit is never
 * thrown away, so in one that cannot move the {@link Runner} reads the present apart from it.
 */
sealed class NestedRead extends OverlayView {
  private static final long LONGEST_LOST_NANOS = Limits.RESERVATION_LIFE_MILLIS * 1_000_000L;

  private final Tx run;
  private boolean numberShown;
  private boolean ended;

  private NestedRead(Tx run) {
    super(run, id -> null);
    this.run = run;
  }

  /** Moves the run to the present if it can, and tells whether the read is to be a view of it. */
  static boolean joins(Tx run) {
    long outer = run.viewLock.acquire();
    try {
      run.checkOpen();
      run.checkIntact();
      if (run instanceof Draft edit && edit.isOffline()) {
        return false;
      }
      boolean isLost = !run.renewPresent();
      if (run instanceof Draft) {
        return !isLost && run.isConfirmed();
      }
      // No reservation helps so long a body, which may be waiting for a change that it cannot see.
      if (isLost && run.computeNanos() >= LONGEST_LOST_NANOS) {
        throw run.interrupt();
      }
      return true;
    } finally {
      run.viewLock.holder = outer;
    }
  }

  static <T extends @Nullable Object> T run(Tx run, Function<View, T> body) {
    NestedRead view = run instanceof Draft edit ? new InEdit(edit) : new NestedRead(run);
    try {
      return body.apply(view);
    } finally {
      view.end();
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

  /** Reads indexes by entry and roots by name, as the edit itself does. */
  private static final class InEdit extends NestedRead
      implements Structures.Holder, TableReader.Holder {
    private final Draft.Sources committed;

    InEdit(Draft edit) {
      super(edit);
      committed = edit.sourcesOf(this);
    }

    @Override
    public Structures structures() {
      return committed.structures();
    }

    @Override
    public TableReader tables() {
      return committed.tables();
    }

    @Override
    protected NamedRoots rootsByName() {
      return committed.roots();
    }
  }
}
