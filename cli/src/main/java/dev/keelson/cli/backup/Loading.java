package dev.keelson.cli.backup;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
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
import java.util.Set;
import java.util.stream.IntStream;

/**
 * One run's loading of a restore's batches, many at a time, each as a transaction of blind writes.
 * Runs that have different parts work side by side, since no shard is in two parts.
 *
 * <p>A run has a token: an object that each of its transactions reads. It is deleted when the run
 * ends, or when another takes over one of its parts. So nothing that a run still has in flight can
 * commit over a later file's values, or over what users write once the restore has ended.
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

  private record Batch(BackupIndex.Entry entry, int backup) {
    RestoreMark.Position end() {
      return new RestoreMark.Position(backup, entry.lastId());
    }
  }

  /** The parts that a run has taken, and its token, which is 0 if it found none to load. */
  private record Share(RestoreMark mark, Set<Integer> parts, long token) {}

  private final List<BackupSet> chain;
  private final Share share;
  private final Meter meter;
  private final List<Batch> batches = new ArrayList<>();
  private final BitSet loaded = new BitSet();
  private int saved;
  private long objects;
  private long bytes;

  /** Takes over the parts at hand that are not loaded yet. */
  Loading(Database database, List<BackupSet> chain, Meter meter) {
    this.chain = chain;
    this.meter = meter;
    share = database.update(transaction -> takeOver(transaction, chain));
  }

  private static Share takeOver(Transaction transaction, List<BackupSet> chain) {
    RestoreMark mark = RestoreMark.in(transaction, chain);
    Set<Integer> parts = new HashSet<>(chain.getFirst().parts());
    parts.retainAll(mark.partsToLoad());
    if (parts.isEmpty()) {
      return new Share(mark, parts, 0);
    }
    long token = transaction.createApart(new byte[0]);
    for (int part : parts) {
      Long earlier = mark.runs().put(part, token);
      if (earlier != null && transaction.get(earlier) != null) {
        transaction.delete(earlier);
      }
    }
    mark.storeIn(transaction);
    return new Share(mark, parts, token);
  }

  /** Loads this run's parts, and returns those that are then left for others. */
  List<Integer> run(Database database, ClientOptions cluster, Reply.Described target)
      throws IOException {
    if (share.parts.isEmpty()) {
      return List.copyOf(share.mark.partsToLoad());
    }
    // A backup begins only when the one before it is loaded, since it may replace those values.
    for (int end : plan(target.nodes().size())) {
      Workers.run(
          cluster,
          target,
          BATCHES_PER_CONNECTION,
          IntStream.range(loaded.nextClearBit(0), end).boxed().toList(),
          this::load);
    }
    return database.update(
        transaction -> {
          checkToken(transaction);
          transaction.delete(share.token);
          RestoreMark mark = RestoreMark.in(transaction, chain);
          mark.partsToLoad().removeAll(share.parts);
          mark.runs().keySet().removeAll(share.parts);
          mark.shards().keySet().removeIf(this::isOwn);
          mark.storeIn(transaction);
          return List.copyOf(mark.partsToLoad());
        });
  }

  /** Lists the batches that are left, and returns where those of each backup end. */
  private List<Integer> plan(int nodes) {
    int shardsAtOnce =
        Math.ceilDiv(SHARDS_PER_NODE * nodes * share.parts.size(), chain.getFirst().partCount());
    List<Integer> ends = new ArrayList<>();
    for (int backup = 0; backup < chain.size(); backup++) {
      for (BackupIndex.Entry entry :
          BackupIndex.interleaved(chain.get(backup).indexes(), this::isOwn, shardsAtOnce)) {
        Batch batch = new Batch(entry, backup);
        if (share.mark.hasLoaded(entry.shard(), batch.end())) {
          count(entry);
        } else {
          batches.add(batch);
        }
      }
      ends.add(batches.size());
    }
    return ends;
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
    List<Batch> unsaved = onLoaded(batch);
    if (!unsaved.isEmpty()) {
      worker
          .database()
          .write(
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
