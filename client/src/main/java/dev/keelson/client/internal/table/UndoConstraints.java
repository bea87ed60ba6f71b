package dev.keelson.client.internal.table;

import dev.keelson.client.DanglingReferenceException;
import dev.keelson.client.DuplicateKeyException;
import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks an undo of several commits against the tables, one value at a time. It throws what the
 * {@link Upkeep} of the whole undo would, and tells which order keeps the constraints on the way.
 */
public final class UndoConstraints {
  private record UniqueKey(long index, TableKey values) {}

  private final View now;
  private final LongPredicate isPending;
  private final BiConsumer<Long, Long> needs;

  private final Map<Long, List<StoredIndex>> indexes = new HashMap<>();
  private final Map<UniqueKey, Long> holders = new HashMap<>();
  private final Set<Long> members = new HashSet<>();

  /** For each pending object that an earlier value refers to, one such user. */
  private final Map<Long, Long> users = new HashMap<>();

  /**
   * @param isPending tells the objects that the undo has still to put back
   * @param needs is told of an object, and of one that must not be put back later than it
   */
  public UndoConstraints(View now, LongPredicate isPending, BiConsumer<Long, Long> needs) {
    this.now = now;
    this.isPending = isPending;
    this.needs = needs;
  }

  /** Takes in an object's earlier value, and returns how many keys that has. */
  public int add(long id, long tableNow, byte @Nullable [] earlier) {
    long table = Membership.tableOf(earlier);
    if (earlier == null || table == 0) {
      if (tableNow != 0) {
        constraints().checkUnused(tableNow, id, user -> goesFirst(user, id));
      }
      return 0;
    }
    members.add(id);
    TableForms.Fields fields = TableForms.installed().fieldsOf(earlier);
    int keys = 0;
    for (StoredIndex index :
        indexes.computeIfAbsent(table, unused -> TableDefinition.read(now, table).maintained())) {
      for (TableKey key : index.spec().keysOf(id, fields)) {
        keys++;
        checkUnique(table, index, key, id);
        long target = index.spec().restricts() ? key.target() : 0;
        if (isPending.test(target)) {
          users.put(target, id);
          if (Membership.tableOf(now.get(target)) == 0) {
            needs.accept(id, target);
          }
        } else if (target != 0) {
          constraints().checkTarget(target, id);
        }
      }
    }
    return keys;
  }

  /** Is called once all have been added. */
  public void complete() {
    users.forEach(
        (target, user) -> {
          if (!members.contains(target)) {
            throw new DanglingReferenceException(
                "Object %d has a declared reference to object %d, which would be in no table"
                    .formatted(user, target),
                target,
                List.of(user));
          }
        });
  }

  private void checkUnique(long table, StoredIndex index, TableKey key, long id) {
    if (index.spec().kind() == IndexSpec.Kind.UNIQUE && !key.hasNull()) {
      constraints().checkUnique(table, index, key, id, holder -> goesFirst(holder, id));
      if (holders.put(new UniqueKey(index.id(), key.values()), id) instanceof Long other) {
        throw new DuplicateKeyException(
            "Objects %d and %d cannot both have the key \"%s\" in the %s"
                .formatted(other, id, key, index.spec()),
            List.of(other, id));
      }
    }
  }

  private boolean goesFirst(long inTheWay, long id) {
    if (isPending.test(inTheWay)) {
      needs.accept(id, inTheWay);
    }
    return isPending.test(inTheWay);
  }

  private Constraints constraints() {
    return new Constraints(TableReader.of(now));
  }
}
