package dev.keelson.objects.internal.codec;

import java.lang.reflect.Array;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the constructors were given in one reading. It leaves out the records whose accessors give
 * back those very arguments, and so is mostly empty.
 */
final class Arguments {
  private record Given(List<RecordField> fields, @Nullable Object[] values) {}

  private final IdentityHashMap<Object, Given> byRecord = new IdentityHashMap<>(1);

  /** Whether a constructor can change such an argument in place. */
  static boolean isMutable(Binding binding) {
    return binding instanceof CollectionBinding collection
        ? collection.kind() == CollectionBinding.Kind.ARRAY
            || collection.kind() == CollectionBinding.Kind.ENUM_SET
        : binding instanceof Scalar scalar && scalar.type().isArray();
  }

  /** The arguments, with copies of those that are {@linkplain #isMutable mutable}. */
  static @Nullable Object[] snapshot(@Nullable Object[] arguments) {
    @Nullable Object[] copies = arguments.clone();
    for (int i = 0; i < copies.length; i++) {
      if (arguments[i] instanceof EnumSet<?> set) {
        copies[i] = set.clone();
      } else if (arguments[i] instanceof Object array && array.getClass().isArray()) {
        int length = Array.getLength(array);
        Object copy = Array.newInstance(array.getClass().getComponentType(), length);
        System.arraycopy(array, 0, copy, 0, length);
        copies[i] = copy;
      }
    }
    return copies;
  }

  void add(Object record, List<RecordField> fields, @Nullable Object[] values) {
    byRecord.put(record, new Given(fields, values));
  }

  /** Null if its accessors give them. */
  @Nullable Object @Nullable [] of(Object record) {
    return byRecord.get(record) instanceof Given given ? given.values : null;
  }

  /** Whether any record shows other content than it was given. It throws if an accessor does. */
  boolean areChanged() {
    for (Map.Entry<Object, Given> record : byRecord.entrySet()) {
      Given given = record.getValue();
      for (RecordField field : given.fields) {
        Object shown = field.shownBy(record.getKey());
        Object argument = given.values[field.index()];
        if (!field.isSame(shown, argument) && !Content.areEqual(field.binding(), shown, argument)) {
          return true;
        }
      }
    }
    return false;
  }
}
