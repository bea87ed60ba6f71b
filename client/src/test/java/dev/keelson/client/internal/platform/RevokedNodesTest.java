package dev.keelson.client.internal.platform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.platform.RevokedNodes.Accusation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevokedNodesTest {
  private final RevokedNodes revoked = new RevokedNodes();

  @Test
  void aRevokedNodeCannotOutvoteTheOthers() {
    revoked.onList("node-3", List.of("node-1", "node-2"));
    revoked.onList("node-1", List.of("node-3"));
    assertThat(List.of("node-1", "node-3")).allMatch(revoked::isRefused);
    revoked.onList("node-2", List.of("node-3"));
    assertThat(List.of("node-1", "node-2", "node-3"))
        .filteredOn(revoked::isRefused)
        .containsExactly("node-3");
  }

  @Test
  void nodesThatTwoHaveNamedAccuseNobodyHoweverManyTheyAre() {
    List<String> stolen = List.of("node-1", "node-2", "node-3");
    revoked.onList("node-4", stolen);
    revoked.onList("node-5", stolen);
    stolen.forEach(node -> revoked.onList(node, List.of("node-4", "node-5")));
    assertThat(List.of("node-4", "node-5")).noneMatch(revoked::isRefused);
    assertThat(stolen).allMatch(revoked::isRefused);
  }

  @Test
  void aNodeThatTheCredentialsNameAccusesNobody() {
    revoked.onRead(List.of("node-1"), List.of());
    revoked.onList("node-1", List.of("node-2"));
    assertThat(revoked.isRefused("node-2")).isFalse();
  }

  @Test
  void theWordOfAnAccusedNodeIsSavedOnlyOnceItIsCleared() {
    List<Accusation> saved = new ArrayList<>(revoked.onList("node-3", List.of("node-1", "node-2")));
    assertThat(revoked.onList("node-1", List.of("node-3"))).isEmpty();
    saved.addAll(revoked.onList("node-2", List.of("node-3")));

    RevokedNodes later = new RevokedNodes();
    later.onRead(List.of(), saved);
    assertThat(List.of("node-1", "node-2", "node-3"))
        .filteredOn(later::isRefused)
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
