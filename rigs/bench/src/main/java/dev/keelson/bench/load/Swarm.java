package dev.keelson.bench.load;

/**
 * The busy area of {@code swarm}, and the length of its visits.
 *
 * @param longestRun the most neighbouring assemblies that one visit reads
 * @param busyAssemblies the size of the busy area
 * @param busySeconds how long it stays in one place
 * @param busySkew the Zipf exponent of where in it a visit starts
 * @param visitShare the share of the visits that go there
 * @param updateShare the share of the updates that write there, and not at home
 */
public record Swarm(
    int longestRun,
    int busyAssemblies,
    double busySeconds,
    double busySkew,
    double visitShare,
    double updateShare) {
  public static final Swarm NONE = new Swarm(1, 1, 1, 0, 0, 0);
}
