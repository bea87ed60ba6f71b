package dev.keelson.client.internal.undo;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.PastWrites;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Caches past versions of indexes' nodes. A bucket of roots reads as a leaf of names. */
final class PastNodes {
  private static final int MOST_KEPT = 4096;
  private static final int OLDER_AT_ONCE = 256;
  private static final int MOST_BY_LOG = 16_384;

  /**
   * So few leaves are read ahead with a call each, even where the log could tell their versions.
   */
  private static final int FEW_LEAVES = 4;

  /** The first fetches only go down the tree. */
  private static final int FETCHES_BEFORE_LOG = 4;

  /** A walk that goes back by fewer commits in a fetch is quicker with the log. */
  private static final int SHORT_STEP = Limits.LOG_COMMITS / 8;

  record At(long id, long commit) {}

  /** A version, which was current from its number through another. A deleted node is empty. */
  record Found(long number, long through, Node node) {}

  private final PastReads reads;
  private final Map<Long, NavigableMap<Long, Found>> versions = new HashMap<>();
  private final Set<Long> branches = new HashSet<>();
  private final LogWindow window;
  private int kept;
  private int fetches;

  /** The newest commit that the last fetch asked about. */
  private long position;

  // Of all the values that it has fetched.
  private long values;
  private long valueBytes;

  /**
   * @param start no walk goes back beyond this commit
   */
  PastNodes(PastReads reads, long start) {
    this.reads = reads;
    window = new LogWindow(new CommitLogReader(reads), start);
  }

  @Nullable Found find(At at) {
    Map.Entry<Long, Found> newest = versionsOf(at.id).floorEntry(at.commit);
    return newest != null && newest.getValue().through >= at.commit ? newest.getValue() : null;
  }

  /**
   * Afterwards {@link #find} has these, and may have forgotten any others.
   *
   * <p>Earlier versions come along where that saves calls. If the leaves are written often, the log
   * tells their numbers, and all share a call. Otherwise each leaf takes a call, which pays once
   * the shared calls have been as many, and if there is room for more versions than those would
   * bring.
   */
  void fetch(Collection<At> wanted) {
    makeRoom();
    long newest = wanted.stream().mapToLong(At::commit).max().orElseThrow();
    boolean isBusy =
        window.covers(newest)
            || (fetches >= FETCHES_BEFORE_LOG && Math.abs(position - newest) < SHORT_STEP);
    int older = Math.min(OLDER_AT_ONCE, MOST_KEPT / 2 / wanted.size());
    boolean withOlder = fetches > wanted.size() && wanted.size() < (isBusy ? FEW_LEAVES : older);
    fetches++;
    position = newest;
    if (isBusy && !withOlder) {
      fetchByLog(wanted, newest);
    }
    PastWrites writes = new PastWrites(reads, (commit, id, before, then) -> add(id, commit, then));
    for (At at : wanted) {
      if (withOlder && find(at) == null) {
        fetchWithOlder(at, older);
      }
      if (find(at) == null) {
        writes.askOnlyAfter(at.commit, at.id);
      }
    }
    writes.finish();
  }

  /** Branches go last, since every step back passes them. */
  private void makeRoom() {
    if (kept > MOST_KEPT) {
      versions.keySet().retainAll(branches);
      kept = versions.values().stream().mapToInt(Map::size).sum();
      if (kept > MOST_KEPT / 2) {
        versions.clear();
        branches.clear();
        kept = 0;
      }
    }
  }

  private void fetchByLog(Collection<At> wanted, long newest) {
    Map<Long, Long> from = new HashMap<>();
    branches.forEach(id -> from.put(id, newest));
    wanted.forEach(at -> from.merge(at.id, at.commit, Math::max));
    int roomBytes = (int) Math.min(Limits.FETCH_BYTES, reads.cache().budget.changesBytes / 16);
    int most = (int) Math.min(MOST_BY_LOG, roomBytes * 3L / 4 * values / (valueBytes + 1));
    TreeSet<At> asked =
        new TreeSet<>(Comparator.comparingLong(At::id).thenComparingLong(at -> -at.commit));
    asked.addAll(wanted);
    try {
      if (!window.covers(newest)) {
        window.moveTo(newest);
      }
      asked.addAll(
          window.beforeWrites(
              at -> at.commit < from.getOrDefault(at.id, 0L) && find(at) == null, most));
      fetchWhatFits(asked, roomBytes);
    } catch (SnapshotTooOldException e) {
      // The walk itself may not need to go back that far.
    }
  }

  private void fetchWhatFits(NavigableSet<At> asked, int roomBytes) {
    long[] commits = asked.stream().mapToLong(At::commit).toArray();
    Request request =
        new Request.VersionsAt(asked.stream().mapToLong(At::id).toArray(), commits, roomBytes);
    Map<Long, NavigableMap<Long, Version>> answers = new HashMap<>();
    for (Version version : reads.call(commits[0], request, Reply.Scanned.class).versions()) {
      answers.computeIfAbsent(version.id(), id -> new TreeMap<>()).put(version.number(), version);
    }
    for (At at : asked) {
      Map.Entry<Long, Version> then =
          answers.getOrDefault(at.id, Collections.emptyNavigableMap()).floorEntry(at.commit);
      if (then != null && then.getValue().kind() != Version.Kind.WITHHELD) {
        add(at.id, at.commit, Copy.of(then.getValue(), null));
      }
    }
  }

  private void fetchWithOlder(At at, int count) {
    Request request = new Request.Versions(at.id, at.commit, count);
    long through = at.commit;
    for (Version version : reads.call(at.commit, request, Reply.Scanned.class).versions()) {
      Copy copy = Copy.of(version, null);
      if (!copy.isWithheld()) {
        add(at.id, through, copy);
      }
      through = version.number() - 1;
    }
  }

  private void add(long id, long through, Copy copy) {
    Found known = versionsOf(id).get(copy.number());
    if (known == null || known.through < through) {
      Node node = known == null ? decode(id, copy.value()) : known.node;
      versionsOf(id).put(copy.number(), new Found(copy.number(), through, node));
      if (known == null) {
        kept++;
        values++;
        valueBytes += copy.value() instanceof byte[] value ? value.length : 0;
      }
      if (!node.isLeaf()) {
        branches.add(id);
      }
    }
  }

  private NavigableMap<Long, Found> versionsOf(long id) {
    return versions.computeIfAbsent(id, unused -> new TreeMap<>());
  }

  private static Node decode(long id, byte @Nullable [] value) {
    if (!BaseView.isObject(id)) {
      Node.Builder names = new Node.Builder(0, 0);
      new TreeMap<>(Undo.rootsIn(value)).forEach(names::add);
      return names.build();
    } else if (value == null || !IndexNodes.isNode(value)) {
      return Node.EMPTY;
    }
    return nodeIn(value);
  }

  static Node nodeIn(byte[] value) {
    StoredForms forms = StoredForms.installed();
    return forms.nodes(forms.typeOf(value)).decode(value);
  }
}
