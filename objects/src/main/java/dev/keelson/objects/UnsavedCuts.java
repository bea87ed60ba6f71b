package dev.keelson.objects;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Carries what a {@link MoveGuard} knows from one edit of a session to the later ones. It works
 * only inside the bodies of edits and saves, so the session's lock guards it.
 */
final class UnsavedCuts {
  /** An object, and the hash of the bytes that an edit leaves it with. */
  private record Left(long id, int hash) {}

  /** It counts while an unsaved edit leaves its object so. */
  private record Cut(MoveGuard.Removal removal, Left left, long place) {}

  /** Recognises a list of edits without keeping them in the heap once they are saved. */
  private record Mark(int size, int hash) {
    static Mark of(List<Edit> edits) {
      return new Mark(edits.size(), edits.hashCode());
    }

    boolean isStartOf(List<Edit> edits) {
      return edits.size() >= size && edits.subList(0, size).hashCode() == hash;
    }
  }

  private final Database database;
  private final EditingSession session;

  /** The session's edits when the cuts were last looked through. */
  private Mark seen = Mark.of(List.of());

  /** The cuts of those edits. */
  private final List<Cut> standing = new ArrayList<>();

  /** The cuts of the bodies that have run since. Their edits may not have been made. */
  private final List<Cut> recent = new ArrayList<>();

  /** Of the standing cuts and the recent ones. */
  private Losses losses = new Losses();

  private long places;

  /** The place of the body that ran last. */
  private long lastPlace;

  UnsavedCuts(Database database, EditingSession session) {
    this.database = database;
    this.session = session;
  }

  /** An edit's body on the byte layer. It keeps its place among the others when it is redone. */
  <T extends @Nullable Object> Function<Transaction, T> edit(Function<ObjectTransaction, T> body) {
    AtomicLong own = new AtomicLong();
    return raw -> {
      boolean isNew = own.compareAndSet(0, places + 1);
      long place = own.get();
      places = Math.max(places, place);
      // The session lists the edits of a redo only once all their bodies have run, in order.
      if (isNew || place <= lastPlace || !Mark.of(session.edits()).equals(seen)) {
        keepThoseThatStand();
      }
      lastPlace = place;
      var tx = new ObjectTransaction(database, raw);
      T result = body.apply(tx);
      Map<Long, Left> left = new HashMap<>();
      for (var removal : tx.checkWholeAfter(losses, place)) {
        long from = removal.from().id();
        left.computeIfAbsent(from, id -> new Left(id, Arrays.hashCode(raw.get(id))));
        recent.add(new Cut(removal, left.get(from), place));
        losses.add(removal, false, place);
      }
      return result;
    };
  }

  /** Runs the body of a save, and checks that it may commit. */
  void runLast(Transaction raw, Consumer<ObjectTransaction> body) {
    keepThoseThatStand();
    var tx = new ObjectTransaction(database, raw);
    body.accept(tx);
    tx.checkWholeAfter(losses, Long.MAX_VALUE);
  }

  /** Forgets the cuts of edits that were saved, taken back, redone, or never made. */
  private void keepThoseThatStand() {
    List<Edit> now = session.edits();
    boolean anyFell;
    if (seen.isStartOf(now)) {
      anyFell = keepThoseOf(now.subList(seen.size, now.size()), recent);
      standing.addAll(recent);
    } else {
      standing.addAll(recent);
      anyFell = keepThoseOf(now, standing);
    }
    recent.clear();
    seen = Mark.of(now);
    if (anyFell) {
      losses = new Losses();
      standing.forEach(cut -> losses.add(cut.removal, false, cut.place));
    }
  }

  /** Returns whether it has removed any. */
  private static boolean keepThoseOf(List<Edit> edits, List<Cut> cuts) {
    if (cuts.isEmpty()) {
      return false;
    }
    Set<Long> objects = cuts.stream().map(cut -> cut.left.id).collect(Collectors.toSet());
    Set<Left> left = new HashSet<>();
    for (Edit edit : edits) {
      for (long id : edit.written()) {
        if (objects.contains(id)) {
          left.add(new Left(id, Arrays.hashCode(edit.value(id))));
        }
      }
    }
    return cuts.removeIf(cut -> !left.contains(cut.left));
  }
}
