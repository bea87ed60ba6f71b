package dev.keelson.objects;

import dev.keelson.client.DuplicateKeyException;
import dev.keelson.client.internal.draft.Draft;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.objects.internal.cbor.ForeignCbor;
import dev.keelson.objects.internal.cbor.Loss;
import dev.keelson.objects.internal.cbor.WrongType;
import dev.keelson.objects.internal.codec.Marks;
import dev.keelson.objects.internal.codec.ObjectCodec;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group of objects, such as the parts of one ship, whose indexes the database maintains.
 *
 * <p>A member is an ordinary object, and is read, changed and deleted like one. Each commit brings
 * the indexes into line with what it wrote, and is refused if that breaks a constraint. Queries see
 * their own transaction's or session's earlier writes. Their streams read only as far as they are
 * consumed, and must be consumed before the view ends. Later writes do not change them. Members
 * with equal keys come in no particular order.
 *
 * <p>This is a handle, like a {@link Ref}: it outlives transactions, and can be a field or a root.
 *
 * <p>Maintaining an index never makes a session clash or a {@code begin} fail: if it meets another
 * commit, it is repeated. A query in an {@code update}, {@code write} or {@code begin} conflicts by
 * leaf, as with an {@link Index}. An edit's query clashes only if its result has changed or its
 * index was dropped.
 *
 * <p>An edit's constraints are checked when it is made online, and again at the save. If a
 * colleague has taken a unique key by then, the save throws and the session keeps its edits. Change
 * the key in another edit, and save again.
 *
 * <p>A member names its table in the stored field {@code "@table"}, and each commit derives the
 * entries from the stored bytes. So every program maintains the indexes, even one whose record
 * lacks their fields. A write of bytes is refused if it drops that field or changes a table's own
 * objects, and so is a write to a member from a program without {@code keelson-objects}. The root
 * {@code keelson.tables} marks a database that has tables.
 *
 * @param <T> the type of its members
 */
public final class Table<T> implements Handle {
  private final ObjectCodec<T> members;
  private final long id;

  /**
   * Whether the table is known to take its members. That stays so, and a race only repeats work.
   */
  private boolean takesMembers;

  Table(ObjectCodec<T> members, long id) {
    this.members = members;
    this.id = id;
  }

  @Override
  public long id() {
    return id;
  }

  ObjectCodec<T> members() {
    return members;
  }

  /**
   * Stores a record as a new member.
   *
   * @throws WrongTypeException if the table is declared for none of the records of {@code T}. See
   *     {@link Keelson#addMemberTypes}
   */
  public Ref<T> create(ObjectTransaction tx, T value) {
    checkTakesMembers(tx);
    return tx.create(
        members,
        Marks.with(members.encode(value), id),
        bytes -> tx.creator().create(bytes, AreaChoice.anywhereBeside(id)));
  }

  /** The same, on the page of {@code near} if there is room. */
  public Ref<T> create(ObjectTransaction tx, T value, Handle near) {
    checkTakesMembers(tx);
    return tx.create(
        members,
        Marks.with(members.encode(value), id),
        bytes -> tx.creator().create(bytes, near.id()));
  }

  /**
   * Makes an existing object a member, unless it is one. If the record's constructor changes one of
   * its keys, the result is stored, as by a {@code put}.
   *
   * @throws IllegalArgumentException if it is in another table
   */
  public void add(ObjectTransaction tx, Ref<T> object) {
    checkTakesMembers(tx);
    try (var held = tx.guard.lock()) {
      List<IndexSpec> indexes = tx.definitionOf(id).ready();
      byte[] stored = Draft.readToReplace(tx.view(), object.id());
      move(tx, object, id, members::isTypeOf);
      if (Membership.tableOf(stored) == 0) {
        Ref<T> member = new Ref<>(members, object.id());
        Draft.runUnseen(tx.view(), () -> storeKeysAsRead(tx, member, indexes));
      }
    }
  }

  private void checkTakesMembers(ObjectTransaction tx) {
    if (!takesMembers) {
      checkTakes(tx.definitionOf(id), members.recordNames());
      takesMembers = true;
    }
  }

  /** One record in common is enough, since a later program may have more subtypes. */
  void checkTakes(TableDefinition definition, List<String> records) {
    if (!definition.records().isEmpty() && Collections.disjoint(definition.records(), records)) {
      throw new WrongTypeException(
          ("%s is for %.200s, and not for %.200s. Declare it with the right type, or if it is to"
                  + " hold both, call addMemberTypes once")
              .formatted(this, definition.records(), records));
    }
  }

  private void storeKeysAsRead(ObjectTransaction tx, Ref<T> member, List<IndexSpec> indexes) {
    byte[] stored = Objects.requireNonNull(tx.view().get(member.id()));
    byte[] read = members.asRead(stored);
    if (!indexes.stream().allMatch(index -> index.hasSameKeysIn(stored, read))) {
      try {
        T value = tx.getToReplace(member);
        byte[] next = members.encodeOver(members.write(value), stored); // Absent keys stay so.
        if (!indexes.stream().allMatch(index -> index.hasSameKeysIn(stored, next))) {
          tx.modify(member, unchanged -> unchanged);
        }
      } catch (WrongTypeException readInPart) {
        // The keys may differ just because this program lacks their fields.
      }
    }
  }

  /** Takes a member out, if it is one. The object itself stays. */
  public void remove(ObjectTransaction tx, Ref<T> member) {
    move(tx, member, 0, members::isTypeOf);
  }

  void move(ObjectTransaction tx, Ref<T> object, long to, Predicate<byte[]> canBeMember) {
    tx.derive(
        object,
        stored -> {
          long from = Membership.tableOf(stored);
          if (from != 0 && from != id) {
            throw new IllegalArgumentException(
                "%s is in Table#%d, and an object can be in only one".formatted(object, from));
          } else if (from == to) {
            return stored;
          } else if (!canBeMember.test(stored)) {
            throw new WrongTypeException(
                "Object %d is no %s".formatted(object.id(), members.type().getSimpleName()));
          } else if (ForeignCbor.firstLoss(stored) instanceof Loss loss) {
            throw new WrongTypeException("Cannot change " + object + ": " + loss.explain());
          }
          return Marks.with(stored, to);
        });
  }

  /** All members, in no particular order. */
  public Stream<Ref<T>> all(ObjectView view) {
    return stream(view, tables -> tables.startingWith(id, IndexSpec.MEMBERS, List.of()));
  }

  /**
   * The member with this key in a {@linkplain KeyIndex#unique unique} index, if any.
   *
   * @throws DuplicateKeyException if two have it, as they can until a commit or a save. {@link
   *     #where} gives both
   */
  public <K> Optional<Ref<T>> find(ObjectView view, KeyIndex<T, K> index, K key) {
    if (!index.identifies(key)) {
      throw new IllegalArgumentException(
          "Many members can have %s in the %s. Use where.".formatted(key, index));
    }
    return onlyOne(where(view, index, key), key);
  }

  Optional<Ref<T>> onlyOne(Stream<Ref<T>> withKey, Object key) {
    List<Ref<T>> found = withKey.limit(2).toList();
    if (found.size() > 1) {
      throw new DuplicateKeyException(
          "%s and %s both have the key \"%.200s\" in %s. Change one of them"
              .formatted(found.getFirst(), found.getLast(), key, this),
          found.stream().map(Ref::id).toList());
    }
    return found.stream().findFirst();
  }

  /** The members with this key. */
  public <K> Stream<Ref<T>> where(ObjectView view, KeyIndex<T, K> index, K key) {
    view.checkQueryable(id, index.spec);
    return stream(view, tables -> tables.startingWith(id, index.spec, index.encode(key)));
  }

  /**
   * The members from one key up to, but not including, another, in the order of the keys. Null
   * leaves an end open. A member comes once for each of its keys. Enums and UUIDs sort as text.
   *
   * <p>An index is spread over 131 trees by its first value, so that rising keys have no hot leaf.
   * {@link #find} and {@link #where} read one tree, but this reads them all. A short range is
   * therefore much slower than a look-up.
   *
   * <p>On a cold cache, a query fetches only the nodes that it reads. If its stream runs to the
   * end, it waits one round trip for each level of the index, and for each further 4,096 leaves. An
   * iterator, or a stream that may end early, fetches four times more in each round.
   */
  public <K> Stream<Ref<T>> range(
      ObjectView view, KeyIndex<T, K> index, @Nullable K from, @Nullable K to) {
    return scan(view, index, from, to, true);
  }

  /** The same members as {@link #range}, last first. */
  public <K> Stream<Ref<T>> descendingRange(
      ObjectView view, KeyIndex<T, K> index, @Nullable K from, @Nullable K to) {
    return scan(view, index, from, to, false);
  }

  /** The members whose boxes overlap or touch this one, in no particular order. */
  public <B extends Record> Stream<Ref<T>> intersecting(
      ObjectView view, BoxIndex<T, B> index, B box) {
    view.checkQueryable(id, index.spec);
    return stream(view, tables -> tables.meeting(id, index.spec, index.encode(box)));
  }

  /** Whether the table has this index, and it is complete. */
  public boolean has(ObjectView view, TableIndex<T> index) {
    try (var held = view.guard.lock()) {
      return TableDefinition.read(view.view(), id).has(index.spec);
    }
  }

  private <K> Stream<Ref<T>> scan(
      ObjectView view, KeyIndex<T, K> index, @Nullable K from, @Nullable K to, boolean ascending) {
    view.checkQueryable(id, index.spec);
    List<Object> low = from == null ? null : index.encode(from);
    List<Object> high = to == null ? null : index.encode(to);
    return stream(view, tables -> tables.range(id, index.spec, low, high, ascending));
  }

  Stream<Ref<T>> stream(ObjectView view, Function<TableReader, Entries.Scan> query) {
    try (var held = view.guard.lock()) {
      view.beforeQuery();
      view.forgetDefinition();
      return EntryStream.of(
          view,
          this,
          query.apply(TableReader.of(view.view())),
          entry -> new Ref<>(members, entry.id()));
    } catch (WrongTypeException e) {
      throw WrongType.at(e, "Cannot read " + this);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Table<?> table && id == table.id;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public String toString() {
    return "Table#" + id;
  }
}
