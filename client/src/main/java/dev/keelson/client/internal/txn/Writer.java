package dev.keelson.client.internal.txn;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.txn.CommitHook.Replaced;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.BaseView.Need;
import dev.keelson.protocol.Write;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a transaction's writes. Each passes the {@link WriteProtection}, joins the {@link WriteSet}
 * and is shown to the {@link CommitHook}, under the view's lock.
 *
 * <p>The public methods are the library's own, for undo, saves and restores. Unlike an
 * application's writes, they need no object to exist, and may replace the library's objects.
 */
public final class Writer {
  private final BaseView view;
  private final TxLock lock;
  private final WriteSet writes;
  private final ReadSet reads;
  private final DeferredReads deferred;
  private final WriteProtection protection;
  private final CommitHook hook;

  Writer(
      BaseView view,
      TxLock lock,
      WriteSet writes,
      ReadSet reads,
      DeferredReads deferred,
      WriteProtection protection,
      CommitHook hook) {
    this.view = view;
    this.lock = lock;
    this.writes = writes;
    this.reads = reads;
    this.deferred = deferred;
    this.protection = protection;
    this.hook = hook;
  }

  /** Adds an object under an id that has been read as unused. The caller holds the lock. */
  long create(long id, byte[] value) {
    Write write = writes.put(id, Write.Kind.PUT, value);
    writes.created().add(id);
    hook.onWrite(write, Replaced.ORDINARY);
    return id;
  }

  /** Puts or deletes an object, which counts as reading it. */
  void replace(long id, Write.Kind kind, byte[] value) {
    lock.run(
        () -> {
          readExisting(id);
          Replaced replaced = replacedAtCursor(false);
          protection.checkReplace(id, view.at);
          hook.onWrite(writes.put(id, kind, value), replaced);
        });
  }

  void overwrite(long id, byte[] value) {
    lock.run(
        () -> {
          Write earlier = writes.get(id);
          // Finding it absent is a read. So is finding it present, beside deferred values.
          if (!BaseView.isObject(id) || deferred.isActive() || !exists(id)) {
            readExisting(id);
          }
          if (earlier == null) {
            reads.noteVersion(id, view.at);
          }
          writes.overwritten().add(id); // Before the check, which may advance the snapshot.
          Replaced replaced = replacedAtCursor(earlier == null);
          protection.checkReplace(id, view.at);
          Write write = writes.put(id, earlier == null ? Write.Kind.BLIND : earlier.kind(), value);
          hook.onWrite(write, replaced);
        });
  }

  /** Throws if an application may not replace this object. An offline edit cannot always tell. */
  public void checkMayReplace(long id) {
    lock.run(
        () -> {
          view.locate(id, Need.EXISTENCE);
          protection.checkReplace(id, view.at);
        });
  }

  /**
   * Makes an object hold this value, which is not copied, or given null not exist, whatever it is
   * now.
   */
  public void restore(long id, byte @Nullable [] value) {
    lock.run(
        () -> {
          if (!BaseView.isObject(id)) {
            throw new NoSuchObjectException(id + " is not an object's id");
          } else if (!Arrays.equals(view.get(id), value)) {
            replaceAtCursor(id, value);
          }
        });
  }

  /** Gives an object a new version, and leaves it as it is. One that is absent is deleted again. */
  public void touch(long id) {
    lock.run(() -> replaceAtCursor(id, view.get(id)));
  }

  private void replaceAtCursor(long id, byte @Nullable [] value) {
    Replaced replaced = replacedAtCursor(false);
    Write.Kind kind = value == null ? Write.Kind.DELETE : Write.Kind.PUT;
    hook.onWrite(writes.putShared(id, kind, value == null ? WriteSet.NO_VALUE : value), replaced);
  }

  /**
   * Writes a batch of a copy, an import or a restore, without the hook. Its objects need not exist,
   * and only those to be deleted are read.
   */
  public static void load(Transaction tx, List<Write> batch) {
    ((Tx) tx).system().load(batch);
  }

  private void load(List<Write> loaded) {
    hook.disable();
    protection.lift();
    view.prefetch(
        loaded.stream()
            .filter(write -> write.kind() == Write.Kind.DELETE)
            .mapToLong(Write::id)
            .toArray());
    lock.run(
        () -> {
          for (Write write : loaded) {
            if (write.kind() == Write.Kind.DELETE || !BaseView.isObject(write.id())) {
              restore(write.id(), null);
            } else {
              writes.put(write.id(), Write.Kind.BLIND, write.value());
            }
          }
        });
  }

  /** Makes a write of another transaction, all of whose reads this one has found current. */
  public void repeat(Write write, boolean creates) {
    if (write.kind() == Write.Kind.BLIND) {
      overwrite(write.id(), write.value());
    } else {
      lock.run(
          () -> {
            Replaced replaced = Replaced.ORDINARY;
            if (!creates && BaseView.isObject(write.id())) {
              view.locate(write.id(), Need.EXISTENCE);
              replaced = replacedAtCursor(false);
            }
            hook.onWrite(writes.putShared(write.id(), write.kind(), write.value()), replaced);
          });
    }
    if (creates) {
      writes.created().add(write.id());
    }
  }

  /** An object that is not read may have come to concern the hook by the time of the commit. */
  private Replaced replacedAtCursor(boolean isBlind) {
    Cursor at = view.at;
    if (at.length == Cursor.WITHHELD) {
      return Replaced.UNSEEN;
    } else if (hook.concerns(at.bytes, at.offset, at.offset + at.length)) {
      return Replaced.CONCERNED;
    }
    return isBlind ? Replaced.UNSEEN : Replaced.ORDINARY;
  }

  private boolean exists(long id) {
    view.locate(id, Need.EXISTENCE);
    return view.at.exists();
  }

  private void readExisting(long id) {
    if (BaseView.isObject(id)) {
      view.locate(id, Need.READ);
      Write write = writes.get(id);
      if (write == null ? view.at.exists() : write.kind() != Write.Kind.DELETE) {
        return;
      }
    }
    throw new NoSuchObjectException("Object " + id + " was deleted or never existed");
  }
}
