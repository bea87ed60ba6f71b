package dev.keelson.objects.internal.codec;

import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.objects.internal.cbor.CborInput;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  private final int fieldsAt;

  /** The last definition in which it kept its keys. A race only repeats work. */
  private @Nullable TableDefinition accepted;

  AlteredMember(
      Object entry, RecordBinding record, byte[] stored, byte[] given, byte[] constructed) {
    this.entry = entry;
    this.table = Membership.tableOf(stored);
    this.fieldsAt = record.documentHead().length();
    this.given = given;
    this.constructed = constructed;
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
    Set<String> changed = changedFields();
    List<IndexSpec> missing =
        definition.ready().stream()
            .filter(index -> usesAny(index, changed) && !index.hasSameKeysIn(given, constructed))
            .toList();
    if (missing.isEmpty()) {
      accepted = definition;
    }
    return missing;
  }

  private static boolean usesAny(IndexSpec index, Set<String> outermost) {
    return index.fields().stream()
        .anyMatch(key -> outermost.contains(key.path().split("\\.", 2)[0]));
  }

  /** The object's own fields whose bytes differ. Both forms have the same ones, in one order. */
  private Set<String> changedFields() {
    CborInput before = new CborInput(given, fieldsAt);
    CborInput after = new CborInput(constructed, fieldsAt);
    Set<String> changed = new HashSet<>();
    after.length();
    for (int left = before.length(); left > 0; left--) {
      int from = before.at;
      int afterFrom = after.at;
      String name = before.text();
      before.skip();
      after.skip();
      after.skip();
      if (!Arrays.equals(given, from, before.at, constructed, afterFrom, after.at)) {
        changed.add(name);
      }
    }
    return changed;
  }
}
