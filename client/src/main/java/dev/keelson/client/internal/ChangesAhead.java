package dev.keelson.client.internal;

import dev.keelson.client.History.Change;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.protocol.Limits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead for those who ask for the changes of one commit after another, as followers do. Their
 * batches grow while they keep on, so many commits cost two calls.
 */
final class ChangesAhead {
  /** How many followers of one client are told apart. */
  private static final int RUNS = 4;

  /** A follower may pass over this many commits, as one does that wants only some authors'. */
  private static final int MAX_SKIPPED = 64;

  private static final int FIRST_BATCH = 8;
  private static final int GROWTH = 4;

  /**
   * After a batch of this many commits the follower is far behind, and the next is asked for early.
   */
  private static final int BEHIND_COMMITS = 256;

  /** Nodes read one batch while another travels and a third is taken apart. */
  private static final int MAX_ASKED = 3;

  /** One follower. A thread takes it out of the queue while it uses it. */
  private static final class Run {
    final Cache cache;
    volatile long last;
    int commits = FIRST_BATCH;
    ChangeBatch batch = ChangeBatch.NONE;

    /** The batches that follow it, in order. */
    final Deque<ChangeBatch.Asked> asked = new ArrayDeque<>();

    Run(Cache cache) {
      this.cache = cache;
    }
  }

  /** The most recently used first. */
  private final Deque<Run> runs = new ConcurrentLinkedDeque<>();

  /** A commit's changes in order of id, or null if it must be read by itself. */
  @Nullable List<Change> changesOf(PastReads reads, long commit) {
    Run found = take(reads.cache(), commit);
    Run run = found == null ? new Run(reads.cache()) : found;
    try {
      List<Change> known = run.batch.changesOf(commit);
      if (known != null || found == null || commit == run.last) {
        return known;
      }
      fetch(reads, commit, run);
      return run.batch.changesOf(commit);
    } finally {
      run.last = commit;
      runs.addFirst(run);
      if (runs.size() > RUNS) {
        runs.pollLast();
      }
    }
  }

  private @Nullable Run take(Cache cache, long commit) {
    for (Run run : List.copyOf(runs)) {
      if (run.cache != cache) {
        runs.remove(run); // Its numbers are another database's.
      } else if (commit >= run.last && commit - run.last <= MAX_SKIPPED && runs.remove(run)) {
        return run;
      }
    }
    return null;
  }

  private static void fetch(PastReads reads, long commit, Run run) {
    // An answer may have twice the bytes that are asked for.
    long roomBytes = reads.cache().budget.changesBytes / RUNS / 2;
    int mostAsked = Math.clamp(roomBytes / Limits.FETCH_BYTES, 2, MAX_ASKED);
    int maxBytes = Math.clamp(roomBytes / mostAsked, 0, Limits.FETCH_BYTES);
    run.batch = ChangeBatch.NONE;
    Deque<ChangeBatch.Asked> asked = run.asked;
    if (asked.isEmpty() || commit < asked.getFirst().first() || commit > asked.getFirst().last()) {
      asked.clear();
      asked.add(ChangeBatch.ask(reads, commit, run.commits, maxBytes));
    }
    while (asked.size() < mostAsked
        && asked.getLast().changed().size() >= BEHIND_COMMITS
        && asked.getLast().last() < reads.cache().through()) {
      asked.add(ChangeBatch.ask(reads, asked.getLast().last() + 1, run.commits, maxBytes));
    }
    run.batch = asked.removeFirst().await(reads);
    // Half of the room, since each shard has only its share of it.
    long fitting = run.batch.size() * (maxBytes / 2L) / Math.max(1, run.batch.bytes());
    long next =
        run.batch.isComplete()
            ? Math.min(fitting, (long) GROWTH * run.commits)
            : run.batch.size() / 2;
    run.commits = Math.clamp(next, 2, Limits.LOG_COMMITS);
  }
}
