package dev.keelson.client.internal.txn;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.internal.txn.TableHook.Replaced;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.BaseView.Need;
import dev.keelson.protocol.Write;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes that only the library makes, for undo, saves and restores. Unlike an application's,
 * they need no object to exist, and may replace the library's own. Each takes the view's lock.
 */
public final class SystemWrites {
  private final BaseView view;
  private final TxLock lock;
  private final WriteSet writes;
  private final TableHook tables;
  private final WriteProtection protection;
  private final BiConsumer<Long, byte[]> overwrite;

  /**
   * Writes in the transaction that has these parts.
   *
   * @param overwrite makes an ordinary blind write
   */
  SystemWrites(
      BaseView view,
      TxLock lock,
      WriteSet writes,
      TableHook tables,
      WriteProtection protection,
      BiConsumer<Long, byte[]> overwrite) {
    this.view = view;
    this.lock = lock;
    this.writes = writes;
    this.tables = tables;
    this.protection = protection;
    this.overwrite = overwrite;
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
            Replaced replaced = Replaced.at(view.at, false);
            writes.putShared(
                id,
                value == null ? Write.Kind.DELETE : Write.Kind.PUT,
                value == null ? WriteSet.NO_VALUE : value);
            tables.onWrite(id, replaced, value == null ? WriteSet.NO_VALUE : value);
          }
        });
  }

  /** Writes a restore's objects, which need not exist. Only those to be deleted are read. */
  public void load(List<Write> loaded) {
    tables.disable();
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
      overwrite.accept(write.id(), write.value());
    } else {
      lock.run(
          () -> {
            Replaced replaced = Replaced.ORDINARY;
            if (!creates && BaseView.isObject(write.id())) {
              view.locate(write.id(), Need.EXISTENCE);
              replaced = Replaced.at(view.at, false);
            }
            writes.putShared(write.id(), write.kind(), write.value());
            tables.onWrite(write.id(), replaced, write.value());
          });
    }
    if (creates) {
      writes.created().add(write.id());
    }
  }
}
