package dev.keelson.bench.keelson;

import dev.keelson.bench.run.Slice;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Where the machines of one run wait for each other and trade notes: roots of the database. One
 * that leaves early says so there, and the others then give up too.
 */
public final class Meeting implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(30);
  private static final Duration POLL = Duration.ofMillis(250);

  /** The root that names the first slice to have left early. */
  private static final String LEAVER = "left";

  private final ClientOptions options;
  private final Database database;
  private final String prefix;
  private final Slice slice;
  private int round;
  private volatile boolean isOver;

  public Meeting(Endpoint endpoint, String name, Slice slice) {
    this.prefix = "bench-meeting/" + name + "/";
    this.slice = slice;
    options = KeelsonStore.options(endpoint);
    database = Database.connect(options.withTimeout(Duration.ofMinutes(2)));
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

  /** There is no further exchange, so nobody waits for this machine. */
  public void end() {
    isOver = true;
  }

  @Override
  public void close() {
    database.close();
    if (!isOver) {
      noteLeaving();
    }
  }

  /** On a connection of its own, so that Ctrl-C does not wait minutes for a lost cluster. */
  private void noteLeaving() {
    byte[] index = Integer.toString(slice.index()).getBytes(StandardCharsets.UTF_8);
    try (Database brief = Database.connect(options.withTimeout(Duration.ofSeconds(10)))) {
      brief.write(
          tx -> {
            if (!tx.roots().containsKey(prefix + LEAVER)) {
              tx.setRoot(prefix + LEAVER, tx.create(index));
            }
          });
    }
  }

  /** The notes from this slice on, up to the first that is missing. */
  private List<String> notesFrom(int first) {
    return database.read(
        view -> {
          Map<String, Long> roots = view.roots();
          if (roots.get(prefix + LEAVER) instanceof Long id) {
            throw new IllegalStateException(
                "Slice " + text(view, id) + " has failed or was stopped. Its output says why.");
          }
          List<String> notes = new ArrayList<>();
          for (int index = first; roots.get(rootOf(index)) instanceof Long id; index++) {
            notes.add(text(view, id));
          }
          return notes;
        });
  }

  private static String text(View view, long id) {
    return new String(Objects.requireNonNull(view.get(id)), StandardCharsets.UTF_8);
  }

  private String rootOf(int index) {
    return prefix + round + "/" + index;
  }
}
