package dev.keelson.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.ScriptedTest;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Counts allocated bytes in a JVM that only interprets. A compiler allocates on the thread that
 * first asks it for a method, at a moment that varies, and it can also optimise allocations away.
 */
class AllocationTest extends ScriptedTest {
  @Test
  void readingCachedObjectsIntoABufferAllocatesNothing() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xint",
                "-cp",
                System.getProperty("java.class.path"),
                AllocationTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().lines()).containsSequence("read: 0", "transaction: 0");
  }

  public static void main(String[] arguments) {
    new AllocationTest().printAllocatedBytes();
  }

  private void printAllocatedBytes() {
    long[] ids = fill(50);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    byte[] into = new byte[400];
    Function<View, Long> readAll =
        view -> {
          long before = threads.getCurrentThreadAllocatedBytes();
          for (long id : ids) {
            view.read(id, into);
          }
          return threads.getCurrentThreadAllocatedBytes() - before;
        };
    Database db = cluster.connect();
    // Not by misses, which would be guessed ahead: a later read may be the one that credits a
    // guess.
    db.read(view -> view.getMany(ids));
    db.read(readAll);
    System.out.println("read: " + db.read(readAll));
    try (OpenTransaction first = db.begin()) {
      var _ = readAll.apply(first);
    }
    try (OpenTransaction second = db.begin()) {
      System.out.println("transaction: " + readAll.apply(second));
    }
  }
}
