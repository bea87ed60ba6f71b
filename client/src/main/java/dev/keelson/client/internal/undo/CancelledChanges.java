package dev.keelson.client.internal.undo;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Undoes.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Where the changes of a revert's commits may cancel out: in the roots and entries that it left
 * alone, and in any field of an object that several of them wrote.
 *
 * <p>Whatever takes the revert back leaves those alone too. That is right only while the commits
 * before it stay in or out of force as they were. So a later undo of one of those is in the way.
 * Later work is not, since it follows the revert's commits either way.
 */
public final class CancelledChanges {
  private final long commit;
  private final Set<Long> objects = new HashSet<>();

  /** Each with the commit, after which its changes matter. */
  private final Map<Link, Long> links = new HashMap<>();

  private final PastReads reads;
  private final UndoLog log;
  private final LaterLinks laterLinks;
  private final Set<Long> laterWriters = new HashSet<>();

  /** Finds none unless the commit is a revert of several, or takes back such a one in turn. */
  public CancelledChanges(
      PastReads reads, UndoEvidence evidence, long commit, CommitRecord record) {
    this.reads = reads;
    this.commit = commit;
    log = new UndoLog(new CommitLogReader(reads), evidence, commit, this::note);
    laterLinks = new LaterLinks(reads);
    try {
      find(record);
    } catch (SnapshotTooOldException e) {
      // Its commits are leaving the history, and with them all that they followed.
    }
  }

  private void find(CommitRecord own) {
    NavigableMap<Long, CommitRecord> records = new TreeMap<>(Map.of(commit, own));
    Map<Long, Integer> writesOfWork = new HashMap<>();
    boolean namesSeveral = false;
    long horizon = 0;
    for (Map<Long, CommitRecord> level = Map.copyOf(records); !level.isEmpty(); ) {
      Set<Long> named = new TreeSet<>();
      level.forEach(
          (number, record) -> {
            List<Long> its = log.wholeCommitsNamedBy(number, record).boxed().toList();
            named.addAll(its);
            if (its.isEmpty() && number != commit) {
              idsOf(record).forEach(id -> writesOfWork.merge(id, 1, Integer::sum));
            }
          });
      if (named.size() > 1 && !namesSeveral) {
        namesSeveral = true;
        horizon = new CommitLogReader(reads).oldest();
      }
      long oldest = horizon;
      named.removeIf(each -> each <= oldest || records.containsKey(each));
      level = new CommitLogReader(reads).recordsOf(named);
      records.putAll(level);
    }
    if (namesSeveral) {
      NetEffect net = NetEffect.of(reads, records, id -> true);
      net.objects.keySet().stream()
          .filter(id -> writesOfWork.getOrDefault(id, 0) > 1)
          .forEach(objects::add);
      net.links.forEach(
          (link, course) -> {
            if (course.last != commit && !(link instanceof Link.Structure)) {
              links.put(link, commit);
            }
          });
    }
  }

  /**
   * Comes before any write. The transaction then conflicts with an undo at the same time.
   *
   * @param takenToo the commits of the revert that takes it back. None for an undo
   */
  public void check(Tx tx, Collection<Long> takenToo) {
    if ((objects.isEmpty() && links.isEmpty())
        || readIn(tx).stream().allMatch(id -> tx.storedVersion(id) <= commit)) {
      return;
    }
    log.catchUp();
    Set<Long> changers = new HashSet<>(laterLinks.changersOf(links));
    changers.addAll(laterWriters);
    List<Long> later = takenToo.stream().filter(each -> each > commit).sorted().toList();
    List<Long> asked = new ArrayList<>(changers);
    asked.addAll(later);
    asked.add(commit);
    InForce state = log.about(asked, List.of());
    if (takenToo.isEmpty()) {
      // One of its commits may have been taken back without a write of what it changed itself.
      state.checkMayUndo(commit, List.of());
    }
    Undoes first = Undoes.of(Kind.REVERT, later.stream().mapToLong(each -> each).toArray());
    if (!later.isEmpty() && state.allows(first)) {
      state.add(Long.MAX_VALUE, first);
    }
    changers.removeAll(state.cancelledAfter(commit));
    changers.removeIf(each -> state.isWork(each) && !log.claimsToTakeBack(each));
    if (!changers.isEmpty()) {
      throw new UndoRefusedException(
          commit,
          ("Several of the commits behind it changed one object, root or entry, and commit %d has"
                  + " since undone or redone an earlier change of that. Undo that first")
              .formatted(state.reversalOf(Collections.max(changers))),
          List.of());
    }
  }

  /** Returns the objects, leaves and buckets that it has read. */
  private Set<Long> readIn(Tx tx) {
    Set<Long> read = new HashSet<>();
    Set<Long> due = new HashSet<>(objects);
    do {
      tx.prefetch(due.stream().mapToLong(id -> id).toArray());
      due.forEach(tx::storedVersion);
      read.addAll(due);
      due = new HashSet<>(laterLinks.read(links, reads.newest()));
      due.removeAll(read);
    } while (!due.isEmpty());
    return read;
  }

  private void note(long later, CommitRecord record) {
    if (idsOf(record).anyMatch(objects::contains)) {
      laterWriters.add(later);
    }
  }

  private static LongStream idsOf(CommitRecord record) {
    return LongStream.concat(Arrays.stream(record.written()), Arrays.stream(record.deleted()));
  }
}
