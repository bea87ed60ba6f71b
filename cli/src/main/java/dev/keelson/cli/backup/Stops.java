package dev.keelson.cli.backup;

import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a restore does once all its parts wait: it sets the roots, and keeps a baseline or ends. Any
 * number of runs may do that at once, or go on with it after an interruption.
 */
final class Stops {
  /** With the longest names these take under 16 MiB, and so does the bucket that comes on top. */
  private static final int BATCH_ROOTS = 16_384;

  /** More baselines than a database ever names. */
  private static final long RANKS = 1L << 40;

  private final AdminClient admin;
  private final Database database;
  private final List<BackupSet> chain;
  private final RestorePlan plan;

  Stops(AdminClient admin, RestorePlan plan) {
    this.admin = admin;
    this.plan = plan;
    chain = plan.chain();
    database = admin.database();
  }

  /** Keeps the step's baselines, unless a part lacks them and has gone past. */
  void pass(ChainStage step, RestoreMark mark) throws IOException {
    if (mark.allWaitAt(step)) {
      setRoots(step, chain.get(step.backup()).indexes().getFirst().rootsAt(step.commit()));
      long folded = database.read(view -> allWaitAt(view, step) ? view.commitNumber() : 0L);
      if (folded != 0) {
        keep(plan.baselinesAt(step), folded);
      }
    }
    database.write(
        transaction -> {
          if (RestoreMark.isIn(transaction)) {
            RestoreMark now = RestoreMark.in(transaction, chain);
            if (now.release(step)) {
              now.storeIn(transaction);
            }
          }
        });
  }

  void finish(ChainStage end) {
    setRoots(end, chain.getLast().contents().end().roots());
  }

  /** Skips those that an earlier stop has kept, which showed the same state. */
  private void keep(List<Section.Baseline> baselines, long commit) {
    for (Section.Baseline each : baselines) {
      if (database.history().baseline(each.name()).isEmpty()) {
        admin.restoreBaseline(
            new Request.Admin.RestoreBaseline(
                each.name(), commit, each.author(), each.millis(), each.rank() - RANKS));
        var _ = database.history().keep(each.name(), commit);
      }
    }
  }

  private boolean allWaitAt(View view, ChainStage step) {
    return RestoreMark.isIn(view) && RestoreMark.in(view, chain).allWaitAt(step);
  }

  /**
   * Replaces the roots by whole buckets, as many at a time as surely fit one transaction. The
   * mark's bucket goes last, since it may have no room for the mark beside the backup's roots.
   */
  private void setRoots(ChainStage step, List<Section.Root> roots) {
    Map<String, Long> wanted = new HashMap<>();
    roots.forEach(root -> wanted.put(root.name(), root.id()));
    // A salvage by release 0.5.0 may have the folded mark of an earlier restore.
    wanted.keySet().removeIf(Roots::isHidden);
    Stream<String> unwanted =
        database.read(View::roots).keySet().stream().filter(name -> !wanted.containsKey(name));
    Map<Long, List<String>> buckets =
        new TreeMap<>(
            Stream.concat(unwanted, wanted.keySet().stream())
                .collect(Collectors.groupingBy(Roots::bucketOf)));
    List<String> last =
        Objects.requireNonNullElse(buckets.remove(Roots.bucketOf(Restore.UNFINISHED)), List.of());
    List<String> batch = new ArrayList<>();
    Consumer<Transaction> setBatch =
        transaction ->
            batch.forEach(name -> ((Tx) transaction).restoreRoot(name, wanted.get(name)));
    for (List<String> bucket : buckets.values()) {
      batch.addAll(bucket);
      if (batch.size() >= BATCH_ROOTS) {
        unlessDone(step, setBatch);
        batch.clear();
      }
    }
    batch.addAll(last);
    unlessDone(
        step,
        transaction -> {
          RestoreMark mark = RestoreMark.in(transaction, chain);
          RestoreMark.removeFrom(transaction);
          setBatch.accept(transaction);
          if (step.commit() != Section.Stage.LAST) {
            mark.foldInto(transaction);
          }
        });
  }

  private void unlessDone(ChainStage step, Consumer<Transaction> body) {
    database.write(
        transaction -> {
          if (transaction.root(Restore.UNFINISHED).isPresent() && allWaitAt(transaction, step)) {
            body.accept(transaction);
          }
        });
  }
}
