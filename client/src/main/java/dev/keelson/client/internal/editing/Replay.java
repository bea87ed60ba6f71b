package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.work.Step;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rebuilds a session from its stored steps. */
final class Replay implements Consumer<Step> {
  /** An edit, and the identity of the database whose version numbers it has. */
  record Found(Step.Edit edit, long identity) {}

  private final SessionState state;
  private final Map<Long, Found> edits = new LinkedHashMap<>();
  private @Nullable Step last;

  Replay(SessionState state) {
    this.state = state;
  }

  @Override
  public void accept(Step step) {
    if (step.clears()) {
      edits.clear();
    }
    Arrays.stream(step.dropped()).forEach(edits::remove);
    for (Step.Edit edit : step.edits()) {
      edits.put(edit.serial(), new Found(edit, step.basis().getFirst().identity()));
      state.lastSerial = Math.max(state.lastSerial, edit.serial());
    }
    state.abandoned.addAll(step.abandoned());
    state.shownVersions.load(step.shown().objects());
    step.shown().ranges().forEach(state.shownEntries::load);
    last = step;
  }

  @Nullable Step last() {
    return last;
  }

  List<Found> edits() {
    return List.copyOf(edits.values());
  }
}
