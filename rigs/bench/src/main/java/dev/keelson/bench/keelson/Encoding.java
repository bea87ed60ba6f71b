package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import java.util.function.Consumer;

/** One run of a transaction's access to heads and parts, as opaque bytes or as records. */
interface Encoding {
  /** Stands for a new page, where an object to be near is asked for. No object has this id. */
  long APART = 0;

  /** Runs a transaction on the ship's encoding. */
  static void transact(Database database, Ship ship, boolean updates, Consumer<Encoding> body) {
    if (ship.layout() == Layout.INDEXED) {
      ToolEncoding.transact(database, ship, updates, body);
    } else if (ship.typed()) {
      RecordEncoding.transact(database, updates, body);
    } else if (updates) {
      database.write(tx -> body.accept(new ByteEncoding(tx)));
    } else {
      database.read(
          view -> {
            body.accept(new ByteEncoding(view));
            return true;
          });
    }
  }

  /** A {@link Transaction} if this one may write. */
  View raw();

  boolean readHead(long id, Head into);

  int readPart(long id, byte[] into);

  void writeHead(long id, Head head);

  void writePart(long id, byte[] value);

  long createHead(Head head, long near);

  long createPart(byte[] value, long near);

  default long createPart(int assembly, int slot, byte[] value, long near) {
    return createPart(value, near);
  }

  default void deletePart(long id) {
    ((Transaction) raw()).delete(id);
  }

  /** See {@link dev.keelson.bench.store.Navigator#queryAgrees}. */
  default boolean queryAgrees(int assembly, Head head, long choice) {
    throw new IllegalStateException("This ship has no indexes");
  }
}
