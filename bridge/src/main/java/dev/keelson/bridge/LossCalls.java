package dev.keelson.bridge;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LostCommits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Answers the program's calls for the commits that take-overs have lost. They hold no thread. */
final class LossCalls {
  private record Waiting(long place, Consumer<ObjectNode> answer) {}

  private final List<LostCommits> found = new ArrayList<>();
  private final List<Waiting> waiting = new ArrayList<>();

  synchronized void onLoss(LostCommits loss) {
    found.add(loss);
    waiting.removeIf(this::tryToAnswer);
  }

  /** Answers with the first loss after those that the program knows, once there is one. */
  synchronized void ask(long known, int mostWaiting, Consumer<ObjectNode> answer) {
    if (known < 0) {
      throw new IllegalArgumentException("\"known\" cannot be negative");
    }
    Waiting call = new Waiting(known, answer);
    if (tryToAnswer(call)) {
      return;
    } else if (waiting.size() >= mostWaiting) {
      throw new LimitExceededException("Too many calls wait for lost commits");
    }
    waiting.add(call);
  }

  private boolean tryToAnswer(Waiting call) {
    if (call.place >= found.size()) {
      return false;
    }
    LostCommits loss = found.get((int) call.place);
    call.answer.accept(
        Json.object().put("lastKept", loss.lastKept()).put("lastLost", loss.lastLost()));
    return true;
  }
}
