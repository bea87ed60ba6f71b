package dev.keelson.client.internal;

import dev.keelson.client.View;
import dev.keelson.client.internal.undo.Link;
import dev.keelson.client.internal.undo.LinkChange;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.protocol.CommitRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What the parts of an undo have put back so far. Whatever has become of that since stays. */
final class UndoProgress {
  /** The parts that have been committed, by this call or an earlier one. */
  final List<Long> parts = new ArrayList<>();

  private final PastReads reads;
  private final long commit;
  private final CommitRecord record;
  private final LaterWork later;

  /** Whether only the baselines have the commit. The values must then show the progress. */
  final boolean isPastHistory;

  // By earlier calls.
  private final Set<Long> back = new HashSet<>();
  private final Set<Long> gone = new HashSet<>();

  UndoProgress(
      PastReads reads, long commit, CommitRecord record, LaterWork later, boolean isPastHistory) {
    this.reads = reads;
    this.commit = commit;
    this.record = record;
    this.later = later;
    this.isPastHistory = isPastHistory;
  }

  /** Until this is called, it knows of no earlier call. */
  void read(long now) {
    if (isPastHistory) {
      readValues(now);
      return;
    }
    later.unfinishedParts().stream().filter(part -> part <= now).forEach(parts::add);
    for (long number : parts) {
      CommitRecord part = new CommitLogReader(reads).record(number);
      Arrays.stream(ClientHistory.changedBy(part)).forEach(back::add);
      Arrays.stream(part.deleted()).forEach(gone::add);
    }
  }

  boolean hasPutBack(long id) {
    return back.contains(id);
  }

  boolean hasDeleted(long id) {
    return gone.contains(id);
  }

  /**
   * Of the links that should have returned with their objects, those that have not. The parts by
   * release 0.7.0 leave most to the last.
   */
  List<LinkChange> leftBehind(List<LinkChange> links, LongPredicate isOrdinary) {
    if (links.isEmpty() || isPastHistory) {
      return List.of();
    }
    Map<Link, Long> left = ClientHistory.evidence(reads).linksLeftBy(parts, isOrdinary.negate());
    return links.stream()
        .filter(each -> left.getOrDefault(each.link(), each.after()) != each.before())
        .toList();
  }

  /** Whether a link has returned though its object seems not to have, since that went again. */
  boolean showsAsBack(LinkChange link, View now) {
    return isPastHistory && link.link().targetIn(now) == link.before();
  }

  /** Written objects have their earlier values, and deleted ones exist: only an undo does that. */
  private void readValues(long now) {
    Map<Long, byte @Nullable []> present = new HashMap<>();
    Set<Long> unwritten = new HashSet<>();
    reads.forEachObject(
        now,
        ClientHistory.changedBy(record),
        (id, copy) -> {
          present.put(id, Undo.fingerprint(id, copy.value()));
          if (copy.number() == commit) {
            unwritten.add(id);
          }
        });
    Arrays.stream(record.deleted()).filter(id -> present.get(id) != null).forEach(back::add);
    ChangeList.pairWithEarlier(
        reads,
        commit - 1,
        Arrays.stream(record.written()).filter(id -> !unwritten.contains(id)).toArray(),
        present,
        change -> {
          if (Arrays.equals(Undo.fingerprint(change.id(), change.before()), change.after())) {
            back.add(change.id());
            if (change.before() == null) {
              gone.add(change.id());
            }
          }
        });
  }
}
