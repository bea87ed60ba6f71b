package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version.Kind;
import org.junit.jupiter.api.Test;

/** Which changes reach a page's holders with their values. */
class PushedValuesTest {
  private final Cluster cluster = new Cluster();
  private final Client writer = cluster.connect(2);
  private final Client reader = cluster.connect(3);

  @Test
  void aValueThatTravelsWithItsPageComesWithItsChange() {
    assertThat(toldAfter(1, Limits.SMALL_OBJECT_BYTES)).isEqualTo(Kind.VALUE);
  }

  @Test
  void aLargerValueIsWithheld() {
    assertThat(toldAfter(1, Limits.SMALL_OBJECT_BYTES + 1)).isEqualTo(Kind.WITHHELD);
  }

  @Test
  void theValueOfAnObjectThatKeepsChangingComesOnlyUpToAKilobyte() {
    assertThat(toldAfter(40, 1025)).isEqualTo(Kind.WITHHELD);
    assertThat(toldAfter(40, 1024)).isEqualTo(Kind.VALUE);
  }

  private Kind toldAfter(int changes, int length) {
    reader.readPage();
    for (int i = 0; i < changes; i++) {
      writer.commit(put(cluster.a, "x".repeat(length)));
    }
    reader.ask(Request.Sync.PLAIN);
    return reader.changes.getLast().kind();
  }
}
