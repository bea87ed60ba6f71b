package dev.keelson.client.internal;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.undo.InForce;
import dev.keelson.client.internal.undo.LaterLinks;
import dev.keelson.client.internal.undo.Link;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.undo.UndoEvidence;
import dev.keelson.client.internal.undo.UndoLog;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.PastWrites;
import dev.keelson.protocol.CommitRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the log has against the undo of one commit, where the values show nothing: an earlier undo,
 * or later work that ended on the commit's own value. The log is read only when it is first asked.
 */
final class LaterWork implements Undo.LogCheck {
  private final PastReads reads;
  private final long commit;
  private final long[] ids;
  private final UndoEvidence evidence;
  private final UndoLog log;
  private final LaterLinks links;

  /** The later commits that wrote any of the same objects, and which ones. */
  private final Map<Long, long[]> writers = new TreeMap<>();

  private boolean hasBegun;

  /** No work in force up to this commit has changed the links that are still to be put back. */
  private long linksCheckedThrough;

  /** The undo's own parts that wrote only over leaves and buckets which had been checked. */
  private final Set<Long> checkedParts = new HashSet<>();

  LaterWork(PastReads reads, long commit, CommitRecord record) {
    this.reads = reads;
    this.commit = commit;
    ids = Arrays.stream(ClientHistory.changedBy(record)).sorted().toArray();
    evidence = ClientHistory.evidence(reads);
    log = new UndoLog(new CommitLogReader(reads), evidence, commit - 1, this::note);
    links = new LaterLinks(reads);
    linksCheckedThrough = commit;
  }

  /** The parts of the commit's undo, if that has begun and not ended. */
  List<Long> unfinishedParts() {
    catchUp();
    return log.about(List.of(commit)).unfinishedParts(commit);
  }

  @Override
  public void check(List<Long> objects, List<Long> sums, List<Long> noted) {
    catchUp();
    Set<Long> wanted = new HashSet<>(objects);
    List<Long> asked = new ArrayList<>(List.of(commit));
    writers.forEach(
        (later, written) -> {
          if (Arrays.stream(written).anyMatch(wanted::contains)) {
            asked.add(later);
          }
        });
    InForce state = log.about(asked);
    state.checkMayUndo(commit, sums);
    evidence.checkNotes(commit, noted, state);
    Set<Long> inTheWay = new TreeSet<>();
    // A write of the very same bytes has no undo, so it would be in the way for good.
    PastWrites writes =
        new PastWrites(
            reads,
            (later, id, before, after) -> {
              if (!Arrays.equals(before.value(), after.value())) {
                inTheWay.add(id);
              }
            });
    writers.forEach(
        (later, written) -> {
          if (state.isWork(later)) {
            Arrays.stream(written)
                .filter(id -> wanted.contains(id) && !inTheWay.contains(id))
                .forEach(id -> writes.ask(later, id));
          }
        });
    writes.finish();
    if (!inTheWay.isEmpty()) {
      throw new UndoRefusedException(commit, List.copyOf(inTheWay), List.of());
    }
  }

  @Override
  public void checkLinks(Map<Link, Long> left) {
    Set<Long> changers = left.isEmpty() ? Set.of() : changersOf(left.keySet());
    if (!changers.isEmpty()) {
      catchUp();
      links.check(commit, left, log.about(changers, List.of()), id -> false);
    }
  }

  /** Checks all the links of an undo in parts, so that each part need only look at what is new. */
  void checkAllLinks(Map<Link, Long> left) {
    long present = reads.newest();
    checkLinks(left);
    linksCheckedThrough = present;
  }

  void addCheckedPart(long part) {
    checkedParts.add(part);
  }

  @Override
  public boolean hasChecked(long version) {
    return version <= linksCheckedThrough || checkedParts.contains(version);
  }

  private Set<Long> changersOf(Set<Link> wanted) {
    for (long start = commit; ; ) {
      Map<Link, Long> starts = new HashMap<>();
      for (Link link : wanted) {
        starts.put(link, start);
      }
      try {
        links.read(starts, reads.newest());
        return links.changersOf(starts);
      } catch (SnapshotTooOldException e) {
        long horizon = hasBegun ? new CommitLogReader(reads).oldest() : start;
        if (horizon <= start) {
          throw e;
        }
        start = horizon;
      }
    }
  }

  /**
   * For an undo that has begun, which must be able to end. From here on the commits that the
   * history drops unread are passed over. The values and the sums' notes still show a second undo.
   */
  void goOnPastHistory() {
    hasBegun = true;
  }

  private void catchUp() {
    while (true) {
      try {
        log.catchUp();
        return;
      } catch (SnapshotTooOldException e) {
        if (!hasBegun || !log.skipDropped()) {
          throw e;
        }
        writers.clear();
      }
    }
  }

  private void note(long later, CommitRecord record) {
    long[] shared =
        Arrays.stream(ClientHistory.changedBy(record))
            .filter(id -> Arrays.binarySearch(ids, id) >= 0)
            .toArray();
    if (later != commit && shared.length > 0) {
      writers.put(later, shared);
    }
  }
}
