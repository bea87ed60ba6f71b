package dev.keelson.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WorkersTest {
  /** An interrupt would close the backup's file, in which a resumed backup may start again. */
  @Test
  void aFailureStopsTheOtherJobsWithoutInterruptingThem() {
    try (TestDatabase database = TestDatabase.start();
        AdminClient admin = AdminClient.connect(database.options())) {
      ClientOptions cluster = database.options();
      CompletableFuture<Boolean> begun = new CompletableFuture<>();
      AtomicBoolean interrupted = new AtomicBoolean();
      assertThatThrownBy(
              () ->
                  Workers.run(
                      () -> AdminClient.connect(cluster),
                      admin.describe(),
                      1,
                      List.of("endless", "failing"),
                      (worker, job) -> {
                        if (job.equals("failing") && begun.join()) {
                          throw new IllegalStateException("failed");
                        }
                        try {
                          for (begun.complete(true); ; ) {
                            var _ = worker.describe();
                          }
                        } finally {
                          interrupted.set(Thread.currentThread().isInterrupted());
                        }
                      }))
          .hasMessage("failed");
      assertThat(interrupted).isFalse();
    }
  }
}
