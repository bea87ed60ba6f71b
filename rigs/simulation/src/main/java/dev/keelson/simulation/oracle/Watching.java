package dev.keelson.simulation.oracle;

import dev.keelson.client.Watch;
import dev.keelson.simulation.world.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one watch has told its listener. */
public final class Watching {
  private final Oracle oracle;
  private final long[] ids;
  private final List<Watch.Change> changes = new ArrayList<>();
  private long startedAt = Long.MAX_VALUE;

  Watching(Oracle oracle, long[] ids) {
    this.oracle = oracle;
    this.ids = ids;
  }

  /** The call that set it up has returned. */
  public void started() {
    startedAt = oracle.tick();
  }

  public void told(List<Watch.Change> batch) {
    changes.addAll(batch);
  }

  /** Whether it has told of each object's last change, if that was asked for after it started. */
  public boolean isUpToDate() {
    History history = oracle.history();
    for (long id : ids) {
      long newest = history.at(id, history.last()).number();
      if (oracle.sentAt(newest) > startedAt
          && changes.stream()
              .noneMatch(change -> change.id() == id && change.version() == newest)) {
        return false;
      }
    }
    return true;
  }

  void check(History history) {
    long previous = 0;
    Map<Long, Long> told = new HashMap<>();
    for (Watch.Change change : changes) {
      History.State state = history.at(change.id(), change.version());
      if (state.number() != change.version() || !Arrays.equals(state.value(), change.value())) {
        throw new Violation("watch", this + " told of a version that never was");
      }
      Long earlier = told.put(change.id(), change.version());
      if (change.version() < previous || (earlier != null && earlier == change.version())) {
        throw new Violation("watch", this + " is out of order at " + change.version());
      }
      previous = change.version();
    }
  }

  @Override
  public String toString() {
    List<String> told = changes.stream().map(c -> c.id() + "@" + c.version()).toList();
    return "the watch of " + Arrays.toString(ids) + " that told " + told;
  }
}
