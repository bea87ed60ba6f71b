package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an application's writes to the roots and objects that the library keeps for itself, until
 * the library lifts it for writes of its own. Guarded by the view's lock.
 */
final class WriteProtection {
  private final WriteGuard guard;
  private final BaseView view;
  private final WriteSet writes;
  private final CommittedValues committed;
  private boolean isLifted;

  WriteProtection(WriteGuard guard, BaseView view, WriteSet writes, CommittedValues committed) {
    this.guard = guard;
    this.view = view;
    this.writes = writes;
    this.committed = committed;
  }

  /** Allows all the writes that follow. */
  void lift() {
    isLifted = true;
  }

  void checkSetRoot(String name) {
    if (!isLifted && ReservedRoots.contains(name)) {
      throw ReservedRoots.refusal(name);
    }
  }

  void checkRemoveRoot(String name) {
    // An earlier release may have let the application give such a name to an object of its own.
    if (!isLifted
        && ReservedRoots.contains(name)
        && (name.equals(ReservedRoots.TABLES)
            || view.root(name).stream().anyMatch(id -> ownerOf(id) != null))) {
      throw ReservedRoots.refusal(name);
    }
  }

  /** Throws if the object at the cursor is the library's own. It may move the cursor. */
  void checkReplace(long id, Cursor at) {
    if (isLifted || writes.get(id) != null) {
      return;
    } else if (at.length > 0) {
      check(id, at.bytes, at.offset, at.offset + at.length);
    } else if (at.length == Cursor.WITHHELD) {
      committed.tryOnline(
          () -> {
            if (mayHaveAlternatives() && committed.inspect(id) instanceof byte[] value) {
              check(id, value, 0, value.length);
            }
          });
    }
  }

  private boolean mayHaveAlternatives() {
    String name = ReservedRoots.ALTERNATIVES;
    List<Long> pages = view.cache.rootPages();
    return !pages.isEmpty()
        && committed.inspect(Roots.bucketOf(name, pages.getFirst())) instanceof byte[] bucket
        && Roots.DECODER.decode(bucket).containsKey(name);
  }

  private void check(long id, byte[] bytes, int from, int to) {
    if (guard.isSuspect(id, bytes, from, to) && ownerOf(id) instanceof String owner) {
      throw new IllegalArgumentException(
          "Object %d is part of %s, which only Keelson writes".formatted(id, owner));
    }
  }

  private @Nullable String ownerOf(long id) {
    return guard.ownerOf(
        id, view.allRoots(), other -> BaseView.mayRead(view, other) ? committed.read(other) : null);
  }
}
