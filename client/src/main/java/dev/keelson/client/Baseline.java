package dev.keelson.client;

import java.time.Instant;
import java.util.Optional;

/**
 * A commit that the servers keep under a name until it is dropped, however old it gets and however
 * full their disks are. A backup carries it, and a restore gives it a new commit number.
 *
 * @param author who named it
 * @param keptAt when, unless too few of the servers' clocks agreed
 */
public record Baseline(String name, long commit, String author, Optional<Instant> keptAt) {}
