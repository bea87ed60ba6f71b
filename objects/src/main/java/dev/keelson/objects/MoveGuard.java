package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Transaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Stops a transaction that takes a record out of one object and puts it in another without the
 * fields that the program does not know. {@link Merge} sees only one object at a time.
 */
final class MoveGuard {
  private static final int READ_BITS = 4093;

  private record Removal(Ref<?> from, PartlyKnown record) {}

  private final Set<Long> written = new HashSet<>();

  /** A Bloom filter of what was read, so that deleting an unread object does not fetch it. */
  private final AtomicLongArray read = new AtomicLongArray(READ_BITS / Long.SIZE + 1);

  /** By what the program saw of each. */
  private final Map<JsonNode, Removal> removals = new HashMap<>();

  /** Needs no lock, unlike the other methods. */
  void read(long id) {
    if (!mayHaveRead(id)) {
      int bit = Math.floorMod(id, READ_BITS);
      read.accumulateAndGet(bit / Long.SIZE, 1L << bit, (word, mask) -> word | mask);
    }
  }

  private boolean mayHaveRead(long id) {
    int bit = Math.floorMod(id, READ_BITS);
    return (read.get(bit / Long.SIZE) & 1L << bit) != 0;
  }

  void wrote(long id) {
    written.add(id);
  }

  boolean hasWritten(long id) {
    return written.contains(id);
  }

  void removed(Ref<?> from, List<PartlyKnown> records) {
    for (PartlyKnown record : records) {
      JsonNode view = record.binding().view(record.stored());
      if (!view.isEmpty()) {
        removals.put(view, new Removal(from, record));
      }
    }
  }

  void deleting(Ref<?> ref, Transaction transaction) {
    byte[] stored = mayHaveRead(ref.id()) ? transaction.get(ref.id()) : null;
    if (stored != null) {
      try {
        removed(ref, ref.codec().partlyKnownIn(stored));
      } catch (WrongTypeException e) {
        // What the program cannot read, it cannot have moved.
      }
    }
  }

  /** Throws if a removed record turns up, without its unknown fields, in a written object. */
  void check(Transaction transaction) {
    if (removals.isEmpty()) {
      return;
    }
    for (long id : written) {
      byte[] bytes = transaction.get(id);
      if (bytes != null && Document.isDocument(bytes)) {
        search(Document.decode(bytes).fields(), id);
      }
    }
  }

  private void search(JsonNode node, long id) {
    if (node instanceof ObjectNode record) {
      ObjectNode fields = record.objectNode().setAll(record);
      Removal removal = removals.get(fields.without(SealedBinding.TYPE_FIELD));
      if (removal != null) {
        throw removal
            .record()
            .refusal("it would be lost on the way to object " + id + ". Add it to your record")
            .at("Cannot move a record out of " + removal.from());
      }
    }
    for (JsonNode part : node) {
      search(part, id);
    }
  }
}
