package dev.keelson.bench;

import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.store.Endpoint;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A Keelson cluster that somebody else runs. */
final class ClusterOptions {
  @Option(
      names = "--cluster",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Use this running cluster.")
  List<String> addresses = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "FOLDER",
      description = "A writer's certificate for it.")
  @Nullable Path credentials;

  boolean isGiven() {
    return !addresses.isEmpty();
  }

  Endpoint endpoint(boolean prefetch) {
    Require.that(isGiven(), "Give the cluster's addresses with --cluster");
    String folder = credentials == null ? null : credentials.toString();
    return new Endpoint(KeelsonStore.NAME, addresses, folder, 0, prefetch);
  }
}
