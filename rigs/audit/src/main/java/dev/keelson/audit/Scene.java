package dev.keelson.audit;

import dev.keelson.audit.cluster.Fault;
import java.util.List;
import java.util.stream.Stream;

/**
 * A cluster, the faults that strike it, and the counters that show a run to have reached its
 * subject.
 */
enum Scene {
  THREE,
  SIX,
  SITE,
  HISTORY,
  RELEASES,
  UPGRADE,
  MIRRORS;

  private static final List<String> ALWAYS =
      List.of(
          "commits_deferred",
          "deferred_values_shown",
          "reservations",
          "differences_sent",
          "pulls",
          "pulls_of_busy_pages",
          "update_DuplicateKey",
          "update_DanglingReference",
          "indexes_built",
          "followed_changes",
          "undo_Ok",
          "undo_UndoRefused",
          "save_Ok",
          "save_Conflict",
          "redos",
          "reopened_with_edits",
          "died_in_a_save_that_committed",
          "died_in_a_save_that_did_not",
          "saved_copies_tried",
          "baseline_Ok");

  int nodes() {
    return switch (this) {
      case SIX -> 6;
      case HISTORY, UPGRADE, MIRRORS -> 4;
      case THREE, SITE, RELEASES -> 3;
    };
  }

  boolean hasSite() {
    return this == SITE || this == RELEASES || this == UPGRADE;
  }

  /** Lines for each node's settings. */
  String settings() {
    return this == HISTORY ? "history_disk_percent = 1\ndisk_limit_bytes = 600_000_000\n" : "";
  }

  List<Fault> faults() {
    return switch (this) {
      case THREE ->
          List.of(
              Fault.KILL,
              Fault.RESTART,
              Fault.FREEZE,
              Fault.ISOLATE,
              Fault.MUTE,
              Fault.DEAFEN,
              Fault.DROP_REPLIES,
              Fault.WIPE,
              Fault.ROLL_BACK,
              Fault.WRONG_CLOCK,
              Fault.OUTAGE,
              Fault.KILL_ALL,
              Fault.FLOOD,
              Fault.KILL_CLIENT,
              Fault.FREEZE_CLIENT,
              Fault.CUT_CLIENT);
      case SIX ->
          List.of(
              Fault.KILL,
              Fault.RESTART,
              Fault.FREEZE,
              Fault.ISOLATE,
              Fault.MUTE,
              Fault.DEAFEN,
              Fault.DROP_REPLIES,
              Fault.WIPE,
              Fault.ROLL_BACK,
              Fault.SPLIT,
              Fault.KILL_ALL,
              Fault.FLOOD,
              Fault.REPLACE,
              Fault.CUT_CLIENT);
      case SITE ->
          List.of(
              Fault.KILL_SITE,
              Fault.FREEZE_SITE,
              Fault.CUT_SITE,
              Fault.CUT_OFFICE,
              Fault.LONGER_LINK,
              Fault.KILL_FAR_CLIENT,
              Fault.FREEZE_FAR_CLIENT,
              Fault.CUT_FAR_CLIENT,
              Fault.KILL,
              Fault.FREEZE,
              Fault.ISOLATE,
              Fault.DROP_REPLIES,
              Fault.KILL_ALL);
      case HISTORY ->
          List.of(
              Fault.KILL,
              Fault.FREEZE,
              Fault.WIPE,
              Fault.ROLL_BACK,
              Fault.NEW_DISKS,
              Fault.WRONG_CLOCK,
              Fault.KILL_ALL,
              Fault.REPLACE,
              Fault.DAMAGE_HISTORY,
              Fault.SMALL_DISK,
              Fault.FREEZE_CLIENT);
      case MIRRORS ->
          List.of(
              Fault.SWITCH_OVER,
              Fault.SWITCH_OVER,
              Fault.SWITCH_OVER,
              Fault.CUT_MIRRORS,
              Fault.KILL,
              Fault.FREEZE,
              Fault.WIPE,
              Fault.ROLL_BACK,
              Fault.SMALL_DISK,
              Fault.REPLACE,
              Fault.KILL_ALL);
      case RELEASES, UPGRADE ->
          List.of(
              Fault.SWAP_RELEASE,
              Fault.SWAP_RELEASE,
              Fault.KILL,
              Fault.ISOLATE,
              Fault.WIPE,
              Fault.KILL_ALL,
              Fault.KILL_CLIENT);
    };
  }

  /** What comes before the shuffled faults. */
  List<Fault> firstFaults() {
    return switch (this) {
      case UPGRADE -> List.of(Fault.SWAP_RELEASE);
      case MIRRORS -> List.of(Fault.ADD_MIRRORS);
      default -> List.of();
    };
  }

  /** What follows them. */
  List<Fault> lastFaults() {
    return switch (this) {
      case RELEASES, UPGRADE ->
          List.of(Fault.FINISH_UPGRADE, Fault.WIPE, Fault.FREEZE, Fault.CUT_SITE);
      default -> List.of();
    };
  }

  List<String> mustReach() {
    Stream<String> own =
        switch (this) {
          case THREE ->
              Stream.of(
                  "commits_unstaged", "commits_resolved", "updates_deferred", "update_Overloaded");
          case SIX ->
              Stream.of(
                  "stage_batches",
                  "sessions_referred",
                  "commits_resolved",
                  "updates_deferred",
                  "update_Overloaded");
          case SITE ->
              Stream.of(
                  "site_local_fetches",
                  "pulls_far",
                  "at_site_before_kill_site",
                  "at_site_before_freeze_site",
                  "at_site_before_cut_site",
                  "at_site_before_cut_office",
                  "at_site_before_kill_far_client",
                  "at_site_before_freeze_far_client",
                  "at_site_before_cut_far_client");
          case HISTORY ->
              Stream.of(
                  "horizon",
                  "baselines_read_past_horizon",
                  "baselines_compared",
                  "versions_copied");
          case UPGRADE ->
              Stream.of(
                  "early_finish_refused",
                  "upgrade_finished",
                  "old_node_refused",
                  "ledger_checks",
                  "stage_batches");
          case MIRRORS -> Stream.of("switch_overs", "stage_batches", "ledger_checks");
          case RELEASES ->
              Stream.of(
                  "early_finish_refused",
                  "upgrade_finished",
                  "old_node_refused",
                  "old_client_refused",
                  "ledger_checks",
                  "site_local_fetches");
        };
    return Stream.concat(ALWAYS.stream(), own).toList();
  }
}
