package dev.keelson.objects.internal.codec;

import dev.keelson.objects.internal.cbor.Cbor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields of nested records that a write leaves absent: those that every stored record
 * lacks which the written one may be. The Python package has the same rule.
 *
 * <p>An instance that was read from the stored value is known. Otherwise a field, a map's key or an
 * unchanged element says which record is replaced, or else the {@code UnknownFields} that only one
 * record passes on. A changed record may also be an equal one that left another place. Any other
 * record may be new, and stores every field.
 *
 * <p>A stored default is never dropped. A record that does not say where it was read may be any
 * that has changed or gone, or in a merge any of the session's, and stores the defaults of those.
 */
final class NestedAbsences {
  /** A record or a collection in some bytes. */
  record Item(Binding binding, byte[] bytes, int at) {
    private Decoding reader() {
      return Decoding.from(bytes, at);
    }

    private Object content() {
      return Content.ofValue(binding, binding.read(reader()));
    }
  }

  /**
   * An earlier value of the object. Only records that lack a field are traced to it.
   *
   * @param readFrom by their offsets in the write, where in this value instances were read
   * @param restFrom likewise, where a record's {@code UnknownFields} were read
   */
  record Version(Item object, Map<Integer, Integer> readFrom, Map<Integer, Integer> restFrom) {
    private @Nullable Item sourceOf(Item record) {
      Integer at =
          readFrom.containsKey(record.at) ? readFrom.get(record.at) : restFrom.get(record.at);
      return at == null ? null : new Item(record.binding, object.bytes, at);
    }
  }

  private record MapKey(Object key) {}

  /** Written and stored things that have something in common. */
  private record Group<T>(List<T> after, List<T> before) {
    static <T> Group<T> in(Map<Object, Group<T>> groups, Object key) {
      return groups.computeIfAbsent(
          key, absent -> new Group<>(new ArrayList<>(1), new ArrayList<>(1)));
    }

    int growth() {
      return after.size() - before.size();
    }
  }

  /** The place that all the elements of a collection share. */
  private static final Object ELEMENTS = new Object();

  /** The written records that certainly replace a stored one, each with that one. */
  private final Map<Item, Item> counterparts = new HashMap<>();

  private int depth;

  private NestedAbsences() {}

  /**
   * The fields that may stay absent, by the offsets of their records in the write.
   *
   * @param edited in a merge, the session's value
   */
  static Map<Integer, List<Absence>> find(Item written, Version stored, @Nullable Version edited) {
    return new NestedAbsences().compare(written, stored, edited);
  }

  private Map<Integer, List<Absence>> compare(
      Item written, Version replaced, @Nullable Version edited) {
    Item stored = replaced.object;
    Map<Integer, Integer> readFrom = replaced.readFrom;
    Map<Integer, Integer> restFrom = replaced.restFrom;
    fitParts(written, stored);
    Set<Item> before = new HashSet<>();
    forEachRecord(stored, before::add);

    // An instance that is passed on overrules places and values.
    Map<Item, Item> known = new HashMap<>();
    Map<Item, List<Item>> heirs = new HashMap<>();
    forEachRecord(
        written,
        record -> {
          Item source = new Item(record.binding, stored.bytes, readFrom.getOrDefault(record.at, 0));
          if (before.contains(source)) {
            known.put(record, source);
          } else if (restFrom.get(record.at) instanceof Integer at) {
            heirs
                .computeIfAbsent(
                    new Item(record.binding, stored.bytes, at), old -> new ArrayList<>(1))
                .add(record);
          }
        });
    counterparts.values().removeAll(new HashSet<>(known.values()));
    // A record whose UnknownFields have gone elsewhere is not the one that has taken its place.
    counterparts
        .entrySet()
        .removeIf(
            pair ->
                heirs.containsKey(pair.getValue())
                    && restFrom.getOrDefault(pair.getKey().at, 0) != pair.getValue().at);
    counterparts.putAll(known);
    heirs.keySet().retainAll(before);
    counterparts.values().forEach(heirs::remove);
    heirs.forEach(
        (old, records) -> {
          records.removeIf(counterparts::containsKey);
          if (records.size() == 1) {
            counterparts.put(records.getFirst(), old);
          }
        });

    Set<Item> unchanged = unchanged();
    Map<Object, List<Absence>> ofMoved = new HashMap<>();
    Set<RecordField> atRisk = new HashSet<>();
    if (edited != null) {
      forEachRecord(edited.object, mine -> atRisk.addAll(storedDefaults(mine)));
    }
    for (Item old : before) {
      if (!unchanged.contains(old)) {
        atRisk.addAll(storedDefaults(old));
        ofMoved.merge(old.content(), absencesOf(old), NestedAbsences::common);
      }
    }
    Map<Integer, List<Absence>> found = new HashMap<>();
    counterparts.forEach(
        (record, old) -> {
          List<Absence> absences = absencesOf(old);
          if (!absences.isEmpty() && !unchanged.contains(record)) {
            absences = common(absences, ofMoved.getOrDefault(record.content(), absences));
          }
          if (edited != null && edited.sourceOf(record) instanceof Item mine) {
            absences = common(absences, absencesOf(mine));
          } else if (!old.equals(replaced.sourceOf(record))) {
            absences = absences.stream().filter(each -> !atRisk.contains(each.field())).toList();
          }
          if (!absences.isEmpty()) {
            found.put(record.at, absences);
          }
        });
    return found;
  }

  /** The written and stored records that equal their counterparts. */
  private Set<Item> unchanged() {
    Set<Item> unchanged = new HashSet<>();
    counterparts.forEach(
        (after, before) -> {
          if (after.content().equals(before.content())) {
            unchanged.add(after);
            unchanged.add(before);
          }
        });
    return unchanged;
  }

  private static List<Absence> common(List<Absence> some, List<Absence> others) {
    return some.stream().filter(others::contains).toList();
  }

  private void forEachRecord(Item item, Consumer<Item> records) {
    DeepStack.check(++depth);
    forEachPart(
        item,
        (place, part) -> {
          if (part.binding instanceof RecordBinding) {
            records.accept(part);
          }
          forEachRecord(part, records);
        });
    depth--;
  }

  private void fit(Item after, Item before) {
    if (after.binding.equals(before.binding)) {
      fitParts(after, before);
      if (after.binding instanceof RecordBinding) {
        counterparts.put(after, before);
      }
    }
  }

  private void fitParts(Item after, Item before) {
    DeepStack.check(++depth);
    Map<Object, Group<Item>> places = new LinkedHashMap<>();
    forEachPart(after, (place, part) -> Group.in(places, place).after.add(part));
    forEachPart(before, (place, part) -> Group.in(places, place).before.add(part));
    for (Group<Item> parts : places.values()) {
      if (parts.after.isEmpty() || parts.before.isEmpty()) {
        continue;
      }
      if (after.binding instanceof CollectionBinding collection) {
        fitUnchanged(parts.after, parts.before, collection.isSet());
      } else {
        fit(parts.after.getFirst(), parts.before.getFirst());
      }
    }
    depth--;
  }

  /**
   * Fits the elements whose value occurs as often as it did. If a list both loses and gains values,
   * one at another index may be an edited neighbour.
   */
  private void fitUnchanged(List<Item> after, List<Item> before, boolean isSet) {
    Map<Object, Group<Integer>> indexes = new LinkedHashMap<>();
    for (int i = 0; i < after.size(); i++) {
      Group.in(indexes, after.get(i).content()).after.add(i);
    }
    for (int i = 0; i < before.size(); i++) {
      Group.in(indexes, before.get(i).content()).before.add(i);
    }
    boolean gains = indexes.values().stream().anyMatch(equal -> equal.growth() > 0);
    boolean loses = indexes.values().stream().anyMatch(equal -> equal.growth() < 0);
    for (Group<Integer> equal : indexes.values()) {
      if (equal.growth() != 0) {
        continue;
      }
      for (int i = 0; i < equal.after.size(); i++) {
        int now = equal.after.get(i);
        int was = equal.before.get(i);
        if (now == was || isSet || !(gains && loses)) {
          fit(after.get(now), before.get(was));
        }
      }
    }
  }

  private static List<Absence> absencesOf(Item item) {
    if (!(item.binding instanceof RecordBinding record)) {
      return List.of();
    }
    Map<String, Integer> offsets = fieldOffsets(item);
    List<Absence> absences = new ArrayList<>();
    for (RecordField field : record.fields()) {
      Integer at = offsets.get(field.name());
      if (field.mayBeAbsent()
          && (at == null || (field.hasPrimitiveForm() && item.bytes[at] == (byte) Cbor.NULL))) {
        absences.add(new Absence(field, at != null));
      }
    }
    return absences;
  }

  /** The fields that could be absent, but are stored with their defaults. */
  private static List<RecordField> storedDefaults(Item item) {
    List<RecordField> fields = new ArrayList<>();
    Map<String, Integer> offsets = fieldOffsets(item);
    for (RecordField field : ((RecordBinding) item.binding).fields()) {
      if (field.mayBeAbsent()
          && offsets.get(field.name()) instanceof Integer at
          && field.storesDefault(Decoding.from(item.bytes, at))) {
        fields.add(field);
      }
    }
    return fields;
  }

  private static Map<String, Integer> fieldOffsets(Item record) {
    Map<String, Integer> offsets = new HashMap<>();
    Decoding in = record.reader();
    for (int left = in.length(); left > 0; left--) {
      offsets.put(in.text(), in.at);
      in.skip();
    }
    return offsets;
  }

  /** Gives the records and collections that are directly in an item, each with its place there. */
  private static void forEachPart(Item item, BiConsumer<Object, Item> parts) {
    Decoding in = item.reader();
    in.takeArrayKind();
    switch (item.binding) {
      case RecordBinding record -> {
        Map<String, Integer> offsets = fieldOffsets(item);
        for (RecordField field : record.fields()) {
          if (offsets.get(field.name()) instanceof Integer at) {
            in.at = at;
            takePart(field.binding(), in, field, parts);
          }
        }
      }
      case CollectionBinding collection -> {
        for (int left = in.length(); left > 0; left--) {
          takePart(collection.element(), in, ELEMENTS, parts);
        }
      }
      case MapBinding map -> {
        boolean hasPairs = in.is(Cbor.ARRAY);
        for (int left = in.length(); left > 0; left--) {
          if (hasPairs) {
            in.takeArrayKind();
            in.length();
          }
          takePart(map.value(), in, new MapKey(map.key().read(in)), parts);
        }
      }
      default -> {}
    }
  }

  private static void takePart(
      Binding binding, Decoding in, Object place, BiConsumer<Object, Item> parts) {
    if (binding instanceof OptionalBinding optional) {
      takePart(optional.content(), in, place, parts);
    } else if (binding instanceof Scalar) {
      in.skip();
    } else if (!in.take(Cbor.NULL) && !in.take(Cbor.UNDEFINED)) {
      Binding exact = binding instanceof SealedBinding family ? family.namedIn(in) : binding;
      parts.accept(place, new Item(exact, in.bytes, in.at));
      in.skip();
    }
  }
}
