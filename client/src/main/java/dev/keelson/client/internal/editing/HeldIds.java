package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.UnsavedStructures;
import dev.keelson.client.internal.index.IndexId;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps edits from using a {@linkplain DoubtfulIds doubtful id} that the program holds, until the
 * user has agreed. None of this is stored, since neither bodies nor what they hold outlast the
 * program. The caller holds the session's lock, except in a display.
 */
final class HeldIds {
  private record Question(Clash clash, Set<Long> ids) {}

  private final SessionState state;

  /** The ids that the next redo may pass on, whoever holds them. */
  private final Set<Long> accepted = new HashSet<>();

  /** The doubtful ids that redos have passed on, and that no display has met since. */
  private final Set<Long> undisplayed = ConcurrentHashMap.newKeySet();

  /** Why the last redo was refused. */
  private @Nullable Question open;

  HeldIds(SessionState state) {
    this.state = state;
  }

  boolean isAccepted(long id) {
    return accepted.contains(id);
  }

  /** Refuses a redo, and leaves a clash by which the user can accept these ids. */
  NoSuchObjectException refuse(RecordedEdit holder, Set<Long> ids) {
    long id = Collections.min(ids);
    Clash clash = new Clash(holder, id, Clash.HELD_ID, Optional.empty(), 0, 0, Optional.empty());
    open = new Question(clash, ids);
    return new NoSuchObjectException(
        ("Nothing was redone, because %s. clashes() now lists that. To apply the edit to the"
                + " redone object all the same, give that clash to keepMine and redo again."
                + " Otherwise resolve the other clashes by value, or discard the edit.")
            .formatted(clash));
  }

  /** Adds the clash of the last refusal, while there is still something to redo. */
  List<Clash> addTo(List<Clash> clashes) {
    if (open == null || clashes.isEmpty() || !state.log.edits().contains(open.clash.edit())) {
      return clashes;
    }
    return Stream.concat(clashes.stream(), Stream.of(open.clash)).toList();
  }

  void accept(Clash clash) {
    if (open != null && open.clash.equals(clash)) {
      accepted.addAll(open.ids);
      open = null;
    }
  }

  void onRedone(Set<Long> doubtful) {
    undisplayed.addAll(doubtful);
    undisplayed.removeIf(id -> accepted.contains(id) || !state.log.objects.isCreated(id));
    accepted.clear();
    open = null;
  }

  boolean hasUndisplayed() {
    return !undisplayed.isEmpty();
  }

  /** From now on, the program may have the id from a display. */
  void onDisplayed(long id) {
    undisplayed.remove(id);
  }

  /**
   * Refuses a new edit that has a doubtful id from neither a display nor what it read.
   *
   * @param queried the members that its queries of tables have read
   */
  void check(RecordedEdit edit, PageMasks queried) {
    EditLog log = state.log;
    if (log.isEmpty()) {
      undisplayed.clear();
    }
    if (undisplayed.isEmpty()) {
      return;
    }
    Set<Long> held =
        UsedIds.heldBy(state, edit, id -> undisplayed.contains(id) && !queried.contains(id));
    edit.indexes.forEach(
        (index, use) -> {
          // A set gives for a key only the id that it was asked about.
          Stream<Object> looked =
              index.type().equals(IndexId.SET) ? Stream.empty() : use.looked().keySet().stream();
          Stream<Object> scanned =
              use.scanned().stream()
                  .flatMap(
                      read -> IntStream.range(0, read.found().size()).mapToObj(read.found()::key));
          Stream.concat(looked, scanned)
              .flatMap(key -> Stream.ofNullable(log.soFar().find(index, key)))
              .map(UnsavedStructures.KeyState::id)
              .forEach(held::remove);
        });
    check(held);
  }

  /** The same for a merge, or the body of a save, that holds these ids. */
  void check(Set<Long> ids) {
    List<Long> held =
        ids.stream()
            .filter(id -> undisplayed.contains(id) && state.log.objects.isCreated(id))
            .toList();
    if (!held.isEmpty()) {
      throw new NoSuchObjectException(
          ("Object %d may stand for something else since the redo, so this edit was not made. Look"
                  + " the object up within the edit, or check it with the session's read first.")
              .formatted(Collections.min(held)));
    }
  }
}
