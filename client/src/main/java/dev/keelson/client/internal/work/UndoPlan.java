package dev.keelson.client.internal.work;

import dev.keelson.client.History.Change;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.table.UndoCommits;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.view.BaseView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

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
   * @param messages gives those of later commits
   * @param isUnlinked as {@link Undo#skipLinksTo} takes it
   */
  public static Function<Tx, Boolean> of(
      long commit,
      String message,
      List<Change> changes,
      Bookkeeping books,
      Alternatives all,
      LongFunction<String> messages,
      BooleanSupplier wasEverUndone,
      LongPredicate isUnlinked) {
    for (Change change : changes) {
      if (books.loadRecordedIn(change.id()) instanceof String load) {
        List<Change> buckets =
            changes.stream().filter(each -> !BaseView.isObject(each.id())).toList();
        Undo roots = new Undo(commit, message, buckets, wasEverUndone);
        if (roots.wasUndo() || !roots.changesRoots()) {
          throw stepOf(load, commit, change.id());
        }
        return roots;
      }
    }
    Map<String, Long> returning = new TreeMap<>();
    Undo undo =
        new Undo(
            commit,
            message,
            withWholeAlternatives(commit, changes, books, returning),
            wasEverUndone);
    undo.skipLinksTo(isUnlinked);
    checkFillsNoLoad(undo, commit, books);
    if (!returning.isEmpty()) {
      all.releaseLeftOverClaims();
    }
    return tx -> {
      boolean result = undo.apply(tx);
      returning.forEach(
          (name, head) -> {
            long last = tx.version(head);
            if (!repeats(last, commit, messages)) {
              throw new UndoRefusedException(
                  commit,
                  "The alternative \"%s\" has returned since, and commit %d has ended it"
                      .formatted(name, last),
                  List.of(head));
            } else if (!all.listAgain(tx, name, head)) {
              throw new UndoRefusedException(
                  commit,
                  "Another alternative is called \"%s\" now. Merge or drop that first"
                      .formatted(name),
                  List.of());
            }
          });
      return result;
    };
  }

  /** Refuses a commit that has any bookkeeping, so that the undo can be one of several. */
  public static Undo ofPlainCommit(
      long commit,
      String message,
      List<Change> changes,
      Bookkeeping books,
      BooleanSupplier wasEverUndone) {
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
    Undo undo = new Undo(commit, message, changes, wasEverUndone);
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

  /** Whether a commit is an earlier one, or has made it again by undoing its undo. */
  private static boolean repeats(long later, long earlier, LongFunction<String> messages) {
    long commit = later;
    boolean isReversed = false;
    while (commit > earlier) {
      long undone = UndoCommits.undoneBy(messages.apply(commit));
      commit = undone < commit ? undone : 0;
      isReversed = !isReversed;
    }
    return commit == earlier && !isReversed;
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
