package dev.keelson.client.internal.editing;

import dev.keelson.client.History;
import dev.keelson.client.internal.editing.log.RootIndex;
import dev.keelson.client.internal.editing.log.WholeBuckets;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rebuilds a session from its stored steps. */
final class Replay implements Consumer<Step> {
  /**
   * An edit, the identity of the database whose version numbers it has, and the latest commit that
   * had been displayed when it was stored.
   */
  record Found(Step.Edit edit, long identity, long newestShown) {}

  private final SessionState state;
  private final Map<Long, Found> edits = new LinkedHashMap<>();
  private @Nullable Step last;
  private boolean isConverted;

  Replay(SessionState state) {
    this.state = state;
  }

  @Override
  public void accept(Step step) {
    step.edits().forEach(edit -> state.lastSerial = Math.max(state.lastSerial, edit.serial()));
    state.abandoned.addAll(step.abandoned());
    // A redo may have used a key again.
    step.edits().forEach(edit -> edit.created().forEach(state.abandoned::remove));
    state.shownVersions.load(step.shown().objects());
    loadShownBuckets(step.shown().objects());
    step.shown().ranges().forEach(state.shownEntries::load);
    step.applyTo(
        edits, edit -> new Found(edit, step.basis().getFirst().identity(), state.newestShown()));
    last = step;
  }

  @Nullable Step last() {
    return last;
  }

  /** The edits, once all steps have been given. */
  List<Found> edits() {
    if (!isConverted) {
      WholeBuckets buckets = new WholeBuckets();
      edits.replaceAll(
          (serial, found) ->
              new Found(
                  buckets.convert(found.edit, historyOf(found)),
                  found.identity,
                  found.newestShown));
      isConverted = true;
    }
    return List.copyOf(edits.values());
  }

  private @Nullable History historyOf(Found found) {
    return state.shared.session.isOpen() && found.identity == state.position().identity()
        ? state.history
        : null;
  }

  /** Release 0.5.0 noted the buckets that it showed, so any root may have been shown since then. */
  private void loadShownBuckets(Step.Versions shown) {
    for (int i = 0; i < shown.ids().length; i++) {
      if (!BaseView.isObject(shown.ids()[i])) {
        state.shownEntries.forgetAll(RootIndex.ID, Math.max(shown.numbers()[i], shown.earliest()));
      }
    }
  }
}
