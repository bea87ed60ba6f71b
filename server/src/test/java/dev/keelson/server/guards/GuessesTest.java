package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Client.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage.Present;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fetch that only reads ahead is tracked like any other, but brings nothing large. */
class GuessesTest {
  private final Cluster cluster = new Cluster();
  private final Client writer = cluster.connect(2);
  private final Client reader = cluster.connect(3);

  @Test
  void aGuessedObjectIsTracked() {
    assertThat(text(((Reply.Pages) guessAfterWriting(1)).pages().getFirst().versions()))
        .isEqualTo("x");
    writer.commit(put(cluster.a, "y"));
    reader.ask(Request.Sync.PLAIN);
    assertThat(text(reader.changes)).isEqualTo("y");
  }

  @Test
  void aLargeValueIsWithheld() {
    Reply.Pages reply = (Reply.Pages) guessAfterWriting(Limits.SMALL_OBJECT_BYTES + 1);
    assertThat(text(reply.pages().getFirst().versions())).isEqualTo("WITHHELD");
  }

  @Test
  void aGuessThatWouldReadMegabytesIsRefused() {
    assertRefused(guessAfterWriting(3 << 20), Reply.Reason.OVERLOADED);
  }

  @Test
  void aGuessLeavesWithTheAnswerOfTheCallBeforeIt() {
    var readIndexes = cluster.hold(Present.class, 1, 3);
    var sync = reader.send(Request.Sync.PLAIN);
    var guess = reader.send(guess());
    assertThat(guess).isNotDone();

    readIndexes.release();
    assertThat(sync).isDone();
    assertThat(guess).isDone();
  }

  @Test
  void aGuessDoesNotWaitLongForThatAnswer() {
    var _ = cluster.hold(Present.class, 1, 3);
    var sync = reader.send(Request.Sync.PLAIN);
    var guess = reader.send(guess());

    cluster.run(40);
    assertThat(sync).isNotDone();
    assertThat(guess).isDone();
  }

  private Reply guessAfterWriting(int length) {
    writer.commit(put(cluster.a, "x".repeat(length)));
    reader.ask(Request.Sync.PLAIN);
    return reader.ask(guess());
  }

  private Request guess() {
    var query = new PageQuery(Ids.page(cluster.a), Ids.bit(cluster.a), 0, true);
    return new Request.Fetch(reader.through, List.of(query), true, false);
  }
}
