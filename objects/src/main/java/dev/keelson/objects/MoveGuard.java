package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Stops a transaction that takes a record out of one object and builds it anew in another, without
 * the fields that the program does not know. {@link Merge} sees only one object at a time.
 *
 * <p>The record may have been edited on the way. So any record of its shape that is new to another
 * object counts as that one, unless its {@link Key} differs. Without a key, a deleted object counts
 * as moved only if an equal record turns up. So does a record that an earlier edit of the same
 * session has cut, since a session holds much unrelated work.
 */
final class MoveGuard {
  /**
   * A record that has left an object with its unknown fields, by its {@link Fingerprints}.
   *
   * @param view what the program saw of it
   */
  record Removal(
      Ref<?> from,
      RecordBinding binding,
      String unknownFields,
      boolean isNested,
      long whole,
      long view,
      Likeness likeness) {
    static Removal of(Ref<?> from, PartlyKnown record) {
      RecordBinding binding = record.binding();
      JsonNode view = DeepStack.call(() -> binding.shownView(record.stored()));
      return new Removal(
          from,
          binding,
          record.unknownFields(),
          !record.path().isEmpty(),
          Fingerprints.of(record.stored()),
          Fingerprints.of(view),
          Likeness.of(binding, view));
    }

    WrongTypeException refusal(String reason) {
      return PartlyKnown.refusal(unknownFields, reason).at("Cannot move a record out of " + from);
    }
  }

  /** What a nested record keeps when it is edited: the names of its fields, and its key if any. */
  record Likeness(Set<String> fields, List<JsonNode> key) {
    static Likeness of(RecordBinding binding, JsonNode view) {
      return new Likeness(
          Losses.namesIn(view),
          binding.fields().stream()
              .filter(RecordField::isKey)
              .map(field -> view.path(field.name()))
              .toList());
    }
  }

  /** The records that an object held before the first write, as bytes or as fingerprints. */
  private record Before(byte[] bytes, long[] prints) {
    static final Before NOTHING = new Before(new byte[0], new long[0]);

    /** Takes no more room than twice a value of this size, whose bytes have a limit. */
    Before beside(int writtenBytes) {
      return bytes.length <= 2 * writtenBytes ? this : new Before(NOTHING.bytes, all().toArray());
    }

    LongStream all() {
      LongStream.Builder all = LongStream.builder();
      Fingerprints.forEachRecord(bytes, (record, print) -> all.add(print));
      return LongStream.concat(all.build(), LongStream.of(prints));
    }
  }

  private final Map<Long, Before> written = new HashMap<>();
  private final List<Removal> removals = new ArrayList<>();

  /** Notes an object that is created or deleted. */
  void wrote(long id) {
    written.put(id, Before.NOTHING);
  }

  void wrote(long id, byte[] before, byte[] after) {
    Before first = written.getOrDefault(id, new Before(before, Before.NOTHING.prints));
    written.put(id, first.beside(after.length));
  }

  boolean hasWritten(long id) {
    return written.containsKey(id);
  }

  void removed(Ref<?> from, List<PartlyKnown> records) {
    records.forEach(record -> removals.add(Removal.of(from, record)));
  }

  /**
   * An object is not fetched for this if nothing can have been moved out of it: the transaction has
   * not read it, and the program has met no unknown field in any of its type.
   */
  void deleting(Ref<?> ref, Transaction transaction) {
    boolean mayHaveSeen = transaction.hasRead(ref.id()) || ref.codec().wasReadInPart();
    byte[] stored = mayHaveSeen ? transaction.get(ref.id()) : null;
    if (stored != null) {
      try {
        removed(ref, ref.codec().partlyKnownIn(stored));
      } catch (WrongTypeException e) {
        // What the program cannot read, it cannot have moved.
      }
    }
  }

  /**
   * Throws if a removed record turns up, without its unknown fields, in a written object.
   *
   * @param unsaved what the unsaved edits of its session have removed
   * @param place this edit's place among those. Only the earlier ones count
   * @return those of its own removals that have not turned up at all
   */
  List<Removal> check(Transaction transaction, Losses unsaved, long place) {
    if (removals.isEmpty() && unsaved.isEmpty()) {
      return List.of();
    }
    Map<Long, Integer> arrived = new HashMap<>();
    Map<Long, Map<Long, JsonNode>> arrivals = new HashMap<>();
    written.forEach(
        (id, before) -> {
          Map<Long, Integer> had = new HashMap<>();
          before.all().forEach(print -> had.merge(print, 1, Integer::sum));
          Map<Long, JsonNode> gained = new HashMap<>();
          Fingerprints.forEachRecord(
              transaction.get(id),
              (record, print) -> {
                if (had.merge(print, -1, Integer::sum) < 0) {
                  arrived.merge(print, 1, Integer::sum);
                  gained.put(print, record);
                }
              });
          arrivals.put(id, gained);
        });
    Losses losses = new Losses();
    List<Removal> lost = new ArrayList<>();
    for (Removal removal : removals) {
      boolean movedWhole = arrived.merge(removal.whole, -1, Integer::sum) >= 0;
      if (!movedWhole) {
        losses.add(removal, removal.isNested, 0);
        lost.add(removal);
      }
    }
    arrivals.forEach(
        (id, records) ->
            records.forEach(
                (print, one) -> {
                  losses.check(one, print, id, place);
                  unsaved.check(one, print, id, place);
                }));
    return lost;
  }
}
