package dev.keelson.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.ScriptedCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class KnownGatewaysTest {
  private static final List<String> CLUSTER = List.of("a:1", "b:1", "c:1", "d:1", "e:1");

  @Test
  void workstationsThatAreGivenAFewNodesSpreadOverAll() {
    assertThat(firstGateways(List.of("a:1", "b:1"))).containsExactlyInAnyOrderElementsOf(CLUSTER);
  }

  @Test
  void aWorkstationThatIsGivenOneNodeStartsThere() {
    assertThat(firstGateways(List.of("b:1"))).containsExactly("b:1");
  }

  private static Set<String> firstGateways(List<String> given) {
    Set<String> used = new HashSet<>();
    try (var platform = new ScriptedCluster()) {
      for (int workstation = 0; workstation < 500; workstation++) {
        KnownGateways gateways = new KnownGateways(platform, given);
        String address = gateways.next();
        if (gateways.prefersAnother(address, CLUSTER)) {
          address = gateways.next();
          assertThat(gateways.prefersAnother(address, CLUSTER)).isFalse();
        }
        used.add(address);
      }
    }
    return used;
  }
}
