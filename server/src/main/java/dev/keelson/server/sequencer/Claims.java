package dev.keelson.server.sequencer;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Which turns want which objects, by page. */
final class Claims {
  /** The slots of one page that a turn reads, and those that it writes. */
  record Claim(Turn turn, long page, long shared, long exclusive) {
    boolean clashesWith(Claim other) {
      return (exclusive & (other.shared | other.exclusive)) != 0 || (shared & other.exclusive) != 0;
    }
  }

  /** In order of arrival. They are kept apart so that a hot object's many readers never meet. */
  private record OnPage(ArrayDeque<Claim> writing, ArrayDeque<Claim> reading) {
    ArrayDeque<Claim> like(Claim claim) {
      return claim.exclusive != 0 ? writing : reading;
    }
  }

  private final Long2ObjectOpenHashMap<OnPage> byPage = new Long2ObjectOpenHashMap<>();
  private int count;

  int count() {
    return count;
  }

  void add(Turn turn, ObjectSet shared, ObjectSet exclusive) {
    for (int i = 0; i < exclusive.pageCount(); i++) {
      long page = exclusive.page(i);
      add(new Claim(turn, page, shared.maskOf(page) & ~exclusive.mask(i), exclusive.mask(i)));
    }
    for (int i = 0; i < shared.pageCount(); i++) {
      if (exclusive.maskOf(shared.page(i)) == 0) {
        add(new Claim(turn, shared.page(i), shared.mask(i), 0));
      }
    }
  }

  void remove(Turn turn) {
    for (Claim claim : turn.claims) {
      OnPage claims = beside(claim);
      claims.like(claim).remove(claim);
      if (claims.writing.isEmpty() && claims.reading.isEmpty()) {
        byPage.remove(claim.page);
      }
    }
    count -= turn.claims.size();
  }

  /** Whether a turn that has been granted wants this object. */
  boolean isHeld(long id) {
    return byPage.get(Ids.page(id)) instanceof OnPage claims
        && Stream.concat(claims.writing.stream(), claims.reading.stream())
            .anyMatch(
                claim ->
                    claim.turn.granted && ((claim.shared | claim.exclusive) & Ids.bit(id)) != 0);
  }

  /** Visits the turns that clash with this one, once for each page. It may be among them. */
  void forEachClash(Turn turn, Consumer<Turn> visitor) {
    for (Claim claim : turn.claims) {
      Consumer<Claim> ifClashing =
          other -> {
            if (claim.clashesWith(other)) {
              visitor.accept(other.turn);
            }
          };
      OnPage claims = beside(claim);
      claims.writing.forEach(ifClashing);
      if (claim.exclusive != 0) {
        claims.reading.forEach(ifClashing);
      }
    }
  }

  /** Those that read an object that this turn reads, among the first so many of each page. */
  Stream<Turn> fellowReaders(Turn turn, int mostPerPage) {
    return turn.claims.stream()
        .flatMap(
            claim ->
                beside(claim).reading.stream()
                    .limit(mostPerPage)
                    .filter(other -> (claim.shared & other.shared) != 0)
                    .map(Claim::turn));
  }

  private void add(Claim claim) {
    byPage
        .computeIfAbsent(claim.page, _ -> new OnPage(new ArrayDeque<>(1), new ArrayDeque<>(1)))
        .like(claim)
        .add(claim);
    claim.turn.claims.add(claim);
    count++;
  }

  private OnPage beside(Claim claim) {
    return Objects.requireNonNull(byPage.get(claim.page));
  }
}
