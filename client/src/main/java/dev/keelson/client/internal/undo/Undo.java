package dev.keelson.client.internal.undo;

import static java.util.function.Predicate.not;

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
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.table.TableChanges;
import dev.keelson.client.internal.table.TableHook;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Undoes.Kind;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of a transaction that reverses a commit.
 *
 * <p>It compares values, not version numbers. So once the later commits have been undone, an
 * earlier one can be too. Where equal values prove nothing, it asks the log. Indexes and sets are
 * compared and reversed by entry, and roots by name.
 */
public final class Undo {
  /** What only the log can tell. */
  public interface LogCheck {
    /**
     * Refuses unless the commit is in force, and no later one in force has changed these objects.
     *
     * @param sums those that the commit added to
     * @param noted as {@link #sumsThatNoteIt} gives them
     */
    void check(List<Long> objects, List<Long> sums, List<Long> noted);

    /**
     * Refuses if a later commit in force has changed any of these roots and entries.
     *
     * @param left what the commit made each lead to
     */
    void checkLinks(Map<Link, Long> left);

    /** Whether a leaf or a bucket with this version is known to hide no such change. */
    boolean hasChecked(long version);
  }

  private record RootChange(String name, @Nullable Long before, @Nullable Long after) {}

  private final long commit;
  private final long[] ids;
  private final List<RootChange> roots = new ArrayList<>();
  private final TableChanges tables;
  private final List<History.Change> objects = new ArrayList<>();

  /** The objects of the indexes, sums and tables that the commit deleted. */
  private final List<History.Change> ofDeleted = new ArrayList<>();

  private final List<SumChange> createdSums = new ArrayList<>();
  private final List<SumChange> additions = new ArrayList<>();
  private final List<EntryDifference> indexes = new ArrayList<>();

  /**
   * Nodes that cannot be reversed by entry. Their bytes do not show their range of keys, so they
   * are put back only if no commit has written them since.
   */
  private final List<History.Change> wholeNodes = new ArrayList<>();

  /** An undo by release 0.3.0 may have changed the range of a node that it did not write. */
  private final boolean wasUndo;

  private final boolean takesBack;

  /** Those that it wrote only to {@linkplain #leaveTrace leave a trace}, if it took others back. */
  private final List<History.Change> traces;

  private final List<Long> changedObjects = new ArrayList<>();
  private final List<String> changedRoots = new ArrayList<>();
  private final List<UndoRefusedException.Entry> changedEntries = new ArrayList<>();

  /**
   * @param kind what the commit says that it is
   * @param changes also those to the objects that hold the roots. Each has a {@link #fingerprint}
   *     in place of its later value.
   */
  public Undo(long commit, Kind kind, List<History.Change> changes) {
    this.commit = commit;
    wasUndo = kind == Kind.UNDO || kind == Kind.PART || kind == Kind.LAST_PART;
    takesBack = wasUndo || kind == Kind.REVERT;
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
    traces = leavesTraces(kind) ? objects.stream().filter(not(Undo::isChange)).toList() : List.of();
    ids = changes.stream().mapToLong(History.Change::id).toArray();
    tables = new TableChanges(commit, ofTables);
    ofDeleted.addAll(tables.ofDropped());
    addSums(sums);
    Optional<IndexChanges> byEntry =
        StoredForms.ifInstalled().flatMap(forms -> IndexChanges.of(nodes, forms));
    byEntry.map(IndexChanges::differences).ifPresent(indexes::addAll);
    byEntry.ifPresentOrElse(
        sorted ->
            nodes.stream()
                .filter(node -> !sorted.covered().contains(node.id()))
                .forEach(ofDeleted::add),
        () -> wholeNodes.addAll(nodes));
  }

  /** The undo of only some of a commit's roots and entries, for {@link #putBackLinks}. */
  public static Undo ofLinks(long commit, Collection<LinkChange> links) {
    Undo undo = new Undo(commit, Kind.NOTHING, List.of());
    Map<IndexId, EntryDifference> differences = new LinkedHashMap<>();
    for (LinkChange each : links) {
      if (each.link() instanceof Link.Root(String name)) {
        undo.roots.add(new RootChange(name, orNull(each.before()), orNull(each.after())));
      } else if (each.link() instanceof Link.Key(IndexId index, Object key)) {
        EntryDifference difference = differences.computeIfAbsent(index, EntryDifference::new);
        difference.before().put(key, each.before());
        difference.after().put(key, each.after());
      }
    }
    undo.indexes.addAll(differences.values());
    return undo;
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
      // Bytes will do for a sum's creation or deletion. An addition needs its numbers.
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
      ofDeleted.addAll(sums);
      return;
    }
    for (SumChange sum : SumChange.of(sums)) {
      if (sum.isDeletion()) {
        ofDeleted.addAll(sum.objects);
      } else {
        (sum.isCreation() ? createdSums : additions).add(sum);
      }
    }
  }

  /** Names what it changes besides ordinary objects: roots, sums, indexes and sets. */
  public Stream<String> structures() {
    return Stream.of(
            roots.stream().map(root -> "Root \"" + root.name + '"'),
            Stream.concat(createdSums.stream(), additions.stream()).map(sum -> "Sum " + sum.id),
            indexes.stream().map(each -> each.index.type() + " " + each.index.root()))
        .flatMap(names -> names);
  }

  /** Whether it is of an object that is no part of an index, a sum, a table or the roots. */
  static boolean isOrdinary(History.Change change) {
    return BaseView.isObject(change.id())
        && !isOfSum(change)
        && Stream.of(change.before(), change.after())
            .noneMatch(value -> Membership.isInternal(value) || IndexNodes.isNode(value))
        && !SealFormat.isOne(change.id(), change.after());
  }

  public LongStream ordinaryObjects() {
    return objects.stream().mapToLong(History.Change::id);
  }

  public List<Long> sumsAddedTo() {
    return additions.stream().map(sum -> sum.id).toList();
  }

  public List<Long> sumsCreated() {
    return createdSums.stream().map(sum -> sum.id).toList();
  }

  public List<String> rootNames() {
    return roots.stream().map(RootChange::name).toList();
  }

  /** Whether the commit says that it is an undo or a part of one. */
  public boolean wasUndo() {
    return wasUndo;
  }

  /** Whether the commit changed any of the application's roots. */
  public boolean changesRoots() {
    return !roots.isEmpty();
  }

  /** The objects that the commit wrote, and the indexes and sums that it changed. */
  public LongStream written() {
    return Stream.of(
            Arrays.stream(ids),
            indexes.stream().mapToLong(difference -> difference.index.root()),
            additions.stream().mapToLong(sum -> sum.id))
        .flatMapToLong(each -> each);
  }

  /** The roots and entries that the commit changed. */
  public List<LinkChange> links() {
    List<LinkChange> links = new ArrayList<>();
    for (RootChange root : roots) {
      links.add(new LinkChange(new Link.Root(root.name), orZero(root.before), orZero(root.after)));
    }
    for (EntryDifference each : indexes) {
      each.after()
          .forEach(
              (key, id) ->
                  links.add(
                      new LinkChange(
                          new Link.Key(each.index, key), orZero(each.before().get(key)), id)));
    }
    return links;
  }

  /** The same, each with what it then led to, or 0. */
  public Map<Link, Long> linksAsLeft() {
    Map<Link, Long> left = new LinkedHashMap<>();
    links().forEach(each -> left.put(each.link(), each.after()));
    return left;
  }

  /** Those of them whose bucket or leaf may hide later work. Comes before any write. */
  private Map<Link, Long> rewrittenLinks(Tx tx, LogCheck log) {
    Map<Link, Long> links = new LinkedHashMap<>();
    for (RootChange root : roots) {
      if (!log.hasChecked(tx.storedVersion(Roots.bucketOf(root.name)))) {
        links.put(new Link.Root(root.name), orZero(root.after));
      }
    }
    for (EntryDifference each : indexes) {
      if (!each.after().isEmpty() && tx.get(each.index.root()) != null) {
        Tree tree = new Tree(tx, each.index);
        tree.prefetchLeaves(each.after().keySet());
        each.after()
            .forEach(
                (key, id) -> {
                  if (!log.hasChecked(tx.storedVersion(tree.leafFor(key).id()))) {
                    links.put(new Link.Key(each.index, key), id);
                  }
                });
      }
    }
    return links;
  }

  private static long orZero(@Nullable Long id) {
    return id == null ? 0 : id;
  }

  private static @Nullable Long orNull(long id) {
    return id == 0 ? null : id;
  }

  /** Whether it changed entries that {@link #links} cannot tell of, in nodes that remained. */
  public boolean hasUnknownLinks() {
    return !wholeNodes.isEmpty();
  }

  /** Whether it puts back any node of an index or a set as it was, with all its entries. */
  public boolean restoresNodes() {
    return hasUnknownLinks() || ofDeleted.stream().anyMatch(one -> IndexNodes.isNode(one.before()));
  }

  /** Puts back only the roots and entries. */
  public void putBackLinks(Tx tx, LogCheck log) {
    forgetChanged();
    prefetch(tx);
    Map<Link, Long> rewritten = rewrittenLinks(tx, log);
    roots.forEach(root -> revertRoot(tx, root));
    indexes.forEach(difference -> revertEntries(tx, difference, id -> false));
    checkNoneChanged();
    log.checkLinks(rewritten);
  }

  /** Leaves the roots and entries to {@link #ofLinks}. An index that was created still goes. */
  public void skipLinks() {
    roots.clear();
    for (EntryDifference each : indexes) {
      each.before().clear();
      each.after().clear();
    }
    indexes.removeIf(not(EntryDifference::isCreation));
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

  /** Reverses the commit in a transaction of its own. */
  public void applyIn(Tx tx, LogCheck log) {
    forgetChanged();
    prefetch(tx);
    List<Long> rewritten =
        ordinaryObjects().filter(id -> tx.storedVersion(id) != commit).boxed().toList();
    boolean isInForce = rewritten.isEmpty() && showsNoUndo(tx);
    List<Long> noted = sumsThatNoteIt(tx);
    Map<Link, Long> links = rewrittenLinks(tx, log);
    objects.forEach(change -> revert(tx, change));
    revertStructures(tx, id -> false);
    if (!isInForce) {
      log.check(rewritten, sumsAddedTo(), noted);
    }
    log.checkLinks(links);
    repeatTraces(tx);
    SumNotes notes = new SumNotes(tx);
    revertAdditions(tx, notes);
    notes.write();
    keepTables(tx);
    tx.describeUndo(Undoes.of(Kind.UNDO, commit), UndoMessages.ofUndo(commit), true);
  }

  /** Whether a trace is missing that any undo or revert would have left. */
  private boolean showsNoUndo(Tx tx) {
    return additions.isEmpty()
        ? objects.stream().anyMatch(Undo::isChange)
        : additions.stream().allMatch(sum -> showsNoUndo(tx, sum));
  }

  private boolean showsNoUndo(Tx tx, SumChange sum) {
    return tx.storedVersion(sum.id) <= commit
        || (!takesBack
            && IndexNodes.isOfSum(tx.get(sum.id))
            && SumNotes.showNoUndoOf(commit, sum, new StoredSums(tx).load(sum.id)));
  }

  /**
   * Follows the writes of a revert that takes the commit back. If those have left all its objects
   * as they were, it writes one of them again. So a later undo asks the log, and one at the same
   * time conflicts.
   */
  public void leaveTrace(Tx tx) {
    repeatTraces(tx);
    if (additions.isEmpty() && objects.stream().allMatch(change -> isAsLeft(tx, change))) {
      objects.stream().filter(Undo::isChange).limit(1).forEach(one -> tx.system().touch(one.id()));
    }
  }

  /** Whether a write by such a commit that changes nothing is a trace, and sets no value. */
  public static boolean leavesTraces(Kind kind) {
    return kind == Kind.REVERT || kind == Kind.UNDO;
  }

  /** The commits that they stand for go in or out of force with this one. */
  private void repeatTraces(Tx tx) {
    traces.stream().filter(each -> isAsLeft(tx, each)).forEach(one -> tx.system().touch(one.id()));
  }

  private static boolean isChange(History.Change change) {
    return !Arrays.equals(fingerprint(change.id(), change.before()), change.after());
  }

  private static boolean isAsLeft(Tx tx, History.Change change) {
    return Arrays.equals(fingerprint(change.id(), tx.get(change.id())), change.after());
  }

  /**
   * Writes all but ordinary objects and the entries of tables, for a commit that is in force.
   *
   * @param isTidied tells the created objects that a colleague has deleted, whose entries may be
   *     back already
   */
  public void putBackStructures(Tx tx, SumNotes notes, LongPredicate isTidied) {
    forgetChanged();
    prefetch(tx);
    revertStructures(tx, isTidied);
    revertAdditions(tx, notes);
  }

  /** The sums whose {@link SumNotes} list the commit. Comes before any write. */
  public List<Long> sumsThatNoteIt(Tx tx) {
    return additions.stream()
        .filter(sum -> IndexNodes.isOfSum(tx.get(sum.id)) && tx.storedVersion(sum.id) > commit)
        .filter(sum -> new StoredSums(tx).load(sum.id).undone().contains(commit))
        .map(sum -> sum.id)
        .toList();
  }

  private void prefetch(Tx tx) {
    tx.prefetch(
        LongStream.concat(
                Stream.concat(
                        Stream.of(objects, ofDeleted, wholeNodes),
                        Stream.concat(createdSums.stream(), additions.stream())
                            .map(sum -> sum.objects))
                    .flatMap(List::stream)
                    .mapToLong(History.Change::id),
                indexes.stream().mapToLong(difference -> difference.index.root()))
            .toArray());
  }

  private void revertStructures(Tx tx, LongPredicate isTidied) {
    ofDeleted.forEach(change -> revert(tx, change));
    roots.forEach(root -> revertRoot(tx, root));
    changedObjects.addAll(tables.changedSince(tx));
    revertWholeNodes(tx);
    for (EntryDifference difference : indexes) {
      if (revertEntries(tx, difference, isTidied) && difference.isCreation()) {
        deleteIndex(tx, difference.index);
      }
    }
    revertSums(tx);
    checkNoneChanged();
  }

  private void revertAdditions(Tx tx, SumNotes notes) {
    for (SumChange sum : additions) {
      sum.revertProgress(tx, commit);
      notes.add(commit, sum);
      sum.revertAddition(tx);
    }
  }

  /** Follows {@link #putBackStructures}. No member of a table may be written afterwards. */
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

  private void revert(Tx tx, History.Change change) {
    if (isAsLeft(tx, change)) {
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
  private boolean revertEntries(Tx tx, EntryDifference difference, LongPredicate isTidied) {
    IndexId index = difference.index;
    if (tx.get(index.root()) == null) {
      changedObjects.add(index.root());
      return false;
    }
    NavigableMap<Object, Long> after = new TreeMap<>(difference.after());
    Tree tree = new Tree(tx, index);
    tree.prefetchLeaves(after.keySet());
    after
        .entrySet()
        .removeIf(
            entry ->
                isTidied.test(entry.getValue())
                    && tree.get(entry.getKey()) == orZero(difference.before().get(entry.getKey())));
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

  static boolean isOfSum(History.Change change) {
    return change.before() == null
        ? IndexNodes.isOfSum(change.after())
        : IndexNodes.isOfSum(change.before())
            && (change.after() == null || IndexNodes.isOfSum(change.after()));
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
