package dev.keelson.objects.internal.codec;

import dev.keelson.objects.internal.cbor.Cbor;
import java.util.HashMap;
import java.util.Map;

/**
 * Numbers the places in the versions of an object. A place is the fields, map keys and list indexes
 * that lead to a record. What is in a set has none.
 */
final class Places {
  /** Two numbers that no place has. */
  static final int NONE = -1;

  static final int OTHER = -2;

  private record Step(int from, Object key) {}

  private final Map<Step, Integer> numbers = new HashMap<>();

  /** The place of each record, by its offset. The object's own fields start at this one. */
  Map<Integer, Integer> ofRecords(RecordBinding object, byte[] bytes, int start) {
    Map<Integer, Integer> found = new HashMap<>();
    walk(object, Decoding.from(bytes, start), 0, found);
    return found;
  }

  private int step(int from, Object key) {
    return numbers.computeIfAbsent(new Step(from, key), absent -> numbers.size() + 1);
  }

  /** Steps over an item that has been read or written as this type before. */
  private void walk(Binding binding, Decoding in, int place, Map<Integer, Integer> found) {
    if (in.take(Cbor.NULL) || in.take(Cbor.UNDEFINED)) {
      return;
    }
    switch (binding) {
      case OptionalBinding optional -> walk(optional.content(), in, place, found);
      case SealedBinding family -> walk(family.namedIn(in), in, place, found);
      case RecordBinding record -> {
        found.put(in.at, place);
        in.descend();
        for (int left = in.length(); left > 0; left--) {
          if (record.stored().readKey(in) instanceof RecordField field) {
            walk(field.binding(), in, step(place, field.place()), found);
          } else {
            in.skip();
          }
        }
        in.ascend();
      }
      case CollectionBinding list when !list.isSet() -> {
        in.takeArrayKind();
        in.descend();
        for (int i = 0, size = in.length(); i < size; i++) {
          walk(list.element(), in, step(place, i), found);
        }
        in.ascend();
      }
      case MapBinding map -> {
        in.takeArrayKind();
        boolean hasPairs = in.is(Cbor.ARRAY);
        in.descend();
        for (int left = in.length(); left > 0; left--) {
          if (hasPairs) {
            in.takeArrayKind();
            in.length();
          }
          walk(map.value(), in, step(place, map.key().read(in)), found);
        }
        in.ascend();
      }
      default -> in.skip();
    }
  }
}
