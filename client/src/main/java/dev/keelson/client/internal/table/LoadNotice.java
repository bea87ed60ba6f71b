package dev.keelson.client.internal.table;

import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.table.CopyJournal.Run;
import dev.keelson.protocol.Ids;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells an area's groups which of its pages an unfinished import or copy fills. They cannot read
 * the journal, which lies outside so that they cannot change it. The notice lies in the area, under
 * a root of its own, and has the form of a {@link CopyJournal}. Nothing is ever deleted on its
 * word.
 */
public final class LoadNotice {
  private LoadNotice() {}

  /** Comes with the journal. Does nothing unless the loader's pages are in an area. */
  public static void post(Transaction tx, Copier.Loader loader, long journal, List<Run> runs) {
    if (!loader.area().isEmpty()) {
      long id = tx.createApart(new byte[0]);
      new CopyJournal(id, CopyJournal.State.LOADING, joined(runs)).write(tx);
      tx.setRoot(rootFor(journal), id);
    }
  }

  /** Comes with the load's roots. An undo of those leaves it as it leaves the journal. */
  public static void complete(Transaction tx, long journal) {
    long id = tx.root(rootFor(journal)).orElse(0);
    if (isWhole(id, tx.get(id))) {
      new CopyJournal(id, CopyJournal.State.COMPLETE, List.of()).write(tx);
    }
  }

  /** Goes with the journal. */
  public static void remove(Transaction tx, long journal) {
    tx.root(rootFor(journal))
        .ifPresent(
            id -> {
              Dropper.deleteAll(tx, new long[] {id});
              tx.removeRoot(rootFor(journal));
            });
  }

  /**
   * Removes the notice with this root if its journal is gone. The command of 0.7.0 leaves it so.
   *
   * @return false if the root is no notice's, or the journal is still there
   */
  public static boolean removeIfOrphaned(Transaction tx, String root) {
    if (!root.startsWith(ReservedRoots.LOAD_NOTICE) || tx.root(root).isEmpty()) {
      return false;
    }
    long journal = Long.parseLong(root.substring(ReservedRoots.LOAD_NOTICE.length()));
    if (tx.get(journal) != null) {
      return false;
    }
    ReservedRoots.allowIn(tx);
    remove(tx, journal);
    return true;
  }

  /** The notices' ids, by their roots. */
  public static Map<String, Long> all(View view) {
    Map<String, Long> all = new TreeMap<>(view.roots());
    all.keySet().removeIf(root -> !root.startsWith(ReservedRoots.LOAD_NOTICE));
    return all;
  }

  /** Tells the ids on the pages that these notices list. */
  public static LongPredicate listedIn(View view, Collection<Long> notices) {
    NavigableMap<Long, Long> ends = new TreeMap<>();
    for (long id : notices) {
      if (view.get(id) instanceof byte[] bytes && isWhole(id, bytes)) {
        CopyJournal.runsIn(bytes)
            .forEach(run -> ends.put(run.firstPage(), run.firstPage() + run.pages()));
      }
    }
    return id ->
        ends.floorEntry(Ids.page(id)) instanceof Map.Entry<Long, Long> run
            && Ids.page(id) < run.getValue();
  }

  private static boolean isWhole(long id, byte @Nullable [] bytes) {
    return bytes != null && CopyJournal.isOne(id, bytes, 0, bytes.length);
  }

  private static String rootFor(long journal) {
    return ReservedRoots.LOAD_NOTICE + journal;
  }

  private static List<Run> joined(List<Run> runs) {
    List<Run> joined = new ArrayList<>();
    for (Run run : runs) {
      if (!joined.isEmpty()
          && joined.getLast().firstPage() + joined.getLast().pages() == run.firstPage()) {
        Run last = joined.removeLast();
        joined.add(new Run(last.firstPage(), last.pages() + run.pages()));
      } else {
        joined.add(run);
      }
    }
    return joined;
  }
}
