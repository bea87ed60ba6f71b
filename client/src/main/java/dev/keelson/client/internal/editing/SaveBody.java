package dev.keelson.client.internal.editing;

import dev.keelson.client.Transaction;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Runs the body of a save, and refuses it if it holds a taken id. */
final class SaveBody {
  private SaveBody() {}

  /** The transaction has the edits' writes. */
  static void run(SessionState state, Tx tx, Consumer<Transaction> body) {
    if (!TakenIds.mayBeHeld(state)) {
      body.accept(tx);
      tx.takeAdditions().applyIn(tx);
      return;
    }
    Map<Long, Integer> before = countReferences(state, tx);
    Set<Long> used = new HashSet<>();
    Set<Long> read = new HashSet<>();
    Set<Long> found = new HashSet<>();
    tx.followReads(
        (id, need) -> {
          used.add(id);
          boolean isOwn = tx.hasCreated(id) && !state.log.objects.isCreated(id);
          if (need == BaseView.Need.VALUE && tx.at.exists() && !isOwn && read.add(id)) {
            Renumbering.referencesIn(tx.at.copyOfValue()).forEach(found::add);
          }
        },
        () -> body.accept(tx));
    countReferences(state, tx)
        .forEach(
            (id, count) -> {
              if (count > before.getOrDefault(id, 0)) {
                used.add(id);
              }
            });
    Changes additions = tx.takeAdditions();
    used.addAll(additions.sums().keySet());
    additions
        .entries()
        .forEach(
            (set, changes) -> {
              used.add(set.root());
              UsedIds.membersIn(set, changes).forEach(used::add);
            });
    used.removeAll(found);
    TakenIds.checkSaved(state, tx, used);
    additions.applyIn(tx);
  }

  private static Map<Long, Integer> countReferences(SessionState state, Tx tx) {
    Map<Long, Integer> counts = new HashMap<>();
    tx.forEachReference(state.references, id -> counts.merge(id, 1, Integer::sum));
    return counts;
  }
}
