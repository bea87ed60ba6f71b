package dev.keelson.client.internal.view;

import static dev.keelson.client.internal.ScriptedTest.X;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.ScriptedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ViewLockTest {
  /** The compiler may inline the taking of a lock and not its release. The options see to that. */
  @Test
  void anOverflowAtAnyDepthLeavesAViewUnlocked() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xbatch",
                "-XX:CompileCommand=dontinline,*ViewLock::*",
                "-XX:CompileCommand=inline,*ViewLock::acquire",
                "-cp",
                System.getProperty("java.class.path"),
                ViewLockTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().lines()).contains("locked: false");
  }

  public static void main(String[] arguments) throws InterruptedException {
    try (ScriptedCluster cluster = new ScriptedCluster()) {
      cluster.commit(Map.of(X, new byte[1]));
      Snapshot snapshot = cluster.connect().snapshot();
      for (int i = 0; i < 20_000; i++) {
        snapshot.get(X);
      }
      Runnable reading =
          () -> {
            readAtEveryDepth(snapshot);
            System.out.println("locked: " + ((BaseView) snapshot).viewLock.isHeld());
          };
      Thread deep = new Thread(null, reading, "deep", 256 << 10);
      deep.start();
      deep.join();
    }
  }

  @SuppressWarnings("InfiniteRecursion")
  private static void readAtEveryDepth(Snapshot snapshot) {
    try {
      readAtEveryDepth(snapshot);
    } catch (StackOverflowError e) {
      snapshot.get(X);
    }
  }
}
