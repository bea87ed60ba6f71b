package dev.keelson.client.internal.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RevokedNodesTest {
  private final RevokedNodes revoked = new RevokedNodes();

  @Test
  void aRevokedNodeCannotOutvoteTheOthers() {
    revoked.onList("node-3", List.of("node-1", "node-2"));
    revoked.onList("node-1", List.of("node-3"));
    assertThat(List.of("node-1", "node-3")).allMatch(revoked::isRevoked);
    revoked.onList("node-2", List.of("node-3"));
    assertThat(List.of("node-1", "node-2", "node-3"))
        .filteredOn(revoked::isRevoked)
        .containsExactly("node-3");
  }

  @Test
  void onlyAnotherNodeThatWasHeardLatelySparesAPoll() {
    revoked.onHeard("node-1", 0);
    assertThat(revoked.isCurrentFor("node-2", 1)).isTrue();
    assertThat(revoked.isCurrentFor("node-1", 1)).isFalse();
    assertThat(revoked.isCurrentFor("node-2", 60_000_000_000L)).isFalse();
    revoked.onList("node-3", List.of("node-1"));
    assertThat(revoked.isCurrentFor("node-2", 1)).isFalse();
  }
}
