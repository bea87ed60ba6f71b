package dev.keelson.client.internal.work;

import dev.keelson.client.History.Change;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.Undoes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Decides what the undo of a commit does about the library's {@link Bookkeeping}.
 *
 * <ul>
 *   <li>An alternative returns or goes whole, with its name. Its single steps are not undone.
 *   <li>A load's journal never goes back, since whoever reads it trusts that nobody has reached the
 *       objects of an unfinished load. Of the load's commits, only the setting of the application's
 *       roots is undone.
 * </ul>
 */
public final class UndoPlan {
  private UndoPlan() {}

  /**
   * The body of the transaction.
   *
   * @param changes as {@link Undo} takes them
   * @param books as the commit left them
   * @param withLinks false if the caller puts back the roots and entries
   */
  public static Consumer<Tx> of(
      long commit,
      Undoes.Kind kind,
      List<Change> changes,
      Bookkeeping books,
      Alternatives all,
      Undo.LogCheck log,
      boolean withLinks) {
    for (Change change : changes) {
      if (books.loadRecordedIn(change.id()) instanceof String load) {
        List<Change> buckets =
            changes.stream().filter(each -> !BaseView.isObject(each.id())).toList();
        Undo roots = new Undo(commit, kind, buckets);
        if (roots.wasUndo() || !roots.changesRoots()) {
          throw stepOf(load, commit, change.id());
        }
        return tx -> roots.applyIn(tx, log);
      }
    }
    Map<String, Long> returning = new TreeMap<>();
    Undo undo = new Undo(commit, kind, withWholeAlternatives(commit, changes, books, returning));
    checkFillsNoLoad(undo, commit, books);
    if (!withLinks) {
      undo.skipLinks();
    }
    if (!returning.isEmpty()) {
      all.releaseLeftOverClaims();
    }
    return tx -> {
      undo.applyIn(tx, log);
      returning.forEach(
          (name, head) -> {
            if (!all.listAgain(tx, name, head)) {
              throw new UndoRefusedException(
                  commit,
                  "Another alternative is called \"%s\" now. Merge or drop that first"
                      .formatted(name),
                  List.of());
            }
          });
    };
  }

  /** Refuses a commit that has any bookkeeping, so that the undo can be one of several. */
  public static Undo ofPlainCommit(
      long commit, Undoes.Kind kind, List<Change> changes, Bookkeeping books) {
    for (Change change : changes) {
      long id = change.id();
      if (books.loadRecordedIn(id) instanceof String load) {
        throw stepOf(load, commit, id);
      } else if (books.alternativeWithHead(id) != null || books.isDirectory(id)) {
        throw new UndoRefusedException(
            commit,
            "It is work on a design alternative. Choose a span without it, or use `undo`",
            List.of(id));
      }
    }
    Undo undo = new Undo(commit, kind, changes);
    checkFillsNoLoad(undo, commit, books);
    return undo;
  }

  private static void checkFillsNoLoad(Undo undo, long commit, Bookkeeping books) {
    undo.written()
        .forEach(
            id -> {
              if (books.loadFilling(id) instanceof String load) {
                throw stepOf(load, commit, id);
              }
            });
  }

  /** Leaves out the directory, and notes the alternatives that the commit merged or dropped. */
  private static List<Change> withWholeAlternatives(
      long commit, List<Change> changes, Bookkeeping books, Map<String, Long> returning) {
    List<Change> kept = new ArrayList<>();
    for (Change change : changes) {
      if (books.alternativeWithHead(change.id()) instanceof String name
          && change.before() != null) {
        if (change.after() != null) {
          throw new UndoRefusedException(
              commit,
              "It is work on the alternative \"%s\". Open that, and discard the edit"
                  .formatted(name),
              List.of(change.id()));
        }
        returning.put(name, change.id());
      }
      if (!books.isDirectory(change.id())) {
        kept.add(change);
      }
    }
    if (kept.isEmpty() && !changes.isEmpty()) {
      throw new UndoRefusedException(commit, "It drops an imported alternative", List.of());
    }
    return kept;
  }

  private static UndoRefusedException stepOf(String load, long commit, long id) {
    return new UndoRefusedException(
        commit,
        "It is a step of %s. Of an import or a copy, only the commit that sets its roots can be undone"
            .formatted(load),
        List.of(id));
  }
}
