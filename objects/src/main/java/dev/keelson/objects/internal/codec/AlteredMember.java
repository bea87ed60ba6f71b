package dev.keelson.objects.internal.codec;

import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.Membership;
import dev.keelson.client.internal.table.TableDefinition;
import java.lang.reflect.Array;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cache keeps for a table's member whose constructors change what they are given. Keys
 * come only from stored bytes, so a program must not see one that a query would miss. Which fields
 * are keys depends on the table's indexes at the time of each read.
 */
public final class AlteredMember {
  /** What the cache would keep otherwise. */
  final Object entry;

  private final long table;

  /** The value before and after its constructors. Both lack what the program does not declare. */
  private final byte[] given;

  private final byte[] constructed;

  /** The last definition in which it kept its keys. A race only repeats work. */
  private @Nullable TableDefinition accepted;

  AlteredMember(Object entry, byte[] stored, byte[] given, byte[] constructed) {
    this.entry = entry;
    this.table = Membership.tableOf(stored);
    this.given = given;
    this.constructed = constructed;
  }

  /** A constructor's arguments, safe from what it does to an array or an {@code EnumSet}. */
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

  public long table() {
    return table;
  }

  long extraBytes() {
    return (long) given.length + constructed.length;
  }

  /** The indexes in which its constructors change a key. */
  @SuppressWarnings("ReferenceEquality") // The cache decodes each version of a definition once.
  public List<IndexSpec> missedBy(TableDefinition definition) {
    if (definition == accepted) {
      return List.of();
    }
    List<IndexSpec> missing =
        definition.ready().stream().filter(it -> !it.hasSameKeysIn(given, constructed)).toList();
    if (missing.isEmpty()) {
      accepted = definition;
    }
    return missing;
  }
}
