package dev.keelson.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class PageHeadsTest {
  @Test
  void itAgreesWithAMapAsItGrows() {
    SplittableRandom random = new SplittableRandom(1);
    PageHeads heads = new PageHeads(0);
    Map<Long, Long> expected = new HashMap<>();
    Map<Long, Long> slots = new HashMap<>();
    for (long place = 0; place < 20_000; place++) {
      long page = random.nextLong(5000);
      assertThat(heads.get(page)).isEqualTo(expected.getOrDefault(page, PageHeads.NOWHERE));
      assertThat(heads.slots(page)).isEqualTo(slots.getOrDefault(page, 0L));
      long id = Ids.of(page, random.nextInt(Ids.SLOTS));
      heads.put(id, place);
      slots.merge(page, Ids.bit(id), (a, b) -> a | b);
      expected.put(page, place);
    }
    assertThat(heads.size()).isEqualTo(expected.size());
  }

  @Test
  void aLookupOnAnotherThreadEndsWhileItGrows() throws InterruptedException {
    long absentPage = 1000;
    AtomicReference<PageHeads> growing = new AtomicReference<>(new PageHeads(0));
    Thread reader =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  while (!Thread.currentThread().isInterrupted()) {
                    var _ = growing.get().get(absentPage);
                  }
                });
    for (int round = 0; round < 2_000_000; round++) {
      PageHeads heads = new PageHeads(0);
      growing.set(heads);
      for (long page = 0; page < 4; page++) {
        heads.put(Ids.of(page, 0), page);
      }
    }
    reader.interrupt();
    assertThat(reader.join(Duration.ofMinutes(1))).as("the lookup has ended").isTrue();
  }
}
