package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.CommittedIndex;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EntryRead;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.editing.log.QueryResult;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.RootIndex;
import dev.keelson.client.internal.editing.log.Seals;
import dev.keelson.client.internal.editing.log.ShownEntries;
import dev.keelson.client.internal.editing.log.UnsavedObjects;
import dev.keelson.client.internal.editing.log.UnsavedStructures;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.table.Grid;
import dev.keelson.client.internal.table.TableKey;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/**
 * Reads again, through one attempt, all that a log's edits read, and lists what has changed.
 * Objects are compared by version, and entries by value. The attempt reads the nodes that hold
 * those entries, so the usual validation covers them, and the keys between them, until its commit.
 */
final class ClashFinder {
  private final EditLog log;
  private final Attempt now;
  private final List<Clash> found = new ArrayList<>();
  private final Map<IndexId, CommittedIndex> trees = new HashMap<>();

  private ClashFinder(EditLog log, Attempt now) {
    this.log = log;
    this.now = now;
  }

  /**
   * The clashes lack their authors, and those of objects their types: see {@link ConflictAuthors}.
   */
  static List<Clash> find(EditLog log, Attempt now) {
    ClashFinder finder = new ClashFinder(log, now);
    List<RecordedEdit> edits = log.edits(); // A display asks while another thread may add one.
    long outer = now.viewLock.acquire();
    try {
      finder.prefetch(edits);
      Map<Long, Long> saved = Seals.findSaved(now, log);
      for (int i = 0; i < edits.size(); i++) {
        RecordedEdit edit = edits.get(i);
        if (saved.get(edit.serial) instanceof Long version) {
          finder.found.add(
              new Clash(
                  edit,
                  edit.evidence.seal(),
                  Clash.SAVED_COPY,
                  Optional.empty(),
                  0,
                  version,
                  Optional.empty()));
        } else {
          finder.check(edit, new EditLog.Prefix(log, i));
        }
      }
    } finally {
      now.viewLock.holder = outer;
    }
    return List.copyOf(finder.found);
  }

  /** None unless the object is a spread sum. */
  static List<Long> partsOf(View view, long id) {
    List<Long> parts = StoredSums.partsIn(view.get(id));
    if (!parts.isEmpty()) {
      view.prefetch(parts.stream().mapToLong(part -> part).toArray());
    }
    return parts;
  }

  private void prefetch(List<RecordedEdit> edits) {
    PageMasks objects = new PageMasks();
    Map<IndexId, Set<Object>> keys = new LinkedHashMap<>();
    for (RecordedEdit edit : edits) {
      objects.addAll(edit.reads);
      edit.added.keySet().forEach(objects::add);
      edit.indexes.forEach(
          (index, use) -> {
            if (index.equals(RootIndex.ID)) {
              return;
            }
            objects.add(index.root());
            Set<Object> wanted = keys.computeIfAbsent(index, unused -> new TreeSet<>());
            wanted.addAll(use.looked().keySet());
            use.scanned().stream()
                .map(read -> read.range().from().key())
                .filter(Objects::nonNull)
                .forEach(wanted::add);
          });
    }
    now.prefetch(objects);
    keys.forEach(
        (index, wanted) -> {
          if (!log.objects.isCreated(index.root()) && exists(index.root())) {
            tree(index).prefetchLeaves(wanted);
          }
        });
  }

  private void check(RecordedEdit edit, EditLog.Prefix earlier) {
    PageMasks stale = new PageMasks();
    UnchangedQueries queries = new UnchangedQueries(edit, earlier, now);
    long[] versions = edit.objects.versions();
    // A sum clashes as one object, whose version is the newest of its root and its parts.
    Map<Long, Long> sumsOfParts = new HashMap<>();
    edit.sumsRead.forEach((sum, parts) -> parts.forEach(part -> sumsOfParts.put(part, sum)));
    edit.sumsRead.keySet().stream()
        .filter(edit.reads::contains)
        .sorted()
        .forEach(sum -> partsOf(now, sum).forEach(part -> sumsOfParts.put(part, sum)));
    for (int i = 0; i < versions.length; i += 2) {
      if (now.committedVersion(versions[i]) > versions[i + 1] && !queries.explain(versions[i])) {
        long id = sumsOfParts.getOrDefault(versions[i], versions[i]);
        if (!stale.contains(id) && (!log.isResolved(edit, id) || isOutdatedBucket(id))) {
          stale.add(id);
          List<Long> parts = edit.sumsRead.containsKey(id) ? partsOf(now, id) : List.of();
          long current =
              parts.stream()
                  .mapToLong(now::committedVersion)
                  .reduce(now.committedVersion(id), Math::max);
          onObject(edit, id, versions[i + 1], current);
        }
      }
    }
    // A save's commit checks that these still exist. Any other view is only as current as its
    // reads.
    BaseView.Need need = now instanceof Tx ? BaseView.Need.EXISTENCE : BaseView.Need.READ;
    for (Write write : edit.objects.writes()) {
      long id = write.id();
      if (write.kind() == Write.Kind.BLIND
          && !stale.contains(id)
          && !edit.objects.readUnsaved().contains(id)) {
        now.locate(id, need);
        if (!now.at.exists() && !log.isResolved(edit, id)) {
          onDeleted(edit, id);
        }
      }
    }
    edit.added.keySet().forEach(sum -> checkStands(edit, sum, stale));
    edit.indexes.forEach(
        (index, use) -> {
          if (use.canClash()
              && (index.equals(RootIndex.ID) || checkStands(edit, index.root(), stale))) {
            checkEntries(edit, earlier, index, use, stale, queries);
          }
        });
    tablesJoinedBy(edit).forEach(table -> checkStands(edit, table, stale));
  }

  /** The tables of the members that an edit wrote, unless a later edit has taken those out. */
  private LongStream tablesJoinedBy(RecordedEdit edit) {
    return edit.objects.writes().stream()
        .mapToLong(
            write ->
                Membership.tableOf(write.value()) == log.objects.tableOf(write.id())
                    ? log.objects.tableOf(write.id())
                    : 0)
        .filter(table -> table != 0)
        .distinct();
  }

  /** A bucket that {@code WholeBuckets} could not convert is never saved over a later one. */
  private boolean isOutdatedBucket(long id) {
    return !BaseView.isObject(id)
        && log.objects.latest(id) instanceof UnsavedObjects.State bucket
        && now.committedVersion(id) > bucket.state().replaces;
  }

  /** Whether a structure is a committed one that still exists. */
  private boolean checkStands(RecordedEdit edit, long id, PageMasks stale) {
    if (log.objects.isCreated(id)) {
      return false;
    } else if (exists(id)) {
      if (now instanceof Tx save) {
        save.keepRead(id);
      }
      return true;
    } else if (!stale.contains(id) && !log.isResolved(edit, id)) {
      onDeleted(edit, id);
    }
    return false;
  }

  private void checkEntries(
      RecordedEdit edit,
      EditLog.Prefix earlier,
      IndexId index,
      IndexUse use,
      PageMasks stale,
      UnchangedQueries queries) {
    CommittedIndex tree = tree(index);
    // What each key that has changed is taken to have held.
    NavigableMap<Object, Long> changed = new TreeMap<>();
    use.looked()
        .forEach(
            (key, id) -> {
              if (id != EntryRead.UNKNOWN && tree.leafFor(key).node().idOf(key) != id) {
                changed.put(key, id);
              }
            });
    for (int i = 0; i < use.scanned().size(); i++) {
      EntryRead read = use.scanned().get(i);
      var scan = new QueryResult.Scan(index.root(), i);
      compare(
          read,
          tree.scan(read.range(), true).entries(),
          (key, id) -> {
            boolean wasLeftOut =
                id == Entry.NONE
                    && earlier.find(index, key) instanceof UnsavedStructures.KeyState unsaved
                    && unsaved.isCheckedRemoval();
            if (!wasLeftOut && Grid.matters(read.range(), key) && !queries.explain(scan)) {
              changed.put(key, id);
            }
          });
    }
    use.unseen().forEach((key, sight) -> changed.put(key, sight.id()));
    if (use.gaveCandidates()) {
      checkAcceptedCandidates(edit, index, changed.keySet(), stale);
    }
    changed.keySet().removeIf(key -> log.isResolved(edit, index, key));
    changed.forEach(
        (key, id) -> {
          Tree.Stored leaf = tree.leafFor(key);
          long readAt =
              use.unseen().get(key) instanceof ShownEntries.Sight sight
                  ? sight.asOf()
                  : edit.objects.snapshot();
          // To resolve the clash is to accept a candidate as it is now.
          long memberVersion =
              use.gaveCandidates() ? now.committedVersion(((TableKey) key).member()) : 0;
          var entry = new EditingSession.EntryChange(key, id, leaf.node().idOf(key));
          found.add(
              new Clash(
                  edit,
                  index.root(),
                  index.type(),
                  Optional.of(entry),
                  readAt,
                  memberVersion > 0 ? memberVersion : tree.version(leaf.id()),
                  Optional.empty()));
        });
  }

  /**
   * A candidate can enter or leave a query's result with no change to its entries. So once the user
   * has accepted a change to an entry, the edit rests on its member as that was then.
   */
  private void checkAcceptedCandidates(
      RecordedEdit edit, IndexId index, Set<Object> changed, PageMasks stale) {
    Map<Long, Long> acceptedAt = new TreeMap<>();
    for (Object key : changed) {
      if (log.resolutionOf(index, key) instanceof RecordedEdit later
          && later.serial > edit.serial) {
        acceptedAt.merge(((TableKey) key).member(), later.objects.snapshot(), Math::max);
      }
    }
    PageMasks members = new PageMasks();
    acceptedAt.keySet().forEach(members::add);
    now.prefetch(members);
    acceptedAt.forEach(
        (member, accepted) -> {
          long current = now.committedVersion(member);
          if (current > accepted && !stale.contains(member) && !log.isResolved(edit, member)) {
            stale.add(member);
            onObject(edit, member, accepted, current);
          }
        });
  }

  private static void compare(
      EntryRead read, Entries.Scan present, ObjLongConsumer<Object> changed) {
    Node then = read.found();
    Entry entry = present.next();
    for (int i = 0; i < then.size() || entry != null; ) {
      int order =
          entry == null ? -1 : i == then.size() ? 1 : Node.compare(then.key(i), entry.key());
      if (order > 0) {
        changed.accept(Objects.requireNonNull(entry).key(), Entry.NONE);
      } else {
        long id = then.id(i);
        if (id != EntryRead.UNKNOWN && (order < 0 || id != Objects.requireNonNull(entry).id())) {
          changed.accept(then.key(i), id);
        }
        i++;
      }
      entry = order < 0 ? entry : present.next();
    }
  }

  private boolean exists(long id) {
    now.locate(id, BaseView.Need.READ);
    return now.at.exists();
  }

  private void onDeleted(RecordedEdit edit, long id) {
    onObject(edit, id, edit.objects.snapshot(), now.committedVersion(id));
  }

  private void onObject(RecordedEdit edit, long id, long versionRead, long current) {
    String type =
        id == edit.evidence.seal()
            ? Clash.UNVERIFIED
            : edit.objects.created().contains(id) ? Clash.TAKEN_ID : "";
    found.add(new Clash(edit, id, type, Optional.empty(), versionRead, current, Optional.empty()));
  }

  private CommittedIndex tree(IndexId index) {
    return trees.computeIfAbsent(index, unused -> CommittedIndex.of(now, index));
  }
}
