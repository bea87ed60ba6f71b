package dev.keelson.bench.store;

import dev.keelson.torture.fault.Slowdown;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How to start a store's servers.
 *
 * @param shards 0 for the store's default
 * @param cpus the cores to pin them to, as taskset lists them, or null for no pinning
 * @param heapMegabytes the most heap of each JVM
 * @param connections how many the workstations open in all, if they share them
 * @param programs the folder with the store's programs, if it has any and they are not on the path
 * @param slowdown how a node will be slowed, if at all
 */
public record ServerSpec(
    int nodes,
    int shards,
    boolean tls,
    @Nullable String cpus,
    int heapMegabytes,
    List<String> jvmArguments,
    int connections,
    @Nullable Path programs,
    @Nullable Slowdown slowdown,
    UnaryOperator<String> advertise) {}
