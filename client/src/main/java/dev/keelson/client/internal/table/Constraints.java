package dev.keelson.client.internal.table;

import dev.keelson.client.DanglingReferenceException;
import dev.keelson.client.DuplicateKeyException;
import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks unique keys and declared references.
 *
 * <p>A commit that adds a reference reads its target, and one that deletes the target reads the
 * place of that reference's entry. So the usual validation lets only one of the two through.
 */
final class Constraints {
  private static final int MOST_USERS = 100;
  private static final int MOST_NAMED = 10;

  private final TableReader reader;
  private final View view;

  /** The reader must show the tables as the changes leave them. */
  Constraints(TableReader reader) {
    this.reader = reader;
    view = reader.internals();
  }

  void checkUnique(long table, StoredIndex index, TableKey key, long member) {
    checkUnique(table, index, key, member, holder -> false);
  }

  /** The same, but for holders that will have given the key up. */
  void checkUnique(
      long table, StoredIndex index, TableKey key, long member, LongPredicate givesUp) {
    if (index.spec().kind() != IndexSpec.Kind.UNIQUE || key.hasNull()) {
      return;
    }
    refuseOthers(reader.startingWith(table, index, key.values()), index, key, member, givesUp);
  }

  /** For a member whose writer reads times to the microsecond, and so must not see two as equal. */
  void checkUniqueInMicroseconds(long table, StoredIndex index, TableKey key, long member) {
    IndexSpec stored = index.spec();
    if (stored.kind() != IndexSpec.Kind.UNIQUE || key.hasNull()) {
      return;
    }
    List<TableKey> values = key.split();
    List<KeyField> fields = new ArrayList<>(stored.fields());
    TableKey seen = TableKey.EMPTY;
    TableKey exact = TableKey.EMPTY;
    boolean mayHavePeers = false;
    for (int i = 0; i < fields.size(); i++) {
      if (hasTimes(member, fields.get(i)) && values.get(i).decimal() instanceof BigDecimal time) {
        fields.set(i, fields.get(i).inMicroseconds());
        seen = seen.and(KeyField.toMicroseconds(time));
        mayHavePeers = mayHavePeers || hasOtherTimeInMicrosecond(table, index, exact, time);
      } else {
        seen = seen.followedBy(values.get(i));
      }
      exact = exact.followedBy(values.get(i));
    }
    if (mayHavePeers) {
      var spec = new IndexSpec(stored.kind(), List.copyOf(fields), stored.restricts());
      refuseOthers(
          KeyQuery.startingWith(reader, table, index, spec, seen),
          index,
          key,
          member,
          holder -> false);
    }
  }

  /** Among the keys that begin alike. It passes over those with this very time, however many. */
  private boolean hasOtherTimeInMicrosecond(
      long table, StoredIndex index, TableKey prefix, BigDecimal time) {
    BigDecimal start = KeyField.toMicroseconds(time);
    KeyRange all =
        KeyRange.halfOpen(prefix.and(start), prefix.and(start.add(KeyField.MICROSECOND)));
    KeyRange same = prefix.and(time).extensions();
    return Stream.of(new KeyRange(all.from(), same.from()), new KeyRange(same.to(), all.to()))
        .filter(range -> !range.isEmpty())
        .map(
            range ->
                prefix.equals(TableKey.EMPTY)
                    ? reader.range(table, index, range, true)
                    : reader.inOneStripe(table, index, range))
        .anyMatch(entries -> entries.next() != null);
  }

  /** Dates are ordered as times are, but have no fractions. */
  private boolean hasTimes(long member, KeyField field) {
    return field.order() == KeyField.Order.TIME
        && !reader.fieldsOf(member).at(field).stream().allMatch(KeyField::isDate);
  }

  private void refuseOthers(
      Entries.Scan holders, StoredIndex index, TableKey key, long member, LongPredicate givesUp) {
    for (Entry holder = holders.next(); holder != null; holder = holders.next()) {
      if (holder.id() != member && !givesUp.test(holder.id())) {
        throw new DuplicateKeyException(
            "%s and %s cannot both have the key \"%s\" in the %s"
                .formatted(name(holder.id()), name(member), key, index.spec()),
            List.of(holder.id(), member));
      }
    }
  }

  /** Returns the table that the target of a declared reference is in. */
  long checkTarget(long target, long user) {
    byte[] value = view.get(target);
    long table = Membership.tableOf(value);
    if (table == 0) {
      String fault = value == null ? "does not exist" : "is in no table. Add it to one first";
      throw new DanglingReferenceException(
          "%s has a declared reference to %s, which %s".formatted(name(user), name(target), fault),
          target,
          List.of(user));
    }
    return table;
  }

  /** For an object that is no longer in this table. */
  void checkUnused(long table, long target) {
    checkUnused(table, target, user -> false);
  }

  /** The same, but for users that will have given their references up. */
  void checkUnused(long table, long target, LongPredicate givesUp) {
    Set<Long> tables = new TreeSet<>(tablesUsing(table));
    reader.writes().forEach(written -> tables.addAll(written.tables()));
    TableKey key = TableKey.EMPTY.and(new TableKey.Reference(target));
    Set<Long> users = new LinkedHashSet<>();
    for (long using : tables) {
      TableDefinition definition = TableDefinition.find(view, using);
      for (StoredIndex index :
          definition == null ? List.<StoredIndex>of() : definition.maintained()) {
        if (index.spec().restricts()) {
          Entries.Scan scan = reader.startingWith(using, index, key);
          while (users.size() < MOST_USERS && scan.next() instanceof Entry user) {
            if (!givesUp.test(user.id())) {
              users.add(user.id());
            }
          }
        }
      }
    }
    if (!users.isEmpty()) {
      throw new DanglingReferenceException(
          "Object %d is still used by %s%s"
              .formatted(
                  target,
                  users.stream()
                      .limit(MOST_NAMED)
                      .map(this::name)
                      .collect(Collectors.joining(", ")),
                  users.size() > MOST_NAMED ? " and more" : ""),
          target,
          List.copyOf(users));
    }
  }

  /** The tables that have ever had a declared reference to a member of this one. */
  List<Long> tablesUsing(long table) {
    return Objects.requireNonNull(
        view.get(TableDefinition.read(view, table).users(), TableForms.installed().users()));
  }

  private String name(long id) {
    String type = view.get(id) instanceof byte[] value ? TableForms.installed().typeOf(value) : "";
    return type.isEmpty() ? "object " + id : type + "#" + id;
  }
}
