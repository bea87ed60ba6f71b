package dev.keelson.server.support;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither of a node's clocks alone can age its history. */
class SteadyClockTest {
  @ParameterizedTest
  @CsvSource({
    "3600000, 3600000, 3600000",
    "3600000, 0, 1",
    "3600000, 86400000, 0",
    "10, 86400000, 10"
  })
  void aLeapCountsOnlyIfBothClocksMadeIt(long monotonicMillis, long wallMillis, long counted) {
    ManualHost host = new ManualHost();
    SteadyClock clock = new SteadyClock(host);
    host.now += monotonicMillis * 1000;
    host.wallAheadMillis += wallMillis - monotonicMillis;
    assertThat(clock.millis()).isEqualTo(counted);
  }
}
