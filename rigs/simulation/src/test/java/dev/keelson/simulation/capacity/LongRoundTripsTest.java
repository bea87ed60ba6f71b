package dev.keelson.simulation.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongRoundTripsTest {
  /** With no readers at all, these round trips leave time for 42 of the plan's 50 changes. */
  @Test
  void thePlansQueueAndItsReadersDoNotHoldEachOtherUp() {
    var servers = new SixServers(1);
    servers.addLag(8000);
    servers.giveThePlanAllItsReaders();
    servers.offer(10_000, 4);
    Stretch queued = servers.offer(14_000, 2);
    servers.audit();

    assertThat(queued.carried()).as(queued.describe()).isGreaterThan(11_500);
    assertThat(queued.p99Millis()).as(queued.describe()).isLessThan(1500);
    assertThat(queued.planChanges()).as(queued.describe()).isGreaterThan(28);
  }
}
