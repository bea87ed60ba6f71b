package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.InDoubtException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Small clusters of real processes, for tests. */
final class Clusters {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  /** What a promotion needs once the original is stopped. */
  static final String GONE = "--unreached-are-gone";

  private Clusters() {}

  /** Processes that start quickly, even on two cores. */
  static LocalCluster.Spec small(int nodes) {
    return LocalCluster.Spec.of(nodes)
        .withHeapMegabytes(512)
        .withJvmOptions(List.of("-XX:TieredStopAtLevel=1"));
  }

  static LocalCluster started(Path folder, LocalCluster.Spec spec) {
    LocalCluster cluster = LocalCluster.create(folder, spec);
    cluster.start();
    cluster.awaitReady(PATIENCE);
    return cluster;
  }

  /** Issues credentials by the command, and returns their folder. */
  static Path issue(LocalCluster cluster, String name, String role, Path out) {
    Path folder = cluster.folder().path();
    Run.keelson(
            "credentials",
            "issue",
            "--folder",
            folder,
            "--name",
            name,
            "--role",
            role,
            "--out",
            out)
        .succeeds();
    return out;
  }

  /**
   * Asserts that a client whose session is being ended may not write. A commit that crosses the end
   * of its connection is in doubt, since its client may no longer ask what became of it.
   */
  static AbstractThrowableAssert<?, ?> assertShutOut(ThrowingCallable write) {
    Throwable first = catchThrowable(write);
    assertThat(first instanceof InDoubtException ? first.getCause() : first)
        .isInstanceOf(AccessDeniedException.class);
    return assertThatThrownBy(write).isInstanceOf(AccessDeniedException.class);
  }

  /** The command-line options that reach the cluster as its admin. */
  static List<String> at(LocalCluster cluster) {
    String nodes = "--cluster=" + String.join(",", cluster.addresses());
    return cluster.credentials() == null
        ? List.of(nodes)
        : List.of(nodes, "--credentials=" + cluster.credentials());
  }
}
