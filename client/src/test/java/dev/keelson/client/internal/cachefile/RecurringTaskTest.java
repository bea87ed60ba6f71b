package dev.keelson.client.internal.cachefile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.platform.SocketPlatform;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RecurringTaskTest {
  @Test
  void aRunThatEndsInAnErrorIsFollowedByAnother() throws InterruptedException {
    CountDownLatch runs = new CountDownLatch(3);
    RecurringTask task =
        new RecurringTask(
            new SocketPlatform(ClientOptions.of("127.0.0.1:7400")),
            "failing",
            () -> 1_000_000,
            () -> {
              runs.countDown();
              throw new OutOfMemoryError("injected");
            });
    task.start();
    try {
      assertThat(runs.await(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      task.stop();
    }
  }
}
