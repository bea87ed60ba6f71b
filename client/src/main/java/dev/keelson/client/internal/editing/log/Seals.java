package dev.keelson.client.internal.editing.log;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Write;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Records in the database which edits of a file have been saved, so that no copy of the file saves
 * them again, not even after a restore.
 *
 * <p>Each edit names a <i>seal</i>, an id that is unused at first, and has a <i>key</i>: the random
 * number of its run plus its serial number. A save stores the keys in the seal, as ranges. Release
 * 0.5.0 deleted the seal instead, which stands for all keys.
 */
public final class Seals {
  private Seals() {}

  /** Finds the edits that have been saved, and returns their seals' versions by serial number. */
  public static Map<Long, Long> findSaved(View view, EditLog log) {
    return findSaved(view, log, log.seals);
  }

  /** The same among the edits with these seals. */
  public static Map<Long, Long> findSaved(View view, EditLog log, Collection<Long> seals) {
    Map<Long, Long> saved = new TreeMap<>();
    for (long seal : seals) {
      long version = BaseView.mayRead(view, seal) ? view.version(seal) : 0;
      if (version != 0) {
        LongPredicate keys = keysIn(view, seal);
        for (RecordedEdit edit : log.edits()) {
          if (edit.evidence.seal() == seal && keys.test(keyOf(edit))) {
            edit.isSavedByCopy = true;
            saved.put(edit.serial, version);
          }
        }
      }
    }
    return saved;
  }

  /** Records the edits, and the save itself under the number of its page. */
  public static void record(Tx tx, EditLog log, Step.Saving saving) {
    Map<Long, NavigableMap<Long, Long>> ranges = new TreeMap<>();
    for (RecordedEdit edit : log.edits()) {
      add(
          ranges.computeIfAbsent(
              edit.evidence.seal(), seal -> SealFormat.decode(seal, tx.get(seal))),
          keyOf(edit));
    }
    ranges.forEach(
        (seal, lengths) -> {
          add(lengths, saving.page());
          tx.system()
              .repeat(
                  new Write(seal, Write.Kind.PUT, SealFormat.encode(seal, lengths)),
                  tx.version(seal) == 0);
        });
  }

  /**
   * The version of a seal that records this save, or 0. Unlike its receipt, that is in a backup.
   */
  public static long versionOfSave(View view, EditLog log, Step.Saving saving) {
    return log.seals.stream()
        .filter(seal -> BaseView.mayRead(view, seal))
        .mapToLong(seal -> keysIn(view, seal).test(saving.page()) ? view.version(seal) : 0)
        .min()
        .orElse(0);
  }

  /**
   * Chooses the seals of edits that come from another history. One on a page that this database has
   * not handed out is replaced. The choice is stored under a root, so all copies of a file follow
   * it.
   *
   * @param isUsable whether an object can be stored under an id
   */
  public static Function<RecordedEdit, Long> adopt(
      Tx tx, EditLog log, LongPredicate isUsable, LongSupplier unusedIds) {
    long directory = tx.root(ReservedRoots.SEALS).orElseGet(unusedIds);
    byte[] stored = tx.get(directory);
    if (stored != null && !SealFormat.isOne(directory, stored)) {
      throw ReservedRoots.refusal(ReservedRoots.SEALS);
    }
    NavigableMap<Long, Long> seals = SealFormat.decode(directory, stored);
    for (RecordedEdit edit : log.edits()) {
      long seal = edit.evidence.seal();
      seals.computeIfAbsent(runOf(edit), run -> isUsable.test(seal) ? seal : unusedIds.getAsLong());
    }
    tx.system().restore(directory, SealFormat.encode(directory, seals));
    if (stored == null) {
      tx.restoreRoot(ReservedRoots.SEALS, directory);
    }
    tx.setMessage("Take in a session's file from before a restore");
    return edit -> Objects.requireNonNull(seals.get(runOf(edit)));
  }

  /**
   * Whether a copy of the file has {@linkplain #adopt adopted} other seals for some of these edits.
   */
  public static boolean haveMoved(View view, EditLog log) {
    long directory = view.root(ReservedRoots.SEALS).orElse(0);
    Map<Long, Long> seals = SealFormat.decode(directory, view.get(directory));
    return log.edits().stream()
        .anyMatch(
            edit -> seals.get(runOf(edit)) instanceof Long seal && seal != edit.evidence.seal());
  }

  /** Release 0.5.0 had one seal for each run. */
  private static long runOf(RecordedEdit edit) {
    return edit.evidence.run() == 0 ? edit.evidence.seal() : edit.evidence.run();
  }

  private static long keyOf(RecordedEdit edit) {
    return edit.evidence.run() + edit.serial;
  }

  /** For a seal that has been used. */
  private static LongPredicate keysIn(View view, long seal) {
    NavigableMap<Long, Long> lengths = SealFormat.decode(seal, view.get(seal));
    return key -> lengths.isEmpty() || contains(lengths, key);
  }

  /** The ranges are given as their lengths by their first keys. */
  private static boolean contains(NavigableMap<Long, Long> lengths, long key) {
    return lengths.floorEntry(key) instanceof Map.Entry<Long, Long> range
        && key - range.getKey() < range.getValue();
  }

  private static void add(NavigableMap<Long, Long> lengths, long key) {
    if (!contains(lengths, key)) {
      lengths.merge(
          contains(lengths, key - 1) ? Objects.requireNonNull(lengths.floorKey(key)) : key,
          1L,
          Long::sum);
    }
  }
}
