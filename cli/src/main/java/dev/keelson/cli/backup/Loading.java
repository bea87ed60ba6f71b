package dev.keelson.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.keelson.cli.backup.RestoreMark.Part;
import dev.keelson.cli.backup.RestoreMark.State;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * One run's loading of a restore's batches up to the next baseline or the end, many at a time, each
 * as a transaction of blind writes. Runs that have different parts work side by side, since no
 * shard is in two parts.
 *
 * <p>A run has a token: an object that each of its transactions reads. It is deleted when the run
 * gets there, or when another takes over one of its parts. So nothing that a run still has in
 * flight can commit over a later file's values, or over what users write once the restore has
 * ended.
 */
final class Loading {
  static final String TAKEN_OVER = "Another run of this restore has taken over.";

  /** A batch spends most of its time waiting for credit, disks and the sequencer. */
  private static final int BATCHES_PER_CONNECTION = 4;

  /** Enough to spread the load evenly over the nodes. More would make their stores merge. */
  private static final int SHARDS_PER_NODE = 2;

  /** The mark is saved about this many times, and at least once in {@link #MAX_UNSAVED} batches. */
  private static final int SAVES = 20;

  private static final int MAX_UNSAVED = 512;

  private record Batch(BackupIndex.Entry entry, ChainStage step) {
    RestoreMark.Position end() {
      return new RestoreMark.Position(step, entry.lastId());
    }
  }

  /** The parts that a run has taken, where it takes them, and its token, which is 0 with none. */
  private record Share(RestoreMark mark, Set<Integer> parts, ChainStage goal, long token) {}

  private final Database database;
  private final List<BackupSet> chain;
  private final Share share;
  private final Meter meter;
  private final List<Batch> batches = new ArrayList<>();
  private final BitSet loaded = new BitSet();
  private int saved;
  private long objects;
  private long bytes;

  /**
   * Takes over the parts at hand that do not wait.
   *
   * @param stops the steps at which they are to wait
   */
  Loading(Database database, List<BackupSet> chain, NavigableSet<ChainStage> stops, Meter meter) {
    this.database = database;
    this.chain = chain;
    this.meter = meter;
    share = database.update(transaction -> takeOver(transaction, chain, stops));
  }

  private static Share takeOver(
      Transaction transaction, List<BackupSet> chain, NavigableSet<ChainStage> stops) {
    RestoreMark mark = RestoreMark.in(transaction, chain);
    mark.noteStagesOf(chain);
    NavigableMap<ChainStage, Set<Integer>> byGoal = new TreeMap<>();
    for (int number : chain.getFirst().parts()) {
      Part part = requireNonNull(mark.parts().get(number));
      if (part.state() != State.WAITING) {
        ChainStage goal = part.state() == State.LOADING ? part.step() : stops.higher(part.step());
        byGoal.computeIfAbsent(requireNonNull(goal), _ -> new HashSet<>()).add(number);
      }
    }
    if (byGoal.isEmpty()) {
      return new Share(mark, Set.of(), ChainStage.START, 0);
    }
    ChainStage goal = byGoal.firstKey();
    Set<Integer> parts = requireNonNull(byGoal.get(goal));
    long token = transaction.createApart(new byte[0]);
    for (int part : parts) {
      Part before = requireNonNull(mark.parts().get(part));
      mark.parts().put(part, new Part(State.LOADING, before.loaded(), goal, token));
      long earlier = before.token();
      if (transaction.get(earlier) != null) {
        transaction.delete(earlier);
      }
    }
    mark.storeIn(transaction);
    return new Share(mark, parts, goal, token);
  }

  /** Loads this run's parts, and leaves them waiting. */
  void run(ClientOptions cluster, Reply.Described target) throws IOException {
    if (share.parts.isEmpty()) {
      return;
    }
    // A step begins only when the one before it is loaded, since it may replace those values.
    for (int end : plan(target.nodes().size())) {
      Workers.run(
          () -> AdminClient.connect(cluster).ofEitherKind(),
          target,
          BATCHES_PER_CONNECTION,
          IntStream.range(loaded.nextClearBit(0), end).boxed().toList(),
          this::load);
    }
    database.write(
        transaction -> {
          checkToken(transaction);
          transaction.delete(share.token);
          RestoreMark mark = RestoreMark.in(transaction, chain);
          share.parts.forEach(part -> mark.parts().put(part, Part.at(share.goal, State.WAITING)));
          mark.shards().keySet().removeIf(this::isOwn);
          mark.storeIn(transaction);
        });
  }

  /** Lists the batches that are left, and returns where those of each step end. */
  private List<Integer> plan(int nodes) {
    int shardsAtOnce =
        Math.ceilDiv(SHARDS_PER_NODE * nodes * share.parts.size(), chain.getFirst().partCount());
    List<Integer> ends = new ArrayList<>();
    for (ChainStage step : steps().headSet(share.goal, true)) {
      for (BackupIndex.Entry entry :
          BackupIndex.interleaved(
              chain.get(step.backup()).indexes(), step.commit(), this::isOwn, shardsAtOnce)) {
        Batch batch = new Batch(entry, step);
        if (share.mark.hasLoaded(
            chain.getFirst().partOf(entry.shard()), entry.shard(), batch.end())) {
          count(entry);
        } else {
          batches.add(batch);
        }
      }
      ends.add(batches.size());
    }
    return ends;
  }

  /** Those that any file at hand has. */
  private NavigableSet<ChainStage> steps() {
    NavigableSet<ChainStage> steps = new TreeSet<>();
    for (int backup = 0; backup < chain.size(); backup++) {
      for (BackupIndex file : chain.get(backup).indexes()) {
        for (long commit : file.baselines()) {
          steps.add(new ChainStage(backup, commit));
        }
      }
      steps.add(new ChainStage(backup, Section.Stage.LAST));
    }
    return steps;
  }

  private boolean isOwn(int shard) {
    return share.parts.contains(chain.getFirst().partOf(shard));
  }

  private void checkToken(Transaction transaction) {
    if (transaction.get(share.token) == null) {
      throw new KeelsonException(TAKEN_OVER);
    }
  }

  private void load(AdminClient worker, int batch) {
    BackupIndex.Entry entry = batches.get(batch).entry;
    synchronized (this) {
      count(entry);
      meter.passed(objects, bytes);
    }
    try {
      worker.load(writesOf(entry.read()), this::checkToken);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // The run's own connection must have seen the batch, and in the worker's history. Then it
    // fails, and does not go on, if the nodes return with disks from before that commit.
    var _ = database.read(View::commitNumber);
    var _ = worker.describe();
    List<Batch> unsaved = onLoaded(batch);
    if (!unsaved.isEmpty()) {
      database.write(
          transaction -> {
            checkToken(transaction);
            RestoreMark mark = RestoreMark.in(transaction, chain);
            unsaved.forEach(done -> mark.advance(done.entry.shard(), done.end()));
            mark.storeIn(transaction);
          });
    }
  }

  /** Returns the batches to note in the mark, if it is time to save it. */
  private synchronized List<Batch> onLoaded(int batch) {
    loaded.set(batch);
    int from = saved;
    int count = loaded.nextClearBit(from);
    if (count - from >= Math.clamp(batches.size() / SAVES, 1, MAX_UNSAVED)) {
      saved = count;
    }
    return batches.subList(from, saved);
  }

  private void count(BackupIndex.Entry entry) {
    objects += entry.objects();
    bytes += entry.bytes();
  }

  private static List<Write> writesOf(Section.Changes changes) {
    List<Write> writes = new ArrayList<>(changes.items().size() + changes.deleted().length);
    changes
        .items()
        .forEach(item -> writes.add(new Write(item.id(), Write.Kind.BLIND, item.value())));
    Arrays.stream(changes.deleted())
        .forEach(id -> writes.add(new Write(id, Write.Kind.DELETE, new byte[0])));
    return writes;
  }
}
