package dev.keelson.simulation.oracle;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Difference;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Version;
import dev.keelson.simulation.world.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Every difference that a gateway sends must lead from the version that it names to the one that it
 * stands for. A client that finds otherwise just fetches the value, so no read would show it.
 */
final class Differences {
  private final List<Version> unchecked = new ArrayList<>();

  void onAnswer(Answer answer) {
    if (answer.changes() instanceof Answer.Changes changes) {
      note(changes.versions());
    }
    if (answer.reply() instanceof Reply.Moved moved) {
      note(moved.wanted());
    } else if (answer.reply() instanceof Reply.Pages pages) {
      pages.pages().forEach(page -> note(page.versions()));
    }
  }

  void onHistoryLost() {
    unchecked.clear();
  }

  /** Returns how many it checked. The history lacks the objects that the libraries keep. */
  int check(History history) {
    int checked = 0;
    for (Version version : unchecked) {
      History.State state = history.at(version.id(), version.number());
      if (state.number() != version.number()) {
        continue;
      }
      long base = Difference.baseOf(version.bytes());
      if (!(history.at(version.id(), base).value() instanceof byte[] value)
          || !Arrays.equals(Difference.apply(base, value, version.bytes()), state.value())) {
        throw new Violation(
            "difference",
            "%d at %d does not follow from its version %d"
                .formatted(version.id(), version.number(), base));
      }
      checked++;
    }
    unchecked.clear();
    return checked;
  }

  private void note(List<Version> versions) {
    for (Version version : versions) {
      if (version.kind() == Version.Kind.DELTA && version.bytes().length > 0) {
        unchecked.add(version);
      }
    }
  }
}
