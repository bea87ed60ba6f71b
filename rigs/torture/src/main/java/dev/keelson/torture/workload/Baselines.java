package dev.keelson.torture.workload;

import dev.keelson.client.Baseline;
import dev.keelson.client.History;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Keeps a run's first baseline and its last few. No fault excuses the loss of one. */
final class Baselines {
  private static final int MOST = 6;
  private static final int TRIES = 5;

  private final History history;
  private final Past past;
  private final List<Baseline> kept = new ArrayList<>();

  Baselines(History history, Past past) {
    this.history = history;
    this.past = past;
  }

  void keepPresent() {
    long commit = history.newest();
    kept.add(keep("commit " + commit, commit));
    if (kept.size() > MOST) {
      Baseline dropped = kept.get(1);
      kept.removeIf(dropped::equals);
      history.drop(dropped.name());
    }
  }

  private Baseline keep(String name, long commit) {
    for (int tries = 1; ; tries++) {
      try {
        return history.keep(name, commit);
      } catch (UnavailableException e) {
        if (tries == TRIES) {
          throw e;
        }
      }
    }
  }

  /** Reads the dataset at each for the checker, and describes those that are lost. */
  void audit(Consumer<String> missing) {
    List<Baseline> listed = history.baselines();
    for (Baseline baseline : kept) {
      if (!listed.contains(baseline)) {
        missing.accept(baseline + " is not listed");
      }
      try {
        past.readAll(baseline.commit());
      } catch (SnapshotTooOldException e) {
        missing.accept(baseline + " cannot be read: " + e.getMessage());
      }
    }
  }
}
