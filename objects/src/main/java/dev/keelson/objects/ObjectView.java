package dev.keelson.objects;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Structures;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.objects.internal.cbor.Links;
import dev.keelson.objects.internal.cbor.WrongType;
import dev.keelson.objects.internal.codec.AlteredMember;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads typed objects from one consistent snapshot of the database. Threads may share it. The
 * values are immutable, and may be kept and shared after the view has ended.
 *
 * <p>Calls from several threads run one at a time, so to read faster use {@link #getAll}, or a
 * transaction for each thread. A call after the view has ended throws {@link
 * IllegalStateException}.
 */
public sealed class ObjectView permits ObjectTransaction, ObjectSnapshot {
  final ViewGuard guard;

  private final View view;
  private @Nullable Structures structures;

  private record Defined(long table, TableDefinition definition) {}

  /** The last one that a read needed. A race only repeats work. */
  private @Nullable Defined lastDefined;

  ObjectView(View view) {
    this(view, new ViewGuard());
  }

  ObjectView(View view, ViewGuard guard) {
    this.view = view;
    this.guard = guard;
  }

  /**
   * The object's value.
   *
   * <p>An immutable value is decoded once per version. A mutable one is decoded by each call, so a
   * change to it is stored only by {@code put}. A value is mutable if it has an array or an {@code
   * EnumSet}, or if its constructor keeps a mutable copy, such as {@code new TreeMap<>(map)} rather
   * than {@code Map.copyOf(map)}.
   *
   * @throws NoSuchObjectException if it was deleted; {@link #find} allows for that
   * @throws WrongTypeException if it is not a {@code T}, or is a table's member whose constructor
   *     changes an indexed field. {@link ObjectTransaction#modify} mends that
   */
  public final <T> T get(Ref<T> ref) {
    return existing(ref, decoded(ref, true));
  }

  /** Like {@link #get}, for a write that will store any key that the constructor changes. */
  final <T> T getToReplace(Ref<T> ref) {
    return existing(ref, decoded(ref, false));
  }

  private <T> T existing(Ref<T> ref, @Nullable T value) {
    if (value == null) {
      throw missing(ref);
    }
    return value;
  }

  /** The object's value, or empty if it was deleted. */
  public final <T> Optional<T> find(Ref<T> ref) {
    return Optional.ofNullable(decoded(ref, true));
  }

  /** Like {@link #get} for each, in order, with what is not cached fetched in batches. */
  public final <T> List<T> getAll(Collection<Ref<T>> refs) {
    prefetch(refs);
    List<T> values = new ArrayList<>(refs.size());
    for (Ref<T> ref : refs) {
      values.add(get(ref));
    }
    return Collections.unmodifiableList(values);
  }

  /**
   * Brings these objects into the cache in batches. They do not count as read.
   *
   * <p>What would not stay cached is fetched as the reads reach it.
   *
   * <p>Even without this call, the client reads ahead along references, along neighbouring pages
   * and where other clients miss, for as long as enough of that gets read. It also follows ids in
   * plain bytes, if they are written as eight bytes in either order. But where the rest of a page
   * goes unread, it learns to fetch only the objects that are read. To be sure that an object is
   * cached, read or prefetch it.
   */
  public final void prefetch(Collection<? extends Handle> objects) {
    view.prefetch(ids(objects));
  }

  /**
   * Brings into the cache an object and all that its references lead to, in a round trip or so for
   * each level. They do not count as read. It stops once they would fill half of the cache.
   *
   * @param depth how many references away to go
   * @param fields the stored names of the fields to follow, at any nesting; none for all fields. A
   *     table and the nodes of an index lead on through {@code "refs"}
   * @throws IllegalArgumentException if no record that the root's type leads to has such a field
   */
  public final void prefetchReachable(Ref<?> root, int depth, String... fields) {
    Set<String> followed = Set.copyOf(List.of(fields));
    root.codec().checkFieldsExist(followed);
    Set<Long> tables = ConcurrentHashMap.newKeySet();
    view.prefetchReachable(
        root.id(),
        depth,
        bytes -> {
          tables.add(Membership.tableOf(bytes));
          return Links.toPrefetch(bytes, followed);
        });
    // Whoever changes a member needs its table's definition.
    long[] definitions = tables.stream().mapToLong(id -> id).filter(id -> id != 0).toArray();
    if (definitions.length > 0) {
      view.prefetch(definitions);
    }
  }

  /**
   * What has this name.
   *
   * @throws NoSuchObjectException if nothing has; {@link #findRoot} allows for that
   */
  public final <H extends Handle> H root(Root<H> root) {
    return findRoot(root)
        .orElseThrow(
            () ->
                new NoSuchObjectException(
                    "There is no root named \"%s\". Set it with setRoot, or list the roots with `keelson roots`."
                        .formatted(root)));
  }

  /** What has this name, if anything. */
  public final <H extends Handle> Optional<H> findRoot(Root<H> root) {
    OptionalLong id = view().root(root.name());
    return id.isPresent() ? Optional.of(root.handle(id.getAsLong())) : Optional.empty();
  }

  /** The commit number of the object's last change, its deletion included. */
  public final long version(Ref<?> ref) {
    return view().version(ref.id());
  }

  /** The same snapshot, as ids and bytes. */
  public View raw() {
    return view;
  }

  View view() {
    return view;
  }

  void beforeReading(Ref<?> ref) {}

  /** The caller holds the guard's lock. */
  void beforeQuery() {}

  private <T> @Nullable T decoded(Ref<T> ref, boolean checksKeys) {
    beforeReading(ref);
    try {
      Object entry = ref.codec().entry(view(), ref.id());
      if (entry instanceof AlteredMember member && checksKeys) {
        checkKeys(member);
      }
      return entry == null ? null : ref.codec().valueIn(entry);
    } catch (WrongTypeException e) {
      throw WrongType.at(e, "Cannot read " + ref);
    }
  }

  private void checkKeys(AlteredMember member) {
    if (lastDefined instanceof Defined known && known.table == member.table()) {
      checkKeys(member, known.definition);
    } else if (definitionIfCached(member.table()).orElse(null)
        instanceof TableDefinition definition) {
      lastDefined = new Defined(member.table(), definition);
      checkKeys(member, definition);
    }
  }

  private void checkKeys(AlteredMember member, TableDefinition definition) {
    List<IndexSpec> missing = member.missedBy(definition);
    if (!missing.isEmpty()) {
      onChangedKeys(member.table(), missing);
    }
  }

  /** Is told that a member which is being read shows other keys than it has in these indexes. */
  void onChangedKeys(long table, List<IndexSpec> indexes) {
    refuseChangedKeys(indexes);
  }

  static void refuseChangedKeys(List<IndexSpec> indexes) {
    if (!indexes.isEmpty()) {
      throw new WrongTypeException(
          ("its record's constructor changes its key in the %s, so a query by the key that you would"
                  + " see misses it. Store that key with tx.modify(member, same -> same)")
              .formatted(indexes.getFirst()));
    }
  }

  /** Refuses a query that would miss a member by the key that this view has shown. */
  void checkQueryable(long table, IndexSpec index) {}

  /** An open transaction can outlast a change of indexes, and a query may then use a new one. */
  final void forgetDefinition() {
    lastDefined = null;
  }

  final TableDefinition definitionOf(long table) {
    try (var held = guard.lock()) {
      return TableReader.of(view()).definitionFor(table, IndexSpec.MEMBERS);
    }
  }

  /** Empty offline, if it is not cached. No query of that table is answered then. */
  private Optional<TableDefinition> definitionIfCached(long table) {
    try {
      return Optional.of(definitionOf(table));
    } catch (UnavailableException notCached) {
      if (view() instanceof BaseView own && own.isOffline()) {
        return Optional.empty();
      }
      throw notCached;
    }
  }

  /** The caller holds the guard's lock. */
  final Structures structures() {
    structures = structures == null ? Structures.of(view()) : structures;
    return structures;
  }

  /** Works on an index, a set or a sum, under the guard's lock. */
  final <T> T withStructures(Handle target, Function<Structures, T> work) {
    try (var held = guard.lock()) {
      return work.apply(structures());
    } catch (WrongTypeException e) {
      throw WrongType.at(e, "Cannot read " + target);
    }
  }

  final NoSuchObjectException missing(Ref<?> ref) {
    long version = view().version(ref.id());
    String fate = version > 0 ? " was deleted by commit " + version : " does not exist";
    String advice = ". Use find where a reference may outlive its object.";
    if (Tx.hasUncommittedDeletion(view(), ref.id())) {
      fate = " was deleted by this transaction, or by an earlier write that is not committed yet";
    } else if (version == 0) {
      advice += " An object of an edit keeps its id in a redo only with tx.keyed(key).create.";
    }
    return new NoSuchObjectException(ref + fate + advice);
  }

  static long[] ids(Collection<? extends Handle> objects) {
    long[] ids = new long[objects.size()];
    int count = 0;
    for (Handle object : objects) {
      ids[count++] = object.id();
    }
    return ids;
  }
}
