package dev.keelson.audit.load;

import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Tape;
import dev.keelson.client.History;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.objects.Keelson;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A client whose calls are recorded. */
record Connection(String name, Keelson db, Duration timeout, Dataset data, Tape tape) {
  Call call(Kind kind) {
    return new Call(this, kind);
  }

  History history() {
    return db.raw().history();
  }

  boolean read(Consumer<Run> body) {
    Call call = call(Kind.READ);
    return call.make(() -> db.read(view -> call.run(view, body)));
  }

  Call update(Consumer<Run> body) {
    Call call = call(Kind.UPDATE);
    call.make(() -> db.write(tx -> call.run(tx, body)));
    return call;
  }

  void begin(Consumer<Run> body) {
    Call call = call(Kind.BEGIN);
    call.make(
        () -> {
          try (var tx = db.begin()) {
            call.run(tx, body);
            return tx.commit();
          }
        });
  }

  /** Repeats a call that may safely be repeated, until the cluster answers it. */
  static <T> T insist(Supplier<T> call) {
    while (true) {
      try {
        return call.get();
      } catch (UnavailableException | OverloadedException | InDoubtException e) {
        Chance.sleep(100);
      }
    }
  }
}
