package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Snapshot;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepeatedPastReadsTest {
  @Test
  void aViewOfThePastKeepsItsLastPagesWithNoCache() {
    Scene scene = new Scene();
    User user = scene.connect(scene.leader(), options -> options.withCacheBytes(0));
    long first = user.call(db -> db.update(tx -> tx.createApart(new byte[] {1})));
    long second = user.call(db -> db.update(tx -> tx.createApart(new byte[] {2})));
    Snapshot past = user.call(db -> db.history().asOf(db.history().newest()));
    List<Reply> fetches = scene.repliesTo(Request.Fetch.class);

    for (int i = 0; i < 10; i++) {
      assertThat(user.<byte[]>call(_ -> past.get(first))).containsExactly(1);
      assertThat(user.<byte[]>call(_ -> past.get(second))).containsExactly(2);
    }

    assertThat(fetches).hasSize(2);
  }
}
