package dev.keelson.client.internal.editing.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShownVersionsTest {
  @Test
  void keepsTheLastVersionShownOfEachObject() {
    Random random = new Random(54);
    ShownVersions display = new ShownVersions();
    Map<Long, Long> model = new HashMap<>();
    for (long version = 1; version < 1000; version++) {
      long id = Ids.of(1 + random.nextInt(5), random.nextInt(Ids.SLOTS));
      display.put(id, version, version);
      model.put(id, version);
    }
    ShownVersions session = new ShownVersions();
    session.putAll(display, 1000, new SaveAttempt());

    model.forEach((id, version) -> assertThat(session.of(id)).hasValue(version));
    assertThat(session.of(Ids.of(9, 0))).isEmpty();
  }

  @Test
  void whatItForgetsCountsAsShownByTheFirstDisplay() {
    ShownVersions session = new ShownVersions(1000);
    for (int page = 1; page <= 100; page++) {
      session.put(Ids.of(page, 0), page, 200 + page);
    }

    assertThat(session.of(Ids.of(50, 0))).hasValue(201);
    assertThat(session.of(Ids.of(100, 0))).hasValue(100);
  }
}
