package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Admin;
import dev.keelson.protocol.Ids;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminTest extends ClusterTest {
  @Test
  void eachNodeTellsOfItself() {
    try (Admin admin = Admin.connect(at(1))) {
      assertThat(cluster.addresses())
          .map(address -> admin.status(address).node())
          .containsExactly(1, 2, 3);
    }
  }

  @Test
  void aRestoreKeepsIdsAndNeverOverwrites() {
    long first = Ids.of(Ids.pageOf(0, 5000), 7);
    long onNewShard = Ids.of(Ids.pageOf(5, 9), 0);
    List<Admin.Entry> entries =
        List.of(new Admin.Entry(first, bytes(1)), new Admin.Entry(onNewShard, bytes(2)));
    try (Admin admin = Admin.connect(at(1))) {
      assertThat(admin.restore(entries.iterator())).isEqualTo(2);
      assertThat(List.of(read(bob, first), read(bob, onNewShard))).containsExactly(1L, 2L);
      assertThatThrownBy(() -> admin.restore(entries.iterator()))
          .hasMessageContaining("has been used");
    }
  }
}
