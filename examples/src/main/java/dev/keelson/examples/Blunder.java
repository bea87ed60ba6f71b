package dev.keelson.examples;

import dev.keelson.client.Commit;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectSnapshot;
import dev.keelson.objects.Ref;

/** Somebody removes the wrong pipe. A colleague finds out who, sees it as it was, and undoes it. */
final class Blunder {
  private Blunder() {}

  /** Returns what the colleague found. The zone must have a pipe. */
  static String makeAndMend(Keelson careless, Keelson colleague, Zone zone) {
    Ref<Pipe> pipe =
        colleague.read(tx -> zone.pipes().entries(tx).findFirst().orElseThrow().getValue());
    careless.write(
        tx -> {
          zone.remove(tx, tx.get(pipe).number());
          tx.setMessage("Clear the way");
        });

    Commit removal =
        colleague.history().versions(pipe).findFirst().orElseThrow().commit().orElseThrow();
    try (ObjectSnapshot before = colleague.history().asOf(removal.number() - 1)) {
      String number = before.get(pipe).number();
      // The pipe returns under its own id, and with it its index entry and its compartments'.
      colleague.history().undo(removal.number());
      return "%s removed pipe %s (\"%s\"), and that was undone."
          .formatted(removal.author(), number, removal.message());
    }
  }
}
