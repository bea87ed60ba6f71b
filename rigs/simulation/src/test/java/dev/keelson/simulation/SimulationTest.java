package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEEDS_PER_CORE = 500;
  private static final int MAX_SEEDS = 4_000;

  @Test
  void noSeedGetsAWrongAnswer() {
    int cores = Runtime.getRuntime().availableProcessors();
    int threads = Math.min(cores, Math.clamp(cores / 2, 8, 16));
    Campaign campaign =
        Campaign.run(1, Math.min(MAX_SEEDS, SEEDS_PER_CORE * cores), threads, _ -> {});

    if (!campaign.failures().isEmpty()) {
      Simulation.Result first = campaign.failures().getFirst();
      throw new AssertionError(
          "Seeds %s fail. See the first again with: ./keelson simulate replay %d"
              .formatted(
                  campaign.failures().stream().map(Simulation.Result::seed).toList(), first.seed()),
          first.failure());
    }
    // A run that reaches none of these would pass without having shown anything.
    for (String path :
        List.of(
            "update returned",
            "update in_doubt",
            "runs with 50 changes a second",
            "differences checked",
            "pages pulled",
            "way BLIND",
            "index way SAVE",
            "sessions saved",
            "sessions displayed",
            "recent views that were stale",
            "edits redone",
            "commits undone",
            "claims taken",
            "fault wrong_time_of_day",
            "whole histories checked",
            "cut histories checked",
            "present times checked",
            "gets a new disk",
            "is replaced",
            "disks filled",
            "has more data than the share",
            "grown clusters",
            "moves that met a deferred commit",
            "loses data",
            "rolls every disk back",
            "node conflicts",
            "node commits_resolved",
            "node commits_parked",
            "node commits_deferred",
            "node deferred_values_shown",
            "slow reservations",
            "node updates_deferred",
            "node reservations_lapsed",
            "node sessions_lapsed",
            "node snapshots_sent",
            "node stages_expired",
            "node versions_repaired",
            "node versions_copied",
            "node pages_not_tracked",
            "undos too old",
            "past too old",
            "area withdrawals",
            "area denials",
            "area edits offline",
            "area saves",
            "area ships lost",
            "area watches denied",
            "LockedException",
            "OverloadedException")) {
      assertThat(campaign.counts().getOrDefault(path, 0L)).as(path).isPositive();
    }
  }
}
