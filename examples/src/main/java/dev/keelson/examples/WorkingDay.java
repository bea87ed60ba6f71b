package dev.keelson.examples;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Commit;
import dev.keelson.client.ConflictException;
import dev.keelson.client.LockedException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectHistory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * An engineer claims a compartment for the night, closes her laptop, and looks at the zone on the
 * train. In the morning she reads what has happened, and lays a pipe in an editing session while a
 * colleague works on in the same zone.
 */
final class WorkingDay {
  private static final String CLAIM = "pump room";

  private WorkingDay() {}

  /** Makes a zone of its own, and tells what happens in it. */
  static List<String> run(ClientOptions options, Path cacheFile) {
    List<String> story = new ArrayList<>();
    ClientOptions laptop = options.withName("ada").withCacheFile(cacheFile);
    try (Keelson bo = Keelson.connect(options.withName("bo"))) {
      Zone zone = bo.update(tx -> tx.get(Zone.create(tx, 2)));
      bo.write(tx -> zone.lay(tx, "drain", new Cell(0, 0, 3), new Cell(1, 0, 3)));
      long lastSeen;
      try (Keelson ada = Keelson.connect(laptop)) {
        ada.claim(CLAIM, zone.compartments().getFirst());
        ada.read(zone::numbers);
        lastSeen = ada.history().newest();
      }
      try {
        bo.write(tx -> zone.lay(tx, "bilge", new Cell(1, 1, 1), new Cell(4, 1, 1)));
      } catch (LockedException e) {
        story.add("At night, Bo is told: " + e.getMessage());
      }
      // With a cache file, this connects and the offline view reads even if no node answers.
      try (Keelson ada = Keelson.connect(laptop)) {
        story.add("On the train, Ada sees " + zone.numbers(ada.offline()));
        bo.write(tx -> zone.lay(tx, "vent", new Cell(10, 0, 3), new Cell(11, 0, 3)));
        catchUp(ada.history(), lastSeen, story);
        morning(zone, ada, bo, story);
        ada.releaseClaim(CLAIM);
      }
    }
    return story;
  }

  private static void catchUp(ObjectHistory history, long lastSeen, List<String> story) {
    for (Commit commit : history.commitsAfter(lastSeen).toList()) {
      for (var pipe : history.changes(commit.number(), Pipe.class)) {
        pipe.after().ifPresent(laid -> story.add(commit.author() + " has laid " + laid.number()));
      }
    }
  }

  private static void morning(Zone zone, Keelson ada, Keelson bo, List<String> story) {
    ObjectEditingSession session = ada.edit();
    session.write("lay fuel", tx -> zone.lay(tx, "fuel", new Cell(1, 2, 0), new Cell(11, 2, 0)));
    story.add("Ada sees " + session.read(zone::numbers) + ", and Bo " + bo.read(zone::numbers));

    // Bo crosses her unsaved pipe, in the compartment that she has not claimed.
    bo.write(tx -> zone.lay(tx, "fire", new Cell(8, 0, 0), new Cell(8, 4, 0)));
    try {
      session.save();
    } catch (ConflictException e) {
      story.add("Ada's save clashes, so she redoes " + session.redo(session.clashes()));
      session.save();
    }
    story.add("Bo sees " + bo.read(zone::numbers) + ", with clashes " + bo.read(zone::clashes));
  }
}
