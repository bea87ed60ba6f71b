package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.ObjectSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Converts edits to their stored form and back. */
public final class StoredEdits {
  private StoredEdits() {}

  public static Step.Edit store(RecordedEdit edit) {
    Footprint objects = edit.objects;
    long[] pairs = objects.versions();
    List<Step.IndexUse> indexes = new ArrayList<>();
    edit.indexes.forEach((index, use) -> indexes.add(store(index, use)));
    Map<Long, List<Long>> sums = new TreeMap<>(edit.sumsRead);
    return new Step.Edit(
        edit.serial,
        edit.label(),
        objects.message(),
        edit.origin,
        objects.snapshot(),
        objects.newestRead(),
        objects.writes(),
        LongStream.concat(
                Arrays.stream(edit.replaced),
                LongStream.range(0, objects.writes().size())
                    .filter(n -> edit.derived.contains(objects.writes().get((int) n).id())))
            .toArray(),
        edit.madeFrom,
        objects.created(),
        IntStream.range(0, pairs.length / 2).mapToLong(i -> pairs[2 * i]).toArray(),
        IntStream.range(0, pairs.length / 2).mapToLong(i -> pairs[2 * i + 1]).toArray(),
        objects.readUnsaved(),
        objects.nodes(),
        array(new TreeSet<>(objects.restsOn())),
        indexes,
        array(edit.added.keySet()),
        array(edit.added.values()),
        array(sums.keySet()),
        sums.values().stream().map(StoredEdits::array).toList(),
        edit.growth,
        edit.evidence);
  }

  public static RecordedEdit load(Step.Edit edit) {
    long[] pairs = new long[2 * edit.readIds().length];
    Arrays.setAll(pairs, i -> (i % 2 == 0 ? edit.readIds() : edit.readVersions())[i / 2]);
    Map<IndexId, IndexUse> indexes = new LinkedHashMap<>();
    edit.indexes()
        .forEach(use -> indexes.put(new IndexId(use.root(), use.type().intern()), load(use)));
    Map<Long, Long> added = new LinkedHashMap<>();
    for (int i = 0; i < edit.sums().length; i++) {
      added.put(edit.sums()[i], edit.amounts()[i]);
    }
    Map<Long, List<Long>> sums = new HashMap<>();
    for (int i = 0; i < edit.sumsRead().length; i++) {
      long[] parts = edit.partsOfSums().isEmpty() ? new long[0] : edit.partsOfSums().get(i);
      sums.put(edit.sumsRead()[i], Arrays.stream(parts).boxed().toList());
    }
    Footprint objects =
        new Footprint(
            edit.snapshot(),
            edit.writes(),
            edit.created(),
            pairs,
            edit.readUnsaved(),
            edit.nodes(),
            set(edit.restsOn()),
            edit.newestRead(),
            edit.message());
    int writes = edit.writes().size();
    RecordedEdit loaded =
        new RecordedEdit(
            edit.serial(),
            edit.label(),
            null,
            objects,
            Arrays.copyOf(edit.replaced(), writes),
            madeFrom(edit),
            indexes,
            added,
            sums,
            edit.growth(),
            Creations.NONE,
            edit.origin(),
            edit.evidence());
    loaded.derived =
        ObjectSet.of(
            Arrays.stream(edit.replaced())
                .skip(writes)
                .map(n -> edit.writes().get((int) n).id())
                .toArray());
    return loaded;
  }

  /** Release 0.5.0 did not store whether a body had read a later version than was shown. */
  private static long[] madeFrom(Step.Edit edit) {
    if (edit.madeFrom().length == edit.writes().size()) {
      return edit.madeFrom();
    }
    long[] madeFrom = new long[edit.writes().size()];
    for (int i = 0; i < edit.readIds().length; i++) {
      int write = RecordedEdit.indexOf(edit.writes(), edit.readIds()[i]);
      if (write >= 0 && edit.readVersions()[i] < edit.replaced()[write]) {
        madeFrom[write] = RecordedEdit.NO_BASE;
      }
    }
    return madeFrom;
  }

  static Step.IndexUse store(IndexId index, IndexUse use) {
    StoredKeys keys = new StoredKeys(index.type());
    Map<Object, Long> unseen = new TreeMap<>();
    use.unseen().forEach((key, sight) -> unseen.put(key, sight.id()));
    return new Step.IndexUse(
        index.root(),
        index.type(),
        keys.store(use.looked()),
        use.scanned().stream().map(keys::store).toList(),
        keys.store(unseen),
        use.unseen().values().stream().mapToLong(ShownEntries.Sight::asOf).toArray(),
        keys.store(use.changed()),
        array(use.leaves().keySet()),
        array(use.leaves().values()));
  }

  private static IndexUse load(Step.IndexUse stored) {
    StoredKeys keys = new StoredKeys(stored.type());
    IndexUse use = new IndexUse();
    keys.forEach(stored.looked(), use.looked()::put);
    keys.forEach(stored.changed(), use.changed()::put);
    stored.scanned().forEach(range -> use.scanned().add(keys.load(range)));
    Iterator<Long> asOf = Arrays.stream(stored.unseenAsOf()).iterator();
    keys.forEach(
        stored.unseen(),
        (key, id) ->
            use.unseen()
                .put(key, new ShownEntries.Sight(id, asOf.next(), id == EntryRead.UNKNOWN)));
    for (int i = 0; i < stored.leaves().length; i++) {
      use.leaves().put(stored.leaves()[i], (int) stored.leafBytes()[i]);
    }
    return use;
  }

  private static long[] array(Collection<? extends Number> numbers) {
    return numbers.stream().mapToLong(Number::longValue).toArray();
  }

  private static Set<Long> set(long[] numbers) {
    return Arrays.stream(numbers).boxed().collect(Collectors.toUnmodifiableSet());
  }
}
