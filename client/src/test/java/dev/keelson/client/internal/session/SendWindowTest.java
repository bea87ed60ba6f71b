package dev.keelson.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final long MILLIS = 1_000_000;

  private final SendWindow window = new SendWindow();
  private final List<Request> sent = new ArrayList<>();

  @Test
  void quickAnswersToSmallCallsLetNoBurstOfCommitsOntoAFullLink() {
    offer(commit(), 0);
    answerLast(100 * MILLIS);
    offer(commit(), 100 * MILLIS);
    answerLast(1000 * MILLIS);
    for (int i = 0; i < 50; i++) {
      offer(new Request.Fetch(1, List.of()), 1000 * MILLIS);
      answerLast(1000 * MILLIS);
    }
    sent.clear();
    for (int i = 0; i < 50; i++) {
      offer(commit(), 1000 * MILLIS);
    }
    assertThat(sent).hasSizeBetween(1, 3);
  }

  private void offer(Request request, long now) {
    window.hold(new Exchange(request, null, null, null), now);
    while (window.next(now) instanceof Exchange next) {
      sent.add(next.request);
      window.onSent(next, sent.size(), now);
      window.remove(next);
    }
  }

  private void answerLast(long now) {
    window.onAnswered(sent.size(), sent.getLast(), Reply.DONE, now);
  }

  private static Request commit() {
    List<Write> writes = List.of(new Write(64, Write.Kind.BLIND, new byte[40_000]));
    return new Request.Commit(new TxId(1, 0, 1), 1, ObjectSet.EMPTY, writes, 0, 0, new long[0]);
  }
}
