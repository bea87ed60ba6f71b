package dev.keelson.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PageHeadsTest {
  @Test
  void itAgreesWithAMapAsItGrows() {
    SplittableRandom random = new SplittableRandom(1);
    PageHeads heads = new PageHeads(0);
    Map<Long, Long> expected = new HashMap<>();
    for (long place = 0; place < 20_000; place++) {
      long page = random.nextLong(5000);
      assertThat(heads.get(page)).isEqualTo(expected.getOrDefault(page, PageHeads.NOWHERE));
      heads.put(page, place);
      expected.put(page, place);
    }
    assertThat(heads.size()).isEqualTo(expected.size());
  }
}
