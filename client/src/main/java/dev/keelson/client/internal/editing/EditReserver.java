package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.txn.EarlyReservation;
import dev.keelson.protocol.ObjectSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the hot objects that edits read, for a program that edits, saves at once, and starts
 * over after a clash. Each such <i>try</i> would otherwise get through only by chance. A try
 * reserves until its save:
 *
 * <ul>
 *   <li>from its first call, what the try before it clashed on, if that is hot or has clashed twice
 *       running, and for writing if it wrote that;
 *   <li>or else from its first edit's first hot read, if this client's last save was quick.
 * </ul>
 *
 * <p>A session that goes at a person's pace reserves nothing. The session's lock guards this.
 */
final class EditReserver {
  /** A try that takes longer, or a longer pause before the next, has a person in it. */
  private static final long PROMPT_NANOS = 500_000_000;

  private static final long LONGEST_WAIT_NANOS = 3_000_000_000L;

  private final SessionState state;

  /** What the next try should reserve. */
  private ObjectSet wanted = ObjectSet.EMPTY;

  /** What the last refused try clashed on. */
  private ObjectSet lastClashes = ObjectSet.EMPTY;

  private @Nullable EarlyReservation reservation;

  /** That of the try which the next one repeats. */
  private @Nullable EarlyReservation lost;

  private long beganNanos;
  private long clashedNanos;

  EditReserver(SessionState state) {
    this.state = state;
    beganNanos = now() - PROMPT_NANOS;
  }

  /** Precedes each call that may begin a try: an edit, a list of clashes and a redo. */
  void beforeReading() {
    ObjectSet reads = wanted;
    wanted = ObjectSet.EMPTY;
    if (reads.pageCount() == 0) {
      beganNanos = state.log.isEmpty() && reservation == null ? now() : beganNanos;
      return;
    }
    long tryNanos = clashedNanos - beganNanos;
    if (tryNanos < PROMPT_NANOS && now() - clashedNanos < PROMPT_NANOS) {
      reserve(reads, tryNanos + state.shared.commitNanos(), lost);
    }
    beganNanos = now();
  }

  /** Is told that an edit is about to read a hot object. Tells whether the cache has moved. */
  boolean reserveForHotRead(long id) {
    if (reservation != null || !state.log.isEmpty()) {
      return false;
    }
    long askedNanos = now();
    state
        .shared
        .savePace
        .takePrediction()
        .ifPresent(nanos -> reserve(ObjectSet.of(id), nanos, null));
    beganNanos += now() - askedNanos; // A wait for others says nothing of this program's pace.
    return reservation != null;
  }

  /** The reservation for a save that begins now, which must then call {@link #afterSave}. */
  @Nullable EarlyReservation forSave() {
    if (now() - beganNanos >= 2 * PROMPT_NANOS) {
      release();
    }
    return reservation;
  }

  /** Ends a try: a save or a redo was refused for these clashes. */
  void onRefused(List<Clash> clashes) {
    lost = reservation;
    release();
    ObjectSet hot = state.shared.hotForUpdate();
    long[] ids =
        clashes.stream().filter(clash -> clash.entry().isEmpty()).mapToLong(Clash::id).toArray();
    // An object is called hot only after it has been so for a while.
    wanted =
        ObjectSet.of(
            Arrays.stream(ids)
                .filter(id -> hot.contains(id) || lastClashes.contains(id))
                .toArray());
    lastClashes = ObjectSet.of(ids);
    clashedNanos = now();
  }

  void afterSave(EditLog edits) {
    release();
    ObjectSet hot = state.shared.hotForUpdate();
    // Reserving for a read is no use to edits that write.
    if (edits.objects.ids().noneMatch(hot::contains)) {
      state.shared.savePace.onSave(now() - beganNanos);
    }
  }

  private void release() {
    if (reservation != null) {
      reservation.release();
      reservation = null;
    }
  }

  private void reserve(ObjectSet reads, long nanos, @Nullable EarlyReservation before) {
    Deadline deadline = state.shared.fetcher.newDeadline().atMost(LONGEST_WAIT_NANOS);
    ObjectSet written = ObjectSet.of(state.log.objects.ids().filter(reads::contains).toArray());
    try {
      reservation =
          EarlyReservation.await(
              state.shared, state.log.cache, reads, written, nanos, before, deadline);
    } catch (UnavailableException | OverloadedException e) {
      // The call goes on without one, and an edit may well be made offline.
    }
  }

  private long now() {
    return state.shared.session.platform.nanoTime();
  }
}
