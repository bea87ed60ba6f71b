package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.editing.log.EditRevision.Read;
import dev.keelson.client.internal.editing.log.EditRevision.Written;
import dev.keelson.client.internal.index.Cut;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.table.TableForms;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Gives the objects of edits other ids, also in the references of typed values and in entries. */
public final class Renumbering {
  private final LongUnaryOperator newIds;
  private final boolean reordersSets;

  private Renumbering(LongUnaryOperator newIds, boolean reordersSets) {
    this.newIds = newIds;
    this.reordersSets = reordersSets;
  }

  /** For some objects that this database has never had. */
  public static Renumbering ofUncommitted(ObjectSet moved, LongUnaryOperator unusedIds) {
    Map<Long, Long> ids = new HashMap<>();
    moved.forEach(id -> ids.put(id, unusedIds.applyAsLong(id)));
    return new Renumbering(id -> ids.getOrDefault(id, id), false);
  }

  /** For committed objects too, so that the members of sets come in another order. */
  static Renumbering ofAll(LongUnaryOperator newIds) {
    return new Renumbering(newIds, true);
  }

  /**
   * Whether all references to these new objects can be found. Plain bytes may hold an id in any
   * form, but only those of an edit that created or used the object.
   */
  public static boolean canMove(List<RecordedEdit> edits, ObjectSet moved) {
    return edits.stream()
        .map(edit -> edit.objects)
        .filter(
            objects ->
                objects.created().intersects(moved) || objects.readUnsaved().intersects(moved))
        .flatMap(objects -> objects.writes().stream())
        .map(Write::value)
        .allMatch(value -> value.length == 0 || isTyped(value));
  }

  /**
   * The serials of the edits whose plain bytes may hold one of these ids. A program can store an id
   * without reading its object, so that is all from the first edit that created or read one.
   */
  public static Set<Long> mayHideIds(List<RecordedEdit> edits, ObjectSet moved) {
    return edits.stream()
        .dropWhile(edit -> !uses(edit, moved))
        .filter(
            edit ->
                edit.objects.writes().stream()
                    .anyMatch(write -> write.value().length > 0 && !isTyped(write.value())))
        .map(edit -> edit.serial)
        .collect(Collectors.toSet());
  }

  /** Whether the edit created or read one of these objects. */
  public static boolean uses(RecordedEdit edit, ObjectSet objects) {
    return edit.objects.created().intersects(objects) || edit.reads.intersects(objects);
  }

  /** None for plain bytes. */
  public static LongStream referencesIn(byte[] value) {
    return isTyped(value)
        ? LongStream.of(TableForms.installed().references(value))
        : LongStream.empty();
  }

  public void apply(EditRevision edit) {
    edit.areas = areasOf(edit);
    edit.seal = idOf(edit.seal);
    edit.created.forEach(
        id -> {
          if (idOf(id) != id) {
            edit.reads.replace(id, new Read(0, Evidences.digest(null)));
          }
        });
    edit.created = idsOf(edit.created);
    edit.derived = idsOf(edit.derived);
    edit.creations = edit.creations.withIds(this::idOf);
    edit.readUnsaved = idsOf(edit.readUnsaved);
    edit.nodes = idsOf(edit.nodes);
    rekey(edit.reads, this::idOf, read -> read);
    rekey(
        edit.writes,
        this::idOf,
        each -> new Written(relinked(each.write()), each.replaced(), each.madeFrom()));
    rekey(edit.bases, this::idOf, this::relinked);
    rekey(edit.added, this::idOf, amount -> amount);
    rekey(edit.sumsRead, this::idOf, parts -> parts.stream().map(this::idOf).toList());
    edit.indexes.replaceAll(
        (index, use) -> renumbered(edit, use, index.type().equals(IndexId.SET)));
    rekey(edit.indexes, index -> new IndexId(idOf(index.root()), index.type()), use -> use);
  }

  /** Each object takes along the area that it is meant for. One that stays keeps its shard's. */
  private List<Step.Place> areasOf(EditRevision edit) {
    Map<Integer, Step.Place> byShard = new TreeMap<>();
    for (Step.Place old : edit.areas) {
      Stream.concat(edit.reads.keySet().stream(), edit.writes.keySet().stream())
          .filter(id -> Ids.shard(id) == old.shard())
          .map(id -> new Step.Place(Ids.shard(idOf(id)), old.area()))
          .forEach(
              place ->
                  byShard.merge(place.shard(), place, (was, now) -> now.equals(old) ? now : was));
    }
    return List.copyOf(byShard.values());
  }

  byte[] relinked(byte[] value) {
    return isTyped(value) ? TableForms.installed().relink(value, this::idOf) : value;
  }

  private IndexUse renumbered(EditRevision edit, IndexUse old, boolean isSet) {
    UnaryOperator<Object> keyOf = key -> isSet ? idOf((Long) key) : key;
    IndexUse use = new IndexUse();
    old.looked().forEach((key, id) -> use.looked().put(keyOf.apply(key), idOf(id)));
    old.changed().forEach((key, id) -> use.changed().put(keyOf.apply(key), idOf(id)));
    old.unseen()
        .forEach(
            (key, sight) ->
                use.unseen()
                    .put(
                        keyOf.apply(key),
                        new ShownEntries.Sight(
                            idOf(sight.id()), sight.asOf(), sight.isForgotten())));
    old.leaves().forEach((leaf, bytes) -> use.leaves().put(idOf(leaf), bytes));
    List<EntryRead> scanned = old.scanned();
    if (!isSet || !reordersSets) {
      scanned.forEach(
          read -> use.scanned().add(entryRead(read.range(), entriesOf(List.of(read), keyOf))));
    } else if (gapsIn(scanned).isEmpty()) {
      use.scanned().add(entryRead(KeyRange.ALL, entriesOf(scanned, keyOf)));
    } else if (!scanned.isEmpty()) {
      entriesOf(scanned, keyOf).forEach(use.looked()::putIfAbsent);
      edit.markUnverified(); // No range of the new order has just the members of the old one.
    }
    return use;
  }

  private NavigableMap<Object, Long> entriesOf(
      List<EntryRead> scanned, UnaryOperator<Object> keyOf) {
    NavigableMap<Object, Long> entries = new TreeMap<>();
    for (EntryRead read : scanned) {
      for (int i = 0; i < read.found().size(); i++) {
        entries.merge(keyOf.apply(read.found().key(i)), idOf(read.found().id(i)), Math::max);
      }
    }
    return entries;
  }

  private static EntryRead entryRead(KeyRange range, NavigableMap<Object, Long> entries) {
    Node.Builder found = new Node.Builder(0, entries.size());
    entries.keySet().removeIf(key -> !range.contains(key));
    entries.forEach(found::add);
    return new EntryRead(range, found.build());
  }

  /** The ranges of keys that none of these reads covers. */
  static List<KeyRange> gapsIn(List<EntryRead> scanned) {
    List<KeyRange> gaps = new ArrayList<>();
    Cut reached = Cut.FIRST;
    for (KeyRange range :
        scanned.stream()
            .map(EntryRead::range)
            .filter(range -> !range.isEmpty())
            .sorted(Comparator.comparing(KeyRange::from))
            .toList()) {
      gaps.add(new KeyRange(reached, range.from()));
      reached = range.to().compareTo(reached) > 0 ? range.to() : reached;
    }
    gaps.add(new KeyRange(reached, Cut.LAST));
    gaps.removeIf(KeyRange::isEmpty);
    return gaps;
  }

  private Write relinked(Write write) {
    byte[] value = write.value();
    return new Write(
        idOf(write.id()),
        write.kind(),
        isTyped(value) ? TableForms.installed().relinkAny(value, this::idOf) : value);
  }

  /** Numbers that are no object's id stay, such as those for no entry or a bucket of roots. */
  long idOf(long id) {
    return BaseView.isObject(id) ? newIds.applyAsLong(id) : id;
  }

  private ObjectSet idsOf(ObjectSet ids) {
    return ObjectSet.of(LongStream.of(ids.toArray()).map(this::idOf).toArray());
  }

  private static boolean isTyped(byte[] value) {
    return StoredForms.ifInstalled().filter(forms -> !forms.typeOf(value).isEmpty()).isPresent();
  }

  private static <K, V> void rekey(
      Map<K, V> map, UnaryOperator<K> keyOf, UnaryOperator<V> valueOf) {
    Map<K, V> old = new LinkedHashMap<>(map);
    map.clear();
    old.forEach((key, value) -> map.put(keyOf.apply(key), valueOf.apply(value)));
  }
}
