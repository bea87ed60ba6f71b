package dev.keelson.objects;

import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.Transaction;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries what a {@link MoveGuard} knows from one edit of a session to the later ones. */
final class UnsavedCuts {
  /** It counts while an unsaved edit leaves the object with bytes of this hash. */
  private record Cut(MoveGuard.Removal removal, int leftHash, long place) {
    boolean isIn(Edit edit) {
      long id = removal.from().id();
      return Arrays.binarySearch(edit.written(), id) >= 0
          && Arrays.hashCode(edit.value(id)) == leftHash;
    }
  }

  private final Queue<Cut> cuts = new ConcurrentLinkedQueue<>();

  private final AtomicLong places = new AtomicLong();

  /** A new edit's place among the others, which it keeps when it is redone. */
  long nextPlace() {
    return places.incrementAndGet();
  }

  /** Forgets the cuts of edits that were saved, taken back, or never made. */
  void keepThoseOf(EditingSession session) {
    if (!cuts.isEmpty()) {
      List<Edit> edits = session.edits();
      Map<List<Long>, Boolean> stands = new HashMap<>();
      cuts.removeIf(
          cut ->
              !stands.computeIfAbsent(
                  List.of(cut.removal.from().id(), (long) cut.leftHash),
                  key -> edits.stream().anyMatch(cut::isIn)));
    }
  }

  /** Runs an edit's body on the typed form of its transaction, and checks that it may be kept. */
  <T extends @Nullable Object> T apply(
      Transaction raw, long place, Function<ObjectTransaction, T> body) {
    var tx = new ObjectTransaction(raw);
    T result = body.apply(tx);
    Map<Long, Integer> left = new HashMap<>();
    var earlier = cuts.stream().filter(cut -> cut.place < place).map(Cut::removal).toList();
    for (var removal : tx.checkWholeAfter(earlier)) {
      int hash = left.computeIfAbsent(removal.from().id(), id -> Arrays.hashCode(raw.get(id)));
      cuts.add(new Cut(removal, hash, place));
    }
    return result;
  }
}
