package dev.keelson.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LostCommits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LossCallsTest {
  private final LossCalls calls = new LossCalls();
  private final List<String> answers = new ArrayList<>();

  @Test
  void eachCallGetsTheLossAfterThoseThatItKnowsWheneverThatWasFound() {
    calls.onLoss(new LostCommits(5, 7));
    ask(1);
    assertThat(answers).isEmpty();
    ask(0);
    calls.onLoss(new LostCommits(20, 21));
    calls.onLoss(new LostCommits(30, 31));
    assertThat(answers)
        .containsExactly("{\"lastKept\":5,\"lastLost\":7}", "{\"lastKept\":20,\"lastLost\":21}");
  }

  @Test
  void onlySoManyCallsWait() {
    ask(0);
    assertThatExceptionOfType(LimitExceededException.class).isThrownBy(() -> ask(0));
  }

  private void ask(long known) {
    calls.ask(known, 1, answer -> answers.add(answer.toString()));
  }
}
