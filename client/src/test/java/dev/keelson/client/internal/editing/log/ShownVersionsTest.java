package dev.keelson.client.internal.editing.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShownVersionsTest {
  @Test
  void keepsTheFirstAndTheLastVersionShownOfEachObjectAlsoInItsStoredForm() {
    Random random = new Random(54);
    ShownVersions session = new ShownVersions();
    session.trackChanges();
    ShownVersions reopened = new ShownVersions();
    Map<Long, Long> first = new HashMap<>();
    Map<Long, Long> last = new HashMap<>();
    for (long version = 1; version < 1000; version++) {
      long id = Ids.of(2 + random.nextInt(5), random.nextInt(Ids.SLOTS));
      ShownVersions display = new ShownVersions();
      display.put(id, version, version);
      session.putAll(display, version, new SaveAttempt());
      reopened.load(session.takeChanges(false));
      first.putIfAbsent(id, version);
      last.put(id, version);
    }

    for (ShownVersions each : List.of(session, reopened)) {
      first.forEach((id, version) -> assertThat(each.of(id)).hasValue(version));
      last.forEach((id, version) -> assertThat(each.newestOf(id)).isEqualTo(version));
      assertThat(each.of(Ids.of(9, 0))).isEmpty();
    }
  }

  @Test
  void showingAForgottenObjectAgainDoesNotHideItsChanges() {
    ShownVersions session = new ShownVersions(1000);
    for (int page = 1; page <= 100; page++) {
      session.put(Ids.of(page, 0), page, 200);
      session.put(Ids.of(page, 0), 300, 300);
      assertThat(session.bytes()).isLessThanOrEqualTo(1000);
    }
    session.put(Ids.of(1, 0), 300, 300);

    assertThat(session.of(Ids.of(1, 0))).hasValue(200);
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
