package dev.keelson.objects.internal.codec;

import dev.keelson.objects.WrongTypeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records in one value that end with {@code UnknownFields}, by type.
 *
 * <p>If a write has a new or changed record that lacks some unknown fields, it may be a stored one,
 * rebuilt. So every stored record of its type with those fields must still be there: unchanged in
 * any place, or with its unknown fields in its own. The Python package has the same rule.
 */
final class Carriers {
  /**
   * @param place the fields, map keys and list indexes that lead to it. In a set or a map's key it
   *     equals no other, since nothing there says which record a changed one replaces
   * @param isAncestor whether a record of its own type inside it has unknown fields
   */
  private record Carrier(
      RecordBinding binding,
      Object record,
      CarriedFields unknown,
      List<Object> place,
      boolean isAncestor) {
    /** A record is known by its unknown fields, or if it has none, by all its content. */
    Object identity() {
      return unknown.isEmpty() ? Content.ofValue(binding, record) : unknown;
    }

    Object unknownInPlace() {
      return List.of(place, unknown);
    }
  }

  private record FieldOf(Declared owner, String name) {
    FieldOf(RecordField field) {
      this(field.owner().declared(), field.name());
    }
  }

  /** The step to a set's element or a map's key. It equals no other. */
  private static final class Unplaced {
    long fingerprint;
  }

  private final Map<Declared, List<Carrier>> byType = new LinkedHashMap<>();

  /** The fields, map keys and list indexes that lead to what is being read. */
  private final List<Object> place = new ArrayList<>();

  /** The fields that hold records of their owner's type, as a tree's children, in either value. */
  private final Set<FieldOf> recursive;

  /** By type, how many records with unknown fields have been read. */
  private final Map<Declared, Integer> withUnknown = new HashMap<>();

  private Carriers(RecordBinding record, Decoding in, Set<FieldOf> recursive) {
    this.recursive = recursive;
    in.carriers = this;
    record.read(in);
  }

  /**
   * Refuses a written value that may have lost the unknown fields of a stored record.
   *
   * @param base in a merge, the value that the session edited. The stored one is the colleague's
   * @param edited in a merge, the session's value, which came of the base by checked writes
   */
  static void checkKept(
      RecordBinding record,
      Decoding stored,
      Decoding written,
      @Nullable Decoding base,
      @Nullable Decoding edited) {
    Carriers before = new Carriers(record, stored, new HashSet<>());
    Carriers after = new Carriers(record, written, before.recursive);
    Map<Declared, List<Carrier>> ofBase =
        base == null ? Map.of() : new Carriers(record, base, before.recursive).byType;
    Map<Declared, List<Carrier>> ofEdit =
        edited == null ? Map.of() : new Carriers(record, edited, before.recursive).byType;
    after.byType.forEach(
        (type, records) ->
            after.checkKept(
                before.byType.getOrDefault(type, List.of()),
                records,
                ofBase.getOrDefault(type, List.of()),
                ofEdit.getOrDefault(type, List.of())));
  }

  private void checkKept(
      List<Carrier> before, List<Carrier> after, List<Carrier> base, List<Carrier> edited) {
    Set<String> names = unknownNames(before);
    if (after.stream().allMatch(each -> each.unknown.names().containsAll(names))) {
      return;
    }
    // In a merge, a changed record's unknown fields may be older than those of the stored one.
    List<Carrier> appeared =
        appeared(
            before,
            after,
            edited.isEmpty()
                ? Carrier::identity
                : each -> List.of(each.identity(), ownContent(each)));
    // The session's writes have been checked against these very records, and a merge keeps the
    // result.
    boolean isChecked =
        unmatched(withUnknownFields(before), base, this::exactly).isEmpty()
            && unmatched(appeared, edited, this::ownContent).isEmpty()
            && gone(edited, after).isEmpty();
    if (!appeared.isEmpty() && !isChecked) {
      checkNoneOmits(appeared, gone(before, after));
    }
  }

  /** Equal only for the same record in the same place, or in a set's unchanged element. */
  private Object exactly(Carrier carrier) {
    Stream<Object> steps =
        carrier.place.stream().map(step -> step instanceof Unplaced it ? it.fingerprint : step);
    return List.of(steps.toList(), carrier.unknown, ownContent(carrier));
  }

  /** Constructs the record whose fields come next, and takes note of it. */
  Object read(RecordBinding binding, Decoding in) {
    Declared type = binding.declared();
    int earlier = withUnknown.getOrDefault(type, 0);
    place.add(in.holder == null ? "" : new FieldOf(in.holder));
    Object record = binding.construct(in);
    if (binding.carries()) {
      boolean isAncestor = withUnknown.getOrDefault(type, 0) > earlier;
      byType
          .computeIfAbsent(type, absent -> new ArrayList<>())
          .add(new Carrier(binding, record, in.lastUnknownFields, List.copyOf(place), isAncestor));
      withUnknown.merge(type, in.lastUnknownFields.isEmpty() ? 0 : 1, Integer::sum);
      for (Object step : place) {
        if (step instanceof FieldOf field && field.owner.equals(type)) {
          recursive.add(field);
        }
      }
    }
    place.removeLast();
    return record;
  }

  /** Reads what is under a map's key or a list's index, or given null, what has no place. */
  static @Nullable Object readUnder(@Nullable Object key, Binding binding, Decoding in) {
    List<Object> place = Objects.requireNonNull(in.carriers).place;
    int start = in.at;
    place.add(key == null ? new Unplaced() : key);
    Object value = Items.read(binding, in);
    if (place.removeLast() instanceof Unplaced element) {
      element.fingerprint = Gaps.originOf(Arrays.copyOfRange(in.bytes, start, in.at));
    }
    return value;
  }

  static Object readKey(Binding key, Decoding in) {
    return Objects.requireNonNull(readUnder(null, key, in));
  }

  /** The new records that stand for no old one. An ancestor stays itself when it loses a child. */
  private List<Carrier> appeared(
      List<Carrier> before, List<Carrier> after, Function<Carrier, Object> identity) {
    List<Carrier> ancestors = unmatched(before, after, identity);
    ancestors.removeIf(each -> !each.isAncestor);
    return unmatched(unmatched(after, before, identity), ancestors, this::ownContent);
  }

  /**
   * The old records with unknown fields that no new one stands for. A changed record may happen to
   * equal its old neighbour, and a moved one to take its neighbour's place, so both ways of pairing
   * are tried.
   */
  private List<Carrier> gone(List<Carrier> allBefore, List<Carrier> allAfter) {
    List<Carrier> before = withUnknownFields(allBefore);
    List<Carrier> after = withUnknownFields(allAfter);
    List<Carrier> ifStayed =
        unpaired(before, after, List.of(Carrier::unknownInPlace, this::ownContent));
    if (ifStayed.isEmpty()) {
      return ifStayed;
    }
    Function<Carrier, Object> contentInPlace = each -> List.of(each.place, ownContent(each));
    return unpaired(
        before, after, List.of(contentInPlace, this::ownContent, Carrier::unknownInPlace));
  }

  /** The old records that are left after pairing them off by each identity in turn. */
  private static List<Carrier> unpaired(
      List<Carrier> before, List<Carrier> after, List<Function<Carrier, Object>> identities) {
    for (Function<Carrier, Object> identity : identities) {
      List<Carrier> left = unmatched(before, after, identity);
      after = unmatched(after, before, identity);
      before = left;
    }
    return before;
  }

  /** Its content without the records of its type in it, which answer for themselves. */
  private Object ownContent(Carrier carrier) {
    return Content.ofFields(
        carrier.binding, carrier.record, field -> !recursive.contains(new FieldOf(field)));
  }

  private static List<Carrier> withUnknownFields(List<Carrier> records) {
    return records.stream().filter(each -> !each.unknown.isEmpty()).toList();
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
            ("a stored %s has the fields %.200s, which this value may omit. Pass on its"
                    + " UnknownFields. If you do, or if you remove it, add or change the records that"
                    + " lack them in a put of their own. To discard them, use forcePut")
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
