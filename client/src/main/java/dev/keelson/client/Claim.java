package dev.keelson.client;

import java.time.Duration;
import java.util.Optional;

/**
 * A named check-out, as it was when the cluster was asked. It belongs to a client's name, and
 * outlives connections and restarts.
 *
 * @param number what an admin names to break it. Renewing a claim keeps its number.
 * @param size how many objects it covers
 * @param remaining the time until it expires, which passes only while the cluster runs
 * @param brokenBy the admin who has broken it, if any. It then holds back nobody but its holder.
 */
public record Claim(
    long number,
    String holder,
    String name,
    int size,
    Duration remaining,
    Optional<String> brokenBy) {
  /** How long a claim lasts unless it is given a time. */
  public static final Duration DEFAULT_LIFE = Duration.ofDays(3);
}
