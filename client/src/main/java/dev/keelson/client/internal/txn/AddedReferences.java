package dev.keelson.client.internal.txn;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.cache.PageMasks;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Where a transaction's typed writes may have added references. They are checked together, at its
 * end. One thread uses it at a time.
 */
public final class AddedReferences {
  private final PageMasks holders = new PageMasks();
  private final PageMasks targets = new PageMasks();

  private final Function<byte[], long[]> references;

  /** The function gives the ids that a value refers to. */
  public AddedReferences(Function<byte[], long[]> references) {
    this.references = references;
  }

  public void onWrite(long holder) {
    holders.add(holder);
  }

  /** An entry or a root now leads to this object. */
  public void onEntry(long target) {
    targets.add(target);
  }

  /** One target that has never existed, if there is any. An offline edit cannot tell. */
  public OptionalLong findMissing(Tx tx) {
    if (holders.pageCount() == 0 && targets.pageCount() == 0) {
      return OptionalLong.empty();
    }
    Supplier<OptionalLong> check =
        () -> ReferenceCheck.findMissing(tx, references, holders.toSet(), targets.toSet());
    return tx.onlineOrElse(check, check);
  }

  /** Throws if there is such a target. */
  public void check(Transaction transaction) {
    OptionalLong missing = transaction instanceof Tx tx ? findMissing(tx) : OptionalLong.empty();
    if (missing.isPresent()) {
      throw new NoSuchObjectException(
          ("Nothing was written, because it would refer to object %d, which has never existed. Its"
                  + " transaction did not commit, or its edit is unsaved, discarded, or redone"
                  + " without it. Save the edit first. To keep an id through a redo, use"
                  + " tx.keyed(key).create.")
              .formatted(missing.getAsLong()));
    }
  }
}
