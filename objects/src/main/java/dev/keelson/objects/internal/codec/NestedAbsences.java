package dev.keelson.objects.internal.codec;

import dev.keelson.objects.internal.cbor.Cbor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Finds the fields of nested records that a write leaves absent: those that every stored record
 * lacks which the written one may replace. Only the two values count, and not where the program got
 * its records. The Python package has the same rule.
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

  private record MapKey(Object key) {}

  /** Written and stored items that have something in common. */
  private record Group(List<Item> after, List<Item> before) {
    Group() {
      this(new ArrayList<>(1), new ArrayList<>(1));
    }

    static Group in(Map<Object, Group> groups, Object key) {
      return groups.computeIfAbsent(key, absent -> new Group());
    }
  }

  /** The place that all the elements of a collection share. */
  private static final Object ELEMENTS = new Object();

  private final Map<Integer, List<Absence>> found = new HashMap<>();
  private int depth;

  private NestedAbsences() {}

  /** The fields that may stay absent, by the offsets of their records in the write. */
  static Map<Integer, List<Absence>> find(Item written, Item stored) {
    NestedAbsences absences = new NestedAbsences();
    absences.fitParts(List.of(written), List.of(stored));
    return absences.found;
  }

  /**
   * Fits items that may have changed places. One that is unchanged answers to its equal. Any other
   * answers to those that are gone, or if none is, to all.
   */
  private void fitAny(List<Item> after, List<Item> before) {
    if (after.isEmpty() || before.size() <= 1 || areFlatAndAlike(before)) {
      fit(after, before);
      return;
    }
    Map<Object, Group> equals = new LinkedHashMap<>();
    for (int i = 0; i < Math.max(after.size(), before.size()); i++) {
      Object now = i < after.size() ? after.get(i).content() : null;
      Object was = i < before.size() ? before.get(i).content() : null;
      if (after.size() == before.size() && now != null && now.equals(was)) {
        fit(List.of(after.get(i)), List.of(before.get(i)));
        continue;
      }
      if (now != null) {
        Group.in(equals, now).after.add(after.get(i));
      }
      if (was != null) {
        Group.in(equals, was).before.add(before.get(i));
      }
    }
    Group rest = new Group();
    for (Group equal : equals.values()) {
      if (equal.after.size() == equal.before.size()) {
        for (int i = 0; i < equal.after.size(); i++) {
          fit(List.of(equal.after.get(i)), List.of(equal.before.get(i)));
        }
        continue;
      }
      rest.before.addAll(equal.before);
      if (equal.after.size() < equal.before.size()) {
        fit(equal.after, equal.before);
      } else {
        rest.after.addAll(equal.after);
      }
    }
    fit(rest.after, rest.before.isEmpty() ? before : rest.before);
  }

  /** If so, it does not matter which became which. That spares comparing the points of a mesh. */
  private static boolean areFlatAndAlike(List<Item> stored) {
    List<Absence> first = absencesOf(stored.getFirst());
    List<Item> parts = new ArrayList<>();
    for (Item item : stored) {
      forEachPart(item, (place, part) -> parts.add(part));
      if (!parts.isEmpty() || !absencesOf(item).equals(first)) {
        return false;
      }
    }
    return true;
  }

  private void fit(List<Item> after, List<Item> before) {
    if (after.isEmpty() || before.isEmpty()) {
      return;
    }
    fitParts(after, before);
    Map<Binding, List<Absence>> common = new HashMap<>();
    for (Item item : before) {
      List<Absence> own = absencesOf(item);
      common.computeIfAbsent(item.binding, binding -> new ArrayList<>(own)).retainAll(own);
    }
    for (Item item : after) {
      if (common.get(item.binding) instanceof List<Absence> absences && !absences.isEmpty()) {
        found.put(item.at, absences);
      }
    }
  }

  private void fitParts(List<Item> after, List<Item> before) {
    DeepStack.check(++depth);
    Map<Object, Group> places = new LinkedHashMap<>();
    after.forEach(item -> forEachPart(item, (key, part) -> Group.in(places, key).after.add(part)));
    before.forEach(
        item -> forEachPart(item, (key, part) -> Group.in(places, key).before.add(part)));
    Group rekeyed = new Group();
    List<Item> storedValues = new ArrayList<>();
    places.forEach(
        (place, group) -> {
          if (place instanceof MapKey) {
            storedValues.addAll(group.before);
            if (group.after.isEmpty() || group.before.isEmpty()) {
              rekeyed.after.addAll(group.after);
              rekeyed.before.addAll(group.before);
            }
          }
          fitAny(group.after, group.before);
        });
    fitAny(rekeyed.after, rekeyed.before.isEmpty() ? storedValues : rekeyed.before);
    depth--;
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
