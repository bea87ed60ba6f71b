package dev.keelson.torture.workload;

import dev.keelson.client.Decoder;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.txn.UpdateAttempt;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a body. It notes every value that passes between the body and the database. */
final class Attempt {
  private static final Decoder<Value> DECODER = Value::new;

  final long id;
  private final boolean modifies;
  private final List<Event.Read> reads = new ArrayList<>();
  private final Map<Long, Event.Write> writes = new HashMap<>();

  Attempt(long id) {
    this(id, false);
  }

  Attempt(long id, boolean mayBeRedone) {
    this.id = id;
    this.modifies = mayBeRedone || id % 4 < 2;
  }

  Event.Ran record() {
    return new Event.Ran(id, reads, List.copyOf(writes.values()));
  }

  /** Reads an object, as bytes in half of the runs and decoded in the others. */
  @Nullable Value read(View view, long key) {
    Value value = id % 2 == 0 ? view.get(key, DECODER) : wrap(view.get(key));
    return saw(key, value, view.version(key));
  }

  /** Reads an object that is never deleted, and not its number, which a deferred value lacks. */
  Value requireValue(View view, long key) {
    Value value = wrap(view.get(key));
    boolean deferred = view instanceof UpdateAttempt update && update.hasReadDeferred(key);
    return Objects.requireNonNull(
        saw(key, value, deferred ? Event.Read.DEFERRED : 0),
        () -> "Object " + key + " has vanished");
  }

  List<@Nullable Value> readMany(View view, long... keys) {
    List<byte @Nullable []> found = view.getMany(keys);
    List<@Nullable Value> values = new ArrayList<>();
    for (int i = 0; i < keys.length; i++) {
      values.add(saw(keys[i], wrap(found.get(i)), view.version(keys[i])));
    }
    return values;
  }

  /** Notes a value that came from the database, and returns it. */
  @Nullable Value saw(long key, @Nullable Value value, long number) {
    Event.Read read =
        value == null
            ? new Event.Read(key, 0, 0, 0)
            : new Event.Read(key, value.writer(), value.checksum(), number);
    Event.Write own = writes.get(key);
    if (own == null) {
      reads.add(read);
    } else if (own.checksum() != read.checksum()) {
      throw new IllegalStateException("A transaction did not see its own write to " + key);
    }
    return value;
  }

  /** Reads an object that is never deleted. */
  Value require(View view, long key) {
    return Objects.requireNonNull(read(view, key), () -> "Object " + key + " has vanished");
  }

  void append(Transaction tx, long key) {
    append(tx, key, require(tx, key));
  }

  /** Extends a list that this run has read. A plain put would have its redo refused. */
  void append(Transaction tx, long key, Value list) {
    Value longer = list.append(id);
    if (modifies) {
      tx.modify(key, _ -> longer.bytes());
    } else {
      tx.put(key, longer.bytes());
    }
    wrote(key, Change.APPEND, longer.checksum());
  }

  void overwrite(Transaction tx, long key) {
    Value value = Value.first(id, 100);
    tx.overwrite(key, value.bytes());
    wrote(key, Change.OVERWRITE, value.checksum());
  }

  /** Creates a list near another object or, if that is 0, on a page of its own. */
  long create(Transaction tx, int paddingBytes, long near) {
    Value value = Value.first(id, paddingBytes);
    long key = near == 0 ? tx.createApart(value.bytes()) : tx.create(value.bytes(), near);
    wrote(key, Change.CREATE, value.checksum());
    return key;
  }

  /** Deletes an object that this run has read. */
  void delete(Transaction tx, long key) {
    tx.delete(key);
    wrote(key, Change.DELETE, 0);
  }

  static @Nullable Value wrap(byte @Nullable [] bytes) {
    return bytes == null ? null : new Value(bytes);
  }

  private void wrote(long key, Change change, int checksum) {
    writes.put(key, new Event.Write(key, change, checksum));
  }
}
