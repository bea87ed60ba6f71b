package dev.keelson.bench.keelson;

import dev.keelson.bench.run.Slice;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.client.Database;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Where the machines of one run wait for each other and trade notes: roots of the database. */
public final class Meeting implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(30);
  private static final Duration POLL = Duration.ofMillis(250);

  private final Database database;
  private final String prefix;
  private final Slice slice;
  private int round;

  public Meeting(Endpoint endpoint, String name, Slice slice) {
    this.prefix = "bench-meeting/" + name + "/";
    this.slice = slice;
    database = Database.connect(KeelsonStore.options(endpoint).withTimeout(Duration.ofMinutes(2)));
    if (database.read(view -> view.roots().containsKey(rootOf(slice.index())))) {
      database.close();
      throw new IllegalStateException(
          "This slice has been to a run named " + name + ". Choose another --name.");
    }
  }

  /** Leaves this machine's note, and returns those of all slices in order once they are there. */
  public List<String> exchange(String note) throws InterruptedException {
    byte[] bytes = note.getBytes(StandardCharsets.UTF_8);
    database.write(tx -> tx.setRoot(rootOf(slice.index()), tx.create(bytes)));
    Instant deadline = Instant.now().plus(PATIENCE);
    List<String> notes = new ArrayList<>();
    while (true) {
      notes.addAll(notesFrom(notes.size()));
      if (notes.size() == slice.count()) {
        round++;
        return notes;
      } else if (Instant.now().isAfter(deadline)) {
        throw new IllegalStateException(
            "Slice " + notes.size() + " has not kept up with the others");
      }
      Thread.sleep(POLL);
    }
  }

  @Override
  public void close() {
    database.close();
  }

  /** The notes from this slice on, up to the first that is missing. */
  private List<String> notesFrom(int first) {
    return database.read(
        view -> {
          Map<String, Long> roots = view.roots();
          List<String> notes = new ArrayList<>();
          for (int index = first; roots.get(rootOf(index)) instanceof Long id; index++) {
            notes.add(new String(Objects.requireNonNull(view.get(id)), StandardCharsets.UTF_8));
          }
          return notes;
        });
  }

  private String rootOf(int index) {
    return prefix + round + "/" + index;
  }
}
