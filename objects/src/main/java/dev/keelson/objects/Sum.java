package dev.keelson.objects;

import dev.keelson.client.internal.txn.AreaChoice;
import org.jspecify.annotations.Nullable;

/**
 * A whole number that many can add to at once, such as the weight of a zone in grams.
 *
 * <p>An addition reads nothing, and is made to whatever the value is at the commit. So it never
 * fails a transaction or clashes in an editing session. Reading the value does count as a read.
 *
 * <p>This is a handle, like a {@link Ref}: it outlives transactions, and can be a field or a root.
 *
 * <p>A contended sum spreads itself over 64 more objects, and each addition then changes one of
 * those. Reading it reads them all, so an update that reads a busy sum is slow.
 */
public final class Sum implements Handle {
  private final long id;

  Sum(long id) {
    this.id = id;
  }

  @Override
  public long id() {
    return id;
  }

  /**
   * The value, with this transaction's or session's own additions.
   *
   * @throws dev.keelson.client.UndoIncompleteException between the commits of a large undo that
   *     changes it
   */
  public long get(ObjectView view) {
    return view.withStructures(this, structures -> structures.sum(id));
  }

  /**
   * Adds an amount, which may be negative. The commit throws {@link ArithmeticException}, and
   * changes nothing, if the result does not fit a {@code long}.
   *
   * <p>If the sum was deleted, the commit throws {@code NoSuchObjectException}. If the addition
   * meets another commit, only the addition is repeated, and not the body. The transaction's own
   * reads include it, but its {@code raw()} does not.
   */
  public void add(ObjectTransaction tx, long amount) {
    try (var held = tx.guard.lock()) {
      AreaChoice.onChanging(tx.view(), id);
      tx.structures().add(id, amount);
    }
  }

  /** Deletes the sum. That counts as reading it. */
  public void delete(ObjectTransaction tx) {
    tx.withStructures(
        this,
        structures -> {
          structures.deleteSum(id);
          return true;
        });
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Sum sum && id == sum.id;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public String toString() {
    return "Sum#" + id;
  }
}
