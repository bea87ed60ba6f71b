package dev.keelson.objects.internal.codec;

import dev.keelson.objects.WrongTypeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The records in one value that end with {@code UnknownFields}, by type.
 *
 * <p>A write may remove a record with all its fields. But if a record of that type also appears
 * without the fields, it may be the same one, rebuilt. Such a write is refused.
 */
final class Carriers {
  /**
   * @param place the field of another record that holds it, with its keys in any maps
   * @param route that place, and those of the records around it
   * @param isAncestor whether a record of its own type inside it has unknown fields
   */
  private record Carrier(
      RecordBinding binding,
      Object record,
      CarriedFields unknown,
      Object place,
      Object route,
      boolean isAncestor) {
    Carrier alongRoute() {
      return new Carrier(binding, record, unknown, route, route, isAncestor);
    }

    Object content() {
      return Content.ofValue(binding, record);
    }

    /** A record is known by its unknown fields, or if it has none, by all its content. */
    Object identity() {
      return unknown.isEmpty() ? content() : unknown;
    }

    Object unknownInPlace() {
      return List.of(place, unknown);
    }

    Object contentInPlace() {
      return List.of(place, content());
    }
  }

  private final Map<Declared, List<Carrier>> byType = new LinkedHashMap<>();

  /** The places of the record that is being read, and of those around it. */
  private final List<String> path = new ArrayList<>();

  /** The same, each with its keys. */
  private final List<Object> route = new ArrayList<>();

  /** The places that have a record with unknown fields in them, at any depth. */
  private final Set<String> leadToUnknown = new HashSet<>();

  /** By type, how many records with unknown fields have been read. */
  private final Map<Declared, Integer> withUnknown = new HashMap<>();

  /** The keys of the maps that lie between the innermost record and what is being read. */
  private List<Object> keys = List.of();

  /** Those of the record that comes next, itself included. */
  static Carriers of(RecordBinding record, Decoding in) {
    Carriers carriers = new Carriers();
    in.carriers = carriers;
    record.read(in);
    return carriers;
  }

  /** Constructs the record whose fields come next, and takes note of it. */
  Object read(RecordBinding binding, Decoding in) {
    int earlier = withUnknown.getOrDefault(binding.declared(), 0);
    path.add(in.holder == null ? "" : in.holder.place());
    route.add(List.of(path.getLast(), keys));
    List<Object> outerKeys = keys;
    keys = List.of();
    Object record = binding.construct(in);
    keys = outerKeys;
    if (binding.carries()) {
      byType
          .computeIfAbsent(binding.declared(), type -> new ArrayList<>())
          .add(
              new Carrier(
                  binding,
                  record,
                  in.lastUnknownFields,
                  route.getLast(),
                  List.copyOf(route),
                  withUnknown.getOrDefault(binding.declared(), 0) > earlier));
      if (!in.lastUnknownFields.isEmpty()) {
        withUnknown.merge(binding.declared(), 1, Integer::sum);
        leadToUnknown.addAll(path);
      }
    }
    path.removeLast();
    route.removeLast();
    return record;
  }

  /** Reads the value of a map's key. */
  @Nullable Object readUnder(Object key, Binding binding, Decoding in) {
    List<Object> outerKeys = keys;
    keys = List.of(outerKeys, key);
    Object value = Items.read(binding, in);
    keys = outerKeys;
    return value;
  }

  /** Refuses a next value that may have lost the unknown fields of one of these records. */
  void checkKeptIn(Carriers next) {
    byType.forEach((type, before) -> checkKept(before, next.byType.getOrDefault(type, List.of())));
  }

  private void checkKept(List<Carrier> before, List<Carrier> after) {
    Set<String> names = unknownNames(before);
    if (after.stream().allMatch(each -> each.unknown.names().containsAll(names))) {
      return;
    }
    List<Carrier> appeared = appeared(before, after);
    checkNoneOmits(appeared, unmatched(before, after, Carrier::unknown));
    checkPlaces(before, after, appeared);
    checkPlaces(alongRoutes(before), alongRoutes(after), alongRoutes(appeared));
  }

  private static List<Carrier> alongRoutes(List<Carrier> records) {
    return records.stream().map(Carrier::alongRoute).toList();
  }

  private static void checkPlaces(
      List<Carrier> before, List<Carrier> after, List<Carrier> appeared) {
    leftTheirPlaces(before, after).stream()
        .collect(Collectors.groupingBy(Carrier::place))
        .forEach(
            (place, gone) ->
                checkNoneOmits(
                    appeared.stream().filter(each -> each.place.equals(place)).toList(), gone));
  }

  /** The new records that stand for no old one. An ancestor stays itself when it loses a child. */
  private List<Carrier> appeared(List<Carrier> before, List<Carrier> after) {
    List<Carrier> ancestors = unmatched(before, after, Carrier::identity);
    ancestors.removeIf(each -> !each.isAncestor);
    return unmatched(unmatched(after, before, Carrier::identity), ancestors, this::ownContent);
  }

  private Object ownContent(Carrier carrier) {
    return Content.ofFields(
        carrier.binding, carrier.record, field -> !leadToUnknown.contains(field.place()));
  }

  /** The old records that are not there unchanged, and whose place has no changed one instead. */
  private static List<Carrier> leftTheirPlaces(List<Carrier> before, List<Carrier> after) {
    List<Carrier> left = unmatched(before, after, Carrier::contentInPlace);
    List<Carrier> came = unmatched(after, before, Carrier::contentInPlace);
    List<Carrier> notMoved = unmatched(left, came, Carrier::content);
    Set<Object> old = before.stream().map(Carrier::content).collect(Collectors.toSet());
    came.removeIf(each -> old.contains(each.content()));
    return unmatched(notMoved, came, Carrier::unknownInPlace);
  }

  private static Set<String> unknownNames(List<Carrier> records) {
    Set<String> names = new TreeSet<>();
    records.forEach(each -> names.addAll(each.unknown.names()));
    return names;
  }

  private static void checkNoneOmits(List<Carrier> appeared, List<Carrier> gone) {
    Set<String> names = unknownNames(gone);
    for (Carrier record : appeared) {
      Set<String> omitted = new TreeSet<>(names);
      record.unknown.names().forEach(omitted::remove);
      if (!omitted.isEmpty()) {
        throw new WrongTypeException(
            ("a stored %s has the fields %.200s, which this value would omit. Pass on its"
                    + " UnknownFields. To exchange it for another, remove it in one put and add in"
                    + " the next. To discard them, use forcePut")
                .formatted(record.binding.name(), omitted));
      }
    }
  }

  private static List<Carrier> unmatched(
      List<Carrier> records, List<Carrier> others, Function<Carrier, Object> identity) {
    Map<Object, Integer> left = new HashMap<>();
    others.forEach(other -> left.merge(identity.apply(other), 1, Integer::sum));
    List<Carrier> unmatched = new ArrayList<>();
    for (Carrier record : records) {
      if (left.merge(identity.apply(record), -1, Integer::sum) < 0) {
        unmatched.add(record);
      }
    }
    return unmatched;
  }
}
