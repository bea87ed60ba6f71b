package dev.keelson.objects.internal.codec;

import dev.keelson.objects.WrongTypeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The records in one value that end with {@code UnknownFields}, by type.
 *
 * <p>A write may remove a record with all its fields. But if a record of that type also appears
 * without the fields, it may be the same one, rebuilt. Such a write is refused.
 */
final class Carriers {
  private record Carrier(RecordBinding binding, Object record, CarriedFields unknown) {
    /** A record is known by its unknown fields, or if it has none, by all its content. */
    Object identity() {
      return unknown.isEmpty() ? Content.ofValue(binding, record) : unknown;
    }
  }

  private final Map<Declared, List<Carrier>> byType = new LinkedHashMap<>();

  /** Those of the record that comes next, itself included. */
  static Carriers of(RecordBinding record, Decoding in) {
    Carriers carriers = new Carriers();
    in.carriers = carriers;
    record.read(in);
    return carriers;
  }

  void add(RecordBinding binding, Object record, CarriedFields unknown) {
    byType
        .computeIfAbsent(binding.declared(), type -> new ArrayList<>())
        .add(new Carrier(binding, record, unknown));
  }

  /** Refuses a next value that may have lost the unknown fields of one of these records. */
  void checkKeptIn(Carriers next) {
    byType.forEach((type, before) -> checkKept(before, next.byType.getOrDefault(type, List.of())));
  }

  private static void checkKept(List<Carrier> before, List<Carrier> after) {
    Set<String> gone = new TreeSet<>();
    unmatched(before, after, Carrier::unknown).forEach(each -> gone.addAll(each.unknown.names()));
    if (gone.isEmpty()) {
      return;
    }
    for (Carrier changed : unmatched(after, before, Carrier::identity)) {
      Set<String> omitted = new TreeSet<>(gone);
      changed.unknown.names().forEach(omitted::remove);
      if (!omitted.isEmpty()) {
        throw new WrongTypeException(
            ("a stored %s has the fields %.200s, which this value would omit. Pass on its"
                    + " UnknownFields. To exchange it for another, remove it in one put and add in"
                    + " the next. To discard them, use forcePut")
                .formatted(changed.binding.name(), omitted));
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
