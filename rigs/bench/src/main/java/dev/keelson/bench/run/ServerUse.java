package dev.keelson.bench.run;

import dev.keelson.bench.link.LinkUse;
import java.util.List;
import java.util.Map;

/**
 * What the servers used while a step was measured.
 *
 * @param cpuMicros of all server processes, in each second
 * @param residentBytes of their main processes, after each second; 0 for a given cluster
 * @param counters how much each of the nodes' counters rose, summed over the nodes
 * @param cpuMicrosByServer the same CPU time, by process or by node
 * @param links the network in front of them
 */
public record ServerUse(
    List<Long> cpuMicros,
    List<Long> residentBytes,
    List<Long> diskBytes,
    Map<String, Long> counters,
    Map<String, Long> cpuMicrosByServer,
    LinkUse links) {}
