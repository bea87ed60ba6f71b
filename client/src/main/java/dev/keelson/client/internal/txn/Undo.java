package dev.keelson.client.internal.txn;

import dev.keelson.client.History.Change;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.IndexNodes;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.CommitLog;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.CommitRecord;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of a transaction that reverses a commit.
 *
 * <p>It compares values, not version numbers. So once the later commits have been undone, an
 * earlier one can be too.
 *
 * <p>That is not enough for a node of an index. Its range of keys is kept in its parent, so a split
 * can leave it with the same bytes and a smaller range, into which the old keys no longer fit.
 */
public final class Undo {
  private static final String MESSAGE = "Undo commit ";
  private static final Pattern UNDOING = Pattern.compile(MESSAGE + "(\\d{1,18})");

  private final Tx tx;
  private final long commit;
  private final PastReads past;

  /** By later commit, whether it wrote a branch, as each split or join does. */
  private final Map<Long, Boolean> reshaped = new HashMap<>();

  /** By later commit that calls itself an undo, whether it is one as far as indexes go. */
  private final Map<Long, Boolean> reversing = new HashMap<>();

  private final List<Long> changedObjects = new ArrayList<>();
  private final List<String> changedRoots = new ArrayList<>();

  private Undo(Tx tx, long commit) {
    this.tx = tx;
    this.commit = commit;
    this.past = new PastReads(tx.session, tx.fetcher, tx.cache);
  }

  /**
   * All that an undo needs of a value that the commit left. An object's is only compared, so a
   * digest will do, and an undo then takes no more memory than a commit of the earlier values.
   */
  public static byte @Nullable [] fingerprint(long id, byte @Nullable [] value) {
    try {
      return value == null || !BaseView.isObject(id)
          ? value
          : MessageDigest.getInstance("SHA-256").digest(value);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  /**
   * Reverses these changes, which include those to the objects that hold the roots. Each has a
   * {@link #fingerprint} in place of its later value.
   */
  public static boolean apply(Tx tx, long commit, List<Change> changes) {
    Undo undo = new Undo(tx, commit);
    tx.prefetch(changes.stream().mapToLong(Change::id).toArray());
    for (Change change : changes) {
      if (BaseView.isObject(change.id())) {
        undo.revertObject(change);
      } else {
        undo.revertRoots(rootsIn(change.before()), rootsIn(change.after()));
      }
    }
    undo.unwrittenNodes().forEach(undo::revertObject);
    if (!undo.changedObjects.isEmpty() || !undo.changedRoots.isEmpty()) {
      throw new UndoRefusedException(commit, undo.changedObjects, undo.changedRoots);
    }
    tx.setMessage(MESSAGE + commit);
    return true;
  }

  private void revertObject(Change change) {
    byte[] present = tx.get(change.id());
    if (!Arrays.equals(fingerprint(change.id(), present), change.after())
        || (IndexNodes.isNode(present) && mayHaveAnotherRange(change.id()))) {
      changedObjects.add(change.id());
    } else if (change.before() instanceof byte[] node
        && IndexNodes.isNode(node)
        && Arrays.equals(node, present)) {
      tx.put(change.id(), node); // Its range changes, which a later undo must see.
    } else {
      tx.restore(change.id(), change.before());
    }
  }

  /** The nodes whose range alone the commit changed, if it is an undo that release 0.3.0 made. */
  private List<Change> unwrittenNodes() {
    CommitLog log = new CommitLog(past);
    CommitRecord record = log.record(commit);
    Set<Long> written = LongStream.of(record.written()).boxed().collect(Collectors.toSet());
    List<Change> nodes = new ArrayList<>();
    for (long later = commit, undone; (undone = undoneBy(record)) > 0 && undone < later; ) {
      try {
        record = log.record(undone);
      } catch (SnapshotTooOldException gone) {
        break;
      }
      later = undone;
      long[] others = LongStream.of(record.written()).filter(written::add).toArray();
      past.objects(commit, others)
          .forEach(
              (id, copy) -> {
                if (IndexNodes.isNode(copy.value())) {
                  nodes.add(new Change(id, copy.value(), fingerprint(id, copy.value())));
                }
              });
    }
    return nodes;
  }

  /** The commit that this one says it undid, or 0. */
  private static long undoneBy(CommitRecord record) {
    Matcher undoing = UNDOING.matcher(record.message());
    return undoing.matches() ? Long.parseLong(undoing.group(1)) : 0;
  }

  /** Goes back through a node's later versions. A commit and its undo cancel out. */
  private boolean mayHaveAnotherRange(long node) {
    Set<Long> cancelled = new HashSet<>();
    for (long version = tx.version(node); version > commit; ) {
      if (!cancelled.contains(version)) {
        CommitRecord later = new CommitLog(past).record(version);
        long undone = undoneBy(later);
        if (undone > commit && undone < version && putsNodesBack(version, later, undone)) {
          cancelled.add(undone);
        } else if (reshapes(version, later)) {
          return true;
        }
      }
      version = past.objects(version - 1, node).getOrDefault(node, Copy.NEVER_USED).number();
    }
    return false;
  }

  /**
   * Whether a commit left each node that it or an earlier one changed as it was before the earlier
   * one. Its message alone does not show that, since an application may write any.
   */
  private boolean putsNodesBack(long number, CommitRecord record, long earlier) {
    return reversing.computeIfAbsent(
        number,
        unused -> {
          long[] ids =
              Stream.of(record, new CommitLog(past).record(earlier))
                  .flatMap(one -> Stream.of(one.written(), one.deleted()))
                  .flatMapToLong(LongStream::of)
                  .distinct()
                  .toArray();
          return nodesAt(number, ids).equals(nodesAt(earlier - 1, ids));
        });
  }

  private Map<Long, ByteBuffer> nodesAt(long number, long[] ids) {
    Map<Long, ByteBuffer> nodes = new HashMap<>();
    past.forEachObject(
        number,
        ids,
        (id, copy) -> {
          if (copy.value() instanceof byte[] value && IndexNodes.isNode(value)) {
            nodes.put(id, ByteBuffer.wrap(value));
          }
        });
    return nodes;
  }

  private boolean reshapes(long number, CommitRecord record) {
    return reshaped.computeIfAbsent(
        number,
        unused ->
            past.objects(number, record.written()).values().stream()
                .anyMatch(copy -> IndexNodes.isBranch(copy.value())));
  }

  /** Name by name, since unrelated names share an object. */
  private void revertRoots(Map<String, Long> before, Map<String, Long> after) {
    Set<String> names = new TreeSet<>(before.keySet());
    names.addAll(after.keySet());
    names.removeIf(name -> Objects.equals(before.get(name), after.get(name)));
    for (String name : names) {
      OptionalLong now = tx.root(name);
      if (!Objects.equals(now.isPresent() ? now.getAsLong() : null, after.get(name))) {
        changedRoots.add(name);
      } else if (before.get(name) instanceof Long id) {
        tx.setRoot(name, id);
      } else {
        tx.removeRoot(name);
      }
    }
  }

  private static Map<String, Long> rootsIn(byte @Nullable [] bucket) {
    return bucket == null ? Map.of() : Roots.DECODER.decode(bucket);
  }
}
