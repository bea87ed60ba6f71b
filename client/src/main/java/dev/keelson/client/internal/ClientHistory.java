package dev.keelson.client.internal;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Baseline;
import dev.keelson.client.Commit;
import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.undo.UndoEvidence;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.PastView;
import dev.keelson.client.internal.view.Revisions;
import dev.keelson.client.internal.view.Timeline;
import dev.keelson.client.internal.work.Bookkeeping;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Undoes;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's {@link History}. A commit number means nothing in another database, so no call starts
 * afresh if the database is replaced.
 */
final class ClientHistory implements History {
  /** Says what to keep of a value that a commit has left. */
  interface Keeper {
    byte @Nullable [] keep(long id, byte @Nullable [] value);
  }

  private final Client client;
  private final ChangesAhead ahead = new ChangesAhead();

  ClientHistory(Client client) {
    this.client = client;
  }

  @Override
  public long newest() {
    return reads().newest();
  }

  @Override
  public long oldest() {
    return new CommitLogReader(reads()).oldest();
  }

  @Override
  public long commitAt(Instant time) {
    return new Timeline(reads()).commitAt(time);
  }

  @Override
  public Snapshot asOf(long commit) {
    return PastView.open(reads(), commit);
  }

  @Override
  public Baseline keep(String name, long commit) {
    return new Baselines(reads()).keep(name, commit);
  }

  @Override
  public List<Baseline> baselines() {
    return new Baselines(reads()).all();
  }

  @Override
  public Optional<Baseline> baseline(String name) {
    return new Baselines(reads()).named(name);
  }

  @Override
  public boolean drop(String baseline) {
    return new Baselines(reads()).drop(baseline);
  }

  @Override
  public Stream<Change> between(long from, long to) {
    return Differences.between(reads(), from, to);
  }

  @Override
  public Commit commit(long number) {
    return new CommitLogReader(reads()).commit(number);
  }

  @Override
  public Stream<Commit> commitsAfter(long number) {
    return new CommitLogReader(reads()).after(number);
  }

  @Override
  public Follower follow(long after) {
    return new CommitLogReader(reads()).follow(after);
  }

  @Override
  public List<Change> changes(long commit, Predicate<Change> wanted) {
    PastReads reads = reads();
    Predicate<Change> listed =
        each ->
            BaseView.isObject(each.id())
                && (each.before() != null || each.after() != null)
                && !SealFormat.isOne(each.id(), each.after())
                && wanted.test(each);
    List<Change> known = ahead.changesOf(reads, commit);
    if (known != null) {
      return known.stream().filter(listed).toList();
    }
    return ChangeList.of(
        (ids, each) -> forEachChange(reads, commit, ids, (id, value) -> value, each),
        changedBy(new CommitLogReader(reads).record(commit)),
        listed,
        reads.cache().budget.changesBytes);
  }

  @Override
  public Stream<Revision> versions(long id) {
    return Revisions.of(reads(), id);
  }

  @Override
  public long undo(long commit) {
    client.bodies.checkOutside("undo");
    if (commit == Commit.NONE) {
      throw new IllegalArgumentException(
          "There is no commit 0 to undo. A write or save returns 0 if it wrote nothing.");
    }
    return UndoCall.run(client, reads(), commit);
  }

  Revert revertOf(
      String author, long start, long last, Executor threads, BiConsumer<Long, Change> listener) {
    return new Revert(reads(), threads, author, start, last, listener);
  }

  static UndoEvidence evidence(PastReads reads) {
    return new UndoEvidence(
        reads,
        (commit, undo) -> {
          Bookkeeping books = bookkeepingAt(reads, commit);
          Set<Long> ofAlternatives = bookkeepingAt(reads, commit - 1).ofAlternatives();
          ofAlternatives.addAll(bookkeepingAt(reads, undo).ofAlternatives());
          return new UndoEvidence.Exemptions(
              Arrays.stream(changedBy(new CommitLogReader(reads).record(commit)))
                  .anyMatch(books::isOfLoad),
              ofAlternatives::contains);
        });
  }

  /** Takes no pin, so that it needs no more than the rest of an undo does. */
  static Bookkeeping bookkeepingAt(PastReads reads, long commit) {
    Map<String, Long> roots = rootsAt(reads, commit);
    roots.values().removeIf(id -> !reads.cache().rights().mayRead(Ids.page(id)));
    return new Bookkeeping(
        roots,
        id -> reads.objects(commit, new long[] {id}).getOrDefault(id, Copy.NEVER_USED).value());
  }

  static LongStream rootBuckets(PastReads reads) {
    return reads.cache().rootPages().stream()
        .flatMapToLong(page -> LongStream.range(Ids.of(page, 0), Ids.of(page + 1, 0)));
  }

  private static Map<String, Long> rootsAt(PastReads reads, long commit) {
    Map<String, Long> roots = new HashMap<>();
    reads.forEachObject(
        commit,
        rootBuckets(reads).toArray(),
        (id, copy) -> roots.putAll(Undo.rootsIn(copy.value())));
    return roots;
  }

  /** Undoing only the part that a group can see would leave a state that nobody made. */
  static CommitRecord wholeRecord(PastReads reads, long commit) {
    CommitRecord record = new CommitLogReader(reads).record(commit);
    Rights rights = reads.cache().rights();
    if (rights.isRestricted() && record.message().equals(CommitRecord.PARTLY_HIDDEN)) {
      throw new AccessDeniedException(
          "Commit %d changed objects outside the areas of the group %s"
              .formatted(commit, rights.group()));
    } else if (rights.isRestricted()
        && record.undoes() instanceof Undoes undoes
        && undoes.kind() == Undoes.Kind.LOAD_STEP) {
      throw new UndoRefusedException(commit, "It is a step of an import or a copy", List.of());
    }
    return record;
  }

  static long[] changedBy(CommitRecord record) {
    return LongStream.concat(Arrays.stream(record.written()), Arrays.stream(record.deleted()))
        .toArray();
  }

  /** Keeps only the later values meanwhile, which one transaction's limit bounds. */
  static void forEachChange(
      PastReads reads, long commit, long[] ids, Keeper keeper, Consumer<Change> each) {
    Map<Long, byte @Nullable []> after = new HashMap<>();
    reads.forEachObject(commit, ids, (id, copy) -> after.put(id, keeper.keep(id, copy.value())));
    ChangeList.pairWithEarlier(reads, commit - 1, ids, after, each);
  }

  private PastReads reads() {
    return new PastReads(client.session, client.fetcher, client.session.cache());
  }
}
