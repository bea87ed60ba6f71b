package dev.keelson.client.internal.undo;

import dev.keelson.client.ConstraintException;
import dev.keelson.client.History;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.EntryDifference;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.table.TableChanges;
import dev.keelson.client.internal.table.TableHook;
import dev.keelson.client.internal.table.UndoCommits;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of a transaction that reverses a commit.
 *
 * <p>It compares values, not version numbers. So once the later commits have been undone, an
 * earlier one can be too. Indexes and sets are compared and reversed by entry, and roots by name.
 */
public final class Undo implements Function<Tx, Boolean> {
  private record RootChange(String name, @Nullable Long before, @Nullable Long after) {}

  private final long commit;
  private final BooleanSupplier wasEverUndone;
  private final long[] ids;
  private final List<RootChange> roots = new ArrayList<>();
  private final TableChanges tables;
  private final List<History.Change> objects = new ArrayList<>();
  private final List<SumChange> createdSums = new ArrayList<>();
  private final List<SumChange> additions = new ArrayList<>();
  private final Collection<EntryDifference> indexes;

  /**
   * Nodes that cannot be reversed by entry. Their bytes do not show their range of keys, so they
   * are put back only if no commit has written them since.
   */
  private final List<History.Change> wholeNodes = new ArrayList<>();

  /** An undo by release 0.3.0 may have changed the range of a node that it did not write. */
  private final boolean wasUndo;

  private LongPredicate linksLeft = target -> true;

  private final List<Long> changedObjects = new ArrayList<>();
  private final List<String> changedRoots = new ArrayList<>();
  private final List<UndoRefusedException.Entry> changedEntries = new ArrayList<>();

  /**
   * @param changes also those to the objects that hold the roots. Each has a {@link #fingerprint}
   *     in place of its later value.
   * @param wasEverUndone searches the history, up to the present, for an undo of the commit
   */
  public Undo(
      long commit, String message, List<History.Change> changes, BooleanSupplier wasEverUndone) {
    this.wasEverUndone = wasEverUndone;
    this.commit = commit;
    wasUndo = message.startsWith(UndoCommits.MESSAGE);
    List<History.Change> nodes = new ArrayList<>();
    List<History.Change> sums = new ArrayList<>();
    List<History.Change> ofTables = new ArrayList<>();
    for (History.Change change : changes) {
      if (!BaseView.isObject(change.id())) {
        addRoots(rootsIn(change.before()), rootsIn(change.after()));
      } else if (Membership.isInternal(change.before()) || Membership.isInternal(change.after())) {
        ofTables.add(change);
      } else if (IndexNodes.isNode(change.before()) || IndexNodes.isNode(change.after())) {
        nodes.add(change);
      } else {
        (isOfSum(change) ? sums : objects).add(change);
      }
    }
    ids = changes.stream().mapToLong(History.Change::id).toArray();
    tables = new TableChanges(commit, ofTables);
    objects.addAll(tables.ofDropped());
    addSums(sums);
    Optional<IndexChanges> byEntry =
        StoredForms.ifInstalled().flatMap(forms -> IndexChanges.of(nodes, forms));
    indexes = byEntry.map(IndexChanges::differences).orElse(List.of());
    byEntry.ifPresentOrElse(
        sorted ->
            nodes.stream()
                .filter(node -> !sorted.covered().contains(node.id()))
                .forEach(objects::add),
        () -> wholeNodes.addAll(nodes));
  }

  /** Name by name, since unrelated names share an object. The library's own roots stay. */
  private void addRoots(Map<String, Long> before, Map<String, Long> after) {
    Set<String> names = new TreeSet<>(before.keySet());
    names.addAll(after.keySet());
    names.removeIf(name -> Objects.equals(before.get(name), after.get(name)));
    for (String name : names) {
      if (ReservedRoots.isOfJournal(name)) {
        throw new UndoRefusedException(
            commit,
            "It begins or ends the journal %s. Of an import or a copy, only the commit that sets its roots can be undone"
                .formatted(name),
            List.of());
      } else if (!ReservedRoots.contains(name)) {
        roots.add(new RootChange(name, before.get(name), after.get(name)));
      }
    }
  }

  private void addSums(List<History.Change> sums) {
    if (StoredForms.ifInstalled().isEmpty()) {
      // Bytes will do for a sum's creation or deletion. An addition needs a note in the sum.
      List<Long> added =
          sums.stream()
              .filter(sum -> sum.before() != null && sum.after() != null)
              .map(History.Change::id)
              .toList();
      if (!added.isEmpty()) {
        throw new UndoRefusedException(
            commit,
            "An addition to a sum cannot be reversed without the library keelson-objects. Use `keelson undo`",
            added);
      }
      objects.addAll(sums);
      return;
    }
    for (SumChange sum : SumChange.of(sums)) {
      if (sum.isDeletion()) {
        objects.addAll(sum.objects);
      } else {
        (sum.isCreation() ? createdSums : additions).add(sum);
      }
    }
  }

  /** Whether the commit says that it is an undo itself. */
  public boolean wasUndo() {
    return wasUndo;
  }

  /** Names what it changes besides ordinary objects: roots, sums, indexes and sets. */
  public Stream<String> structures() {
    return Stream.of(
            roots.stream().map(root -> "Root \"" + root.name + '"'),
            Stream.concat(createdSums.stream(), additions.stream()).map(sum -> "Sum " + sum.id),
            indexes.stream().map(each -> each.index.type() + " " + each.index.root()))
        .flatMap(names -> names);
  }

  /** Whether the commit changed any of the application's roots. */
  public boolean changesRoots() {
    return !roots.isEmpty();
  }

  /** The objects that the commit wrote, and the indexes whose entries it changed. */
  public LongStream written() {
    return LongStream.concat(
        Arrays.stream(ids), indexes.stream().mapToLong(difference -> difference.index.root()));
  }

  /** Tells of each root and entry that the commit changed what it led to before and after, or 0. */
  public void forEachLink(BiConsumer<Long, Long> each) {
    roots.forEach(root -> each.accept(orZero(root.before), orZero(root.after)));
    for (EntryDifference index : indexes) {
      index.after().forEach((key, id) -> each.accept(orZero(index.before().get(key)), id));
    }
  }

  private static long orZero(@Nullable Long id) {
    return id == null ? 0 : id;
  }

  /** Whether it changed entries that {@link #forEachLink} cannot tell of. */
  public boolean hasUnknownLinks() {
    return !wholeNodes.isEmpty();
  }

  /** Puts back only the roots and entries that the commit made lead to these objects. */
  public void revertLinksTo(Tx tx, LongPredicate targets) {
    forgetChanged();
    revertRoots(tx, targets);
    indexes.forEach(difference -> revertEntries(tx, difference, targets));
    checkNoneChanged();
  }

  /** Leaves out what {@link #revertLinksTo} puts back in another transaction. */
  public void skipLinksTo(LongPredicate targets) {
    linksLeft = targets.negate();
  }

  /**
   * All that an undo needs of a value that the commit left. An ordinary object's is only compared,
   * so a digest will do, and an undo then takes no more memory than a commit of the earlier values.
   */
  public static byte @Nullable [] fingerprint(long id, byte @Nullable [] value) {
    try {
      return value == null
              || !BaseView.isObject(id)
              || IndexNodes.isNode(value)
              || IndexNodes.isOfSum(value)
              || Membership.isInternal(value)
              || SealFormat.isOne(id, value)
          ? value
          : MessageDigest.getInstance("SHA-256").digest(value);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  @Override
  public Boolean apply(Tx tx) {
    putBack(tx, id -> false);
    keepTables(tx);
    tx.setMessage(UndoCommits.MESSAGE + commit);
    return true;
  }

  /**
   * Writes all but the entries of tables.
   *
   * @param merges may take back the change of an ordinary object in its own way, and says if it has
   */
  public void putBack(Tx tx, LongPredicate merges) {
    forgetChanged();
    tx.prefetch(
        LongStream.concat(
                Stream.concat(
                        Stream.of(objects, wholeNodes),
                        Stream.concat(createdSums.stream(), additions.stream())
                            .map(sum -> sum.objects))
                    .flatMap(List::stream)
                    .mapToLong(History.Change::id),
                indexes.stream().mapToLong(difference -> difference.index.root()))
            .toArray());
    for (History.Change change : objects) {
      if (!merges.test(change.id())) {
        revert(
            tx,
            change,
            Arrays.equals(fingerprint(change.id(), tx.get(change.id())), change.after()));
      }
    }
    revertRoots(tx, linksLeft);
    changedObjects.addAll(tables.changedSince(tx));
    revertWholeNodes(tx);
    for (EntryDifference difference : indexes) {
      if (revertEntries(tx, difference, linksLeft) && difference.isCreation()) {
        deleteIndex(tx, difference.index);
      }
    }
    revertSums(tx);
    checkNoneChanged();
    additions.forEach(sum -> sum.revertAddition(tx, commit, wasEverUndone));
  }

  /** Follows {@link #putBack}. No member of a table may be written afterwards. */
  public void keepTables(Tx tx) {
    try {
      TableHook.of(tx).finish(true);
    } catch (ConstraintException e) {
      throw refusal(commit, e, e.members());
    } catch (NoSuchObjectException | IllegalArgumentException e) {
      // A member's table has been dropped, or its earlier value does not fit a later index.
      throw refusal(commit, e, List.of());
    }
    List<Long> laterMembers = tables.dropCreated(tx);
    if (!laterMembers.isEmpty()) {
      throw new UndoRefusedException(commit, laterMembers, List.of());
    }
  }

  /** A refusal for what the tables have thrown. */
  public static UndoRefusedException refusal(
      long commit, RuntimeException cause, List<Long> inTheWay) {
    var refusal = new UndoRefusedException(commit, String.valueOf(cause.getMessage()), inTheWay);
    refusal.initCause(cause);
    return refusal;
  }

  private void revert(Tx tx, History.Change change, boolean stands) {
    if (stands) {
      tx.system().restore(change.id(), change.before());
    } else {
      changedObjects.add(change.id());
    }
  }

  /** This refusal is final: undoing later commits would only write the nodes again. */
  private void revertWholeNodes(Tx tx) {
    List<Long> inTheWay =
        wholeNodes.stream()
            .map(History.Change::id)
            .filter(id -> wasUndo || tx.storedVersion(id) != commit)
            .toList();
    if (!inTheWay.isEmpty()) {
      throw new UndoRefusedException(
          commit,
          "Its index changes cannot be reversed by key %s, and %s. Undoing later commits will not help"
              .formatted(
                  StoredForms.ifInstalled().isPresent()
                      ? "in the format of release 0.4.0 or earlier"
                      : "without the library keelson-objects",
                  wasUndo ? "it is itself an undo" : "their nodes have been written since"),
          inTheWay);
    }
    for (History.Change node : wholeNodes) {
      tx.system().restore(node.id(), node.before());
      if (node.before() instanceof byte[] value) {
        tx.put(node.id(), value); // Even if its bytes stay, its range may change.
      }
    }
  }

  /** Tells whether nothing was in the way. */
  private boolean revertEntries(Tx tx, EntryDifference difference, LongPredicate targets) {
    IndexId index = difference.index;
    if (tx.get(index.root()) == null) {
      changedObjects.add(index.root());
      return false;
    }
    NavigableMap<Object, Long> after = new TreeMap<>(difference.after());
    after.values().removeIf(id -> !targets.test(id));
    Tree tree = new Tree(tx, index);
    tree.prefetchLeaves(after.keySet());
    int changedBefore = changedEntries.size();
    after.forEach(
        (key, id) -> {
          if (tree.get(key) != id) {
            onChanged(index, key);
          }
        });
    if (changedEntries.size() > changedBefore) {
      return false;
    }
    NavigableMap<Object, Long> before = new TreeMap<>(difference.before());
    before.keySet().retainAll(after.keySet());
    tree.change(before);
    return true;
  }

  private void deleteIndex(Tx tx, IndexId index) {
    Tree tree = new Tree(tx, index);
    if (tree.scan(KeyRange.ALL, true).next() instanceof Entry later) {
      onChanged(index, later.key());
    } else {
      tree.delete();
    }
  }

  private void onChanged(IndexId index, Object key) {
    changedEntries.add(new UndoRefusedException.Entry(index.root(), index.type(), key));
  }

  private void revertSums(Tx tx) {
    for (SumChange sum : createdSums) {
      if (!sum.revertCreation(tx)) {
        changedObjects.add(sum.id);
      }
    }
    for (SumChange sum : additions) {
      if (!IndexNodes.isOfSum(tx.get(sum.id))) {
        changedObjects.add(sum.id);
      }
    }
  }

  private void forgetChanged() {
    changedObjects.clear();
    changedRoots.clear();
    changedEntries.clear();
  }

  private void checkNoneChanged() {
    if (!(changedObjects.isEmpty() && changedRoots.isEmpty() && changedEntries.isEmpty())) {
      throw new UndoRefusedException(commit, changedObjects, changedRoots, changedEntries);
    }
  }

  private static boolean isOfSum(History.Change change) {
    return change.before() == null
        ? IndexNodes.isOfSum(change.after())
        : IndexNodes.isOfSum(change.before())
            && (change.after() == null || IndexNodes.isOfSum(change.after()));
  }

  private void revertRoots(Tx tx, LongPredicate targets) {
    roots.stream()
        .filter(root -> targets.test(orZero(root.after)))
        .forEach(root -> revertRoot(tx, root));
  }

  private void revertRoot(Tx tx, RootChange root) {
    OptionalLong now = tx.root(root.name);
    if (Objects.equals(now.isPresent() ? now.getAsLong() : null, root.after)) {
      tx.restoreRoot(root.name, root.before);
    } else {
      changedRoots.add(root.name);
    }
  }

  public static Map<String, Long> rootsIn(byte @Nullable [] bucket) {
    return bucket == null ? Map.of() : Roots.DECODER.decode(bucket);
  }
}
