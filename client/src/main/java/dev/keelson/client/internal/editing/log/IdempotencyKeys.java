package dev.keelson.client.internal.editing.log;

import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;

/**
 * Lets the database itself say whether a file's last save has committed. A save deletes ids that
 * never had an object. That leaves nothing to read, export or undo, but the id has a version for
 * ever.
 *
 * <p>Each save has a page with two such ids. It uses up the first, the receipt, and commits only
 * while the second is unused. After a crash, using up the second settles its outcome for good.
 */
public final class IdempotencyKeys {
  // What signing adds to a save.
  static final int READS = 2;
  static final int WRITES = 1;

  private IdempotencyKeys() {}

  private static void useUp(Tx tx, long id) {
    if (tx.version(id) == 0) {
      tx.system().repeat(new Write(id, Write.Kind.DELETE, new byte[0]), true);
    }
  }

  public static void sign(Tx tx, Step.Saving saving) {
    if (tx.version(cancellation(saving)) != 0) {
      throw new KeelsonException(
          "Nothing was saved, because a copy of the session's file was opened during the save");
    }
    useUp(tx, receipt(saving));
  }

  public static Outcome decide(Transactions shared, Cache cache, Step.Saving saving) {
    try {
      long number =
          shared
              .runner
              .update(
                  cache,
                  tx -> {
                    long saved = tx.version(receipt(saving));
                    if (saved == 0) {
                      useUp(tx, cancellation(saving));
                      tx.setMessage("Cancel an interrupted save");
                    }
                    return saved;
                  })
              .value();
      return number == 0 ? new Outcome.Aborted() : new Outcome.Committed(number);
    } catch (InDoubtException e) {
      KeelsonException unanswered =
          new UnavailableException(
              "The cluster did not say what became of the session's last save");
      unanswered.initCause(e);
      throw unanswered;
    }
  }

  /** For a save that can no longer commit, since its group has lost the right to its page. */
  public static Outcome lookUp(View view, EditLog log, Step.Saving saving) {
    boolean showsReceipt = BaseView.mayRead(view, receipt(saving));
    if (!showsReceipt && log.seals.stream().noneMatch(seal -> BaseView.mayRead(view, seal))) {
      return new Outcome.Unknown();
    }
    long number =
        showsReceipt ? view.version(receipt(saving)) : Seals.versionOfSave(view, log, saving);
    return number == 0 ? new Outcome.Aborted() : new Outcome.Committed(number);
  }

  static long receipt(Step.Saving saving) {
    return Ids.of(saving.page(), 0);
  }

  private static long cancellation(Step.Saving saving) {
    return Ids.of(saving.page(), 1);
  }
}
