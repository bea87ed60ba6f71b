package dev.keelson.server.core;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Write;
import dev.keelson.server.history.StoppedShards;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.Ranges;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one consistent snapshot of a database from the disks of any of its nodes, however few.
 *
 * <p>The most advanced log is taken as the history. Whatever a disk's store or past shows of a
 * shard is then rolled forward through that history's decisions, with the staged writes of all the
 * disks, until one is missing. That gives each shard some spans of commit numbers at which it can
 * be rebuilt, and the snapshot is at the newest number that lies in a span of every shard.
 *
 * <p>Where those copies are damaged, one of another age stands in: an older one if the histories
 * and logs show all that was written since, and a newer one for what it has not changed.
 *
 * <p>Disks may hold no snapshot at all: a shard may be on none of them, or a full one may have gone
 * on with some shards after it had lost track of others. They can still be salvaged <em>mixed</em>,
 * which gives the newest version that any has of each object.
 *
 * <p>A baseline is rebuilt in the same way, as a <em>stage</em>: the changes since the baseline
 * before. One that would lack any object is left out.
 */
public final class Salvage {
  /** The disks hold no consistent snapshot. The message says exactly why. */
  public static sealed class Impossible extends Exception {
    private static final long serialVersionUID = 1;

    Impossible(String message) {
      super(message);
    }
  }

  /** The disks can be salvaged only mixed. */
  public static final class NoCommonCommit extends Impossible {
    private static final long serialVersionUID = 1;

    NoCommonCommit(String message) {
      super(message);
    }
  }

  /** Receives the snapshot's objects. */
  public interface Visitor {
    void visit(long id, byte[] value);

    /** An object of an earlier stage is not in this one. It may never have been in any. */
    default void onDeleted(long id) {}

    /** Any objects from one id through another are damaged wherever the snapshot shows. */
    void onLost(long firstId, long lastId);
  }

  /** What one node left. */
  public record Remains(Recovered disk, HistoryStore history) {}

  /**
   * The numbers at which a shard can be rebuilt from one starting point.
   *
   * @param part null for the empty shard at 0
   */
  private record Span(StoppedShards.@Nullable Part part, long from, long through) {
    boolean covers(long number) {
      return from <= number && number <= through;
    }

    /** The number up to which it needs no log. */
    long stored() {
      return part == null ? 0 : part.through();
    }

    @Nullable StoredObjects objectsAt(long number) {
      return part == null ? null : part.objects().apply(number);
    }
  }

  private record StageId(int shard, long key) {}

  /** As the commit after which changes are wanted, it asks for all live objects. */
  static final long NOTHING = -1;

  final List<Survivor> survivors;
  final Ledger history;

  /** By survivor, the number up to which its log is the history. */
  private final Map<Survivor, Long> sharedThrough = new LinkedHashMap<>();

  /** By shard and commit number, the keys of the staged writes that were committed. */
  private final List<NavigableMap<Long, Long>> stageKeys = new ArrayList<>();

  private final Map<StageId, Staged> staged = new HashMap<>();
  private final List<List<Span>> spans = new ArrayList<>();
  private final long commitNumber;
  private final boolean mayHaveForked;

  /** The same. If it may be mixed, it goes up to the last commit, whatever shards lack of that. */
  public Salvage(List<Remains> disks, boolean mayBeMixed) throws Impossible {
    survivors = new ArrayList<>();
    for (Remains one : disks) {
      Optional.ofNullable(Survivor.read(one.disk, one.history)).ifPresent(survivors::add);
    }
    Survivor newest = chooseHistory(survivors);
    history = newest.logged;
    mayHaveForked = survivors.stream().anyMatch(one -> one.mayHaveForkedFrom(newest));
    history.topology().shards().forEach(_ -> stageKeys.add(new TreeMap<>()));
    survivors.forEach(this::pool);
    for (int shard = 0; shard < stageKeys.size(); shard++) {
      spans.add(spansOf(shard));
    }
    commitNumber = mayBeMixed ? newestLogged() : newestCommonNumber();
  }

  public long identity() {
    return history.identity();
  }

  /** The number of the snapshot. */
  public long commitNumber() {
    return commitNumber;
  }

  /** Whether some shards lack writes that were committed up to {@link #commitNumber}. */
  public boolean isMixed() {
    return !shardsLacking(commitNumber).isEmpty();
  }

  /**
   * Whether it leaves out the commits of a leader that may have been deposed, or vouched for. Only
   * a checkpoint in an earlier format, or hundreds of elections later, cannot tell.
   */
  public boolean mayHaveForked() {
    return mayHaveForked;
  }

  /** The last number in any log that was read. Nodes that are lost may have gone further. */
  public long newestLogged() {
    return history.commitNumber();
  }

  /** By shard, the first page that was never handed out. */
  public List<Long> nextPages() {
    return history.nextPages();
  }

  /** Whether a backup was being loaded, so that the objects are only some of it. */
  public boolean isRestoring() {
    return history.isRestoring();
  }

  public String source() {
    return history.source();
  }

  /** The leaders' terms in the history that it follows. */
  public List<Reply.Described.Epoch> epochs() {
    return history.describeEpochs();
  }

  public List<String> revoked() {
    return List.copyOf(history.revoked());
  }

  public Areas areas() {
    return history.areas();
  }

  /** The cluster's nodes, as far as the survivors knew. */
  public List<Topology.Node> nodes() {
    return history.topology().everyNode();
  }

  /** Oldest first. */
  public List<Reply.Baselines.Entry> baselines() {
    return List.copyOf(history.history().baselines());
  }

  /**
   * The commits of the baselines that can be rebuilt whole, in ascending order. It reads them all.
   *
   * @param progress hears of the objects that are read
   */
  public List<Long> findStages(BiConsumer<Long, byte[]> progress) {
    List<Long> stages = new ArrayList<>();
    for (long commit : history.history().baselineCommits()) {
      boolean[] isWhole = {commit <= commitNumber && shardsLacking(commit).isEmpty()};
      for (int shard = 0; shard < spans.size() && isWhole[0]; shard++) {
        rebuild(shard, commit, visitorOf(progress, _ -> {}, (_, _) -> isWhole[0] = false))
            .run(lastOf(stages), Ids.firstOf(shard), Ids.firstOf(shard + 1));
      }
      if (isWhole[0]) {
        stages.add(commit);
      }
    }
    return stages;
  }

  /** Visits every live object in order of id, those of the root page included. */
  public void forEach(Visitor visitor) {
    forEachChange(List.of(), commitNumber, visitor);
  }

  /**
   * Visits, in order of id, what leads from some of the first stages to the next one or to the
   * snapshot. What is lost is also deleted, or it would show as it was in those stages.
   */
  public void forEachChange(List<Long> earlier, long commit, Visitor visitor) {
    Visitor deletingLost =
        visitorOf(
            visitor::visit,
            visitor::onDeleted,
            (firstId, lastId) -> {
              idsIn(earlier, firstId, lastId + 1).forEach((LongConsumer) visitor::onDeleted);
              visitor.onLost(firstId, lastId);
            });
    List<Integer> lacking = shardsLacking(commit);
    for (int shard = 0; shard < spans.size(); shard++) {
      (lacking.contains(shard)
              ? gatherNewest(shard, deletingLost)
              : rebuild(shard, commit, deletingLost))
          .run(lastOf(earlier), Ids.firstOf(shard), Ids.firstOf(shard + 1));
    }
  }

  /** The objects that any of these stages has, in a range of one shard. */
  private LongSortedSet idsIn(List<Long> stages, long fromId, long toId) {
    LongSortedSet ids = new LongRBTreeSet();
    Visitor noting = visitorOf((id, _) -> ids.add(id.longValue()), _ -> {}, (_, _) -> {});
    for (int i = 0; i < stages.size(); i++) {
      rebuild(Ids.shard(fromId), stages.get(i), noting)
          .run(lastOf(stages.subList(0, i)), fromId, toId);
    }
    return ids;
  }

  /** A commit's writes to a shard, if some log still has them. */
  List<Write> loggedWrites(int shard, long commit) {
    return stageKeys.get(shard).get(commit) instanceof Long key
            && staged.get(new StageId(shard, key)) instanceof Staged found
        ? found.writes()
        : List.of();
  }

  private static long lastOf(List<Long> stages) {
    return stages.isEmpty() ? NOTHING : stages.getLast();
  }

  private static Visitor visitorOf(
      BiConsumer<Long, byte[]> values, LongConsumer deletions, BiConsumer<Long, Long> losses) {
    return new Visitor() {
      @Override
      public void visit(long id, byte[] value) {
        values.accept(id, value);
      }

      @Override
      public void onDeleted(long id) {
        deletions.accept(id);
      }

      @Override
      public void onLost(long firstId, long lastId) {
        losses.accept(firstId, lastId);
      }
    };
  }

  /** Damage is reported where the copy that was whole for longest has it, and no other helps. */
  private ShardRebuild gatherNewest(int shard, Visitor visitor) {
    List<StoredObjects> stores = survivors.stream().map(one -> one.store).toList();
    ShardChanges held =
        new ShardChanges(
            0, commitNumber, () -> loggedAfter(shard, 0, commitNumber), List.of(), stores);
    StoredObjects best =
        survivors.stream()
            .flatMap(one -> one.shards.partsOf(shard).stream().limit(1))
            .max(Comparator.comparingLong(StoppedShards.Part::through))
            .map(part -> part.objects().apply(part.through()))
            .orElse(null);
    return new ShardRebuild(
        List.of(new ShardRebuild.Copy(best, held)), List.of(held), commitNumber, visitor);
  }

  private ShardRebuild rebuild(int shard, long commit, Visitor visitor) {
    Ranges known = new Ranges();
    List<HistoryFile> files = new ArrayList<>();
    survivors.forEach(one -> one.shards.addVersionsOf(shard, known, files));
    for (Span span : spans.get(shard)) {
      known.add(
          span.covers(commit) ? Math.min(span.stored(), commit) : span.stored(), span.through);
    }
    long knownAfter = Objects.requireNonNull(known.atOrBelow(commit)).from();
    ShardChanges all = changesAfter(shard, knownAfter, commit, files);

    List<ShardRebuild.Copy> copies = new ArrayList<>();
    List<ShardRebuild.Copy> standIns = new ArrayList<>();
    List<ShardChanges> changes = new ArrayList<>(List.of(all));
    for (Span span : spans.get(shard)) {
      long stored = span.stored();
      if (span.covers(commit)) {
        stored = Math.min(stored, commit);
        changes.add(changesAfter(shard, stored, commit, List.of()));
        copies.add(new ShardRebuild.Copy(span.objectsAt(stored), changes.getLast()));
      } else if (stored >= commit && span.covers(stored)) {
        // One that is whole only further on may have skipped a version that was replaced later.
        standIns.add(new ShardRebuild.Copy(span.objectsAt(stored), null));
      } else if (stored >= knownAfter && span.from <= commit) {
        standIns.add(new ShardRebuild.Copy(span.objectsAt(stored), all));
      }
    }
    copies.addAll(standIns);
    if (knownAfter == 0) {
      copies.add(new ShardRebuild.Copy(null, all));
    }
    return new ShardRebuild(copies, changes, commit, visitor);
  }

  private ShardChanges changesAfter(int shard, long after, long commit, List<HistoryFile> files) {
    return new ShardChanges(
        after, commit, () -> loggedAfter(shard, after, commit), files, List.of());
  }

  /** By id, the last write up to the snapshot that any log has. */
  private NavigableMap<Long, ShardChanges.Change> loggedAfter(int shard, long after, long commit) {
    NavigableMap<Long, ShardChanges.Change> changes = new TreeMap<>();
    stageKeys
        .get(shard)
        .subMap(after, false, commit, true)
        .forEach(
            (number, key) -> {
              if (staged.get(new StageId(shard, key)) instanceof Staged found) {
                found
                    .writes()
                    .forEach(
                        write -> changes.put(write.id(), new ShardChanges.Change(number, write)));
              }
            });
    return changes;
  }

  /** The most advanced log has all that was committed, unless the database went back in time. */
  private static Survivor chooseHistory(List<Survivor> survivors) throws Impossible {
    if (survivors.isEmpty()) {
      throw new Impossible("None of these nodes ever received the database");
    } else if (survivors.stream().map(one -> one.logged.identity()).distinct().count() > 1) {
      throw new Impossible("These folders belong to different databases");
    }
    Survivor newest =
        Collections.max(
            survivors,
            Comparator.<Survivor>comparingLong(one -> one.lastTerm)
                .thenComparingLong(one -> one.lastIndex));
    if (!survivors.stream().allMatch(one -> one.agreesWith(newest))) {
      throw new Impossible(
          "These folders hold histories that contradict each other, as those from before and after"
              + " a `vouch` or a take-over do. Give only the folders of one history");
    }
    return newest;
  }

  private void pool(Survivor survivor) {
    long through = survivor.committed.commitNumber();
    for (Survivor.Logged logged : survivor.decisions) {
      Decision decision = logged.decision();
      if (!history.descendsFrom(logged.epoch(), decision.number())) {
        break;
      }
      through = Math.max(through, decision.number());
      for (int shard : decision.shards()) {
        stageKeys.get(shard).put(decision.number(), decision.commit().stageKey());
      }
    }
    sharedThrough.put(survivor, through);
    survivor.staged.forEach(one -> staged.put(new StageId(one.shard(), one.key()), one));
  }

  private List<Span> spansOf(int shard) {
    List<Span> found = new ArrayList<>();
    for (Survivor survivor : survivors) {
      for (StoppedShards.Part part : survivor.shards.partsOf(shard)) {
        found.add(new Span(part, part.from(), reach(shard, part.through())));
      }
    }
    found.add(new Span(null, 0, reach(shard, 0)));
    // The empty database at number 0 is always consistent, and of no use to anyone.
    found.removeIf(span -> span.through < Math.max(span.from, Math.min(1, newestLogged())));
    return found;
  }

  /** How far a shard can be rolled forward from a number. */
  private long reach(int shard, long from) {
    long known = from;
    for (long before = -1; known > before; ) {
      before = known;
      for (Map.Entry<Survivor, Long> log : sharedThrough.entrySet()) {
        if (log.getKey().knowsAfter(shard) <= known) {
          known = Math.max(known, log.getValue());
        }
      }
    }
    for (Map.Entry<Long, Long> decided :
        stageKeys.get(shard).subMap(from, false, known, true).entrySet()) {
      if (!staged.containsKey(new StageId(shard, decided.getValue()))) {
        return decided.getKey() - 1;
      }
    }
    return known;
  }

  private long newestCommonNumber() throws Impossible {
    return spans.stream()
        .flatMap(List::stream)
        .map(Span::through)
        .filter(number -> shardsLacking(number).isEmpty())
        .max(Comparator.naturalOrder())
        .orElseThrow(
            () ->
                new NoCommonCommit(
                    "There is no commit at which these folders hold every shard. "
                        + describe(shardsInTheWay())));
  }

  /** In plain words, what is missing for a snapshot at {@link #newestLogged}. */
  public String shortfall() {
    return describe(shardsLacking(newestLogged()));
  }

  /** Those that have no copy at all or, if each has one, those that lack another's last number. */
  private List<Integer> shardsInTheWay() {
    List<Integer> gone = shardsLacking(newestLogged());
    return gone.stream().anyMatch(shard -> spans.get(shard).isEmpty())
        ? gone
        : spans.stream()
            .flatMap(List::stream)
            .flatMap(span -> shardsLacking(span.through).stream())
            .distinct()
            .sorted()
            .toList();
  }

  private String describe(List<Integer> shards) {
    return shards.stream().map(this::describe).collect(Collectors.joining(" "));
  }

  private List<Integer> shardsLacking(long number) {
    return IntStream.range(0, spans.size())
        .filter(shard -> spans.get(shard).stream().noneMatch(span -> span.covers(number)))
        .boxed()
        .toList();
  }

  private String describe(int shard) {
    Ranges ranges = new Ranges();
    spans.get(shard).forEach(span -> ranges.add(span.from, span.through));
    List<String> parts = new ArrayList<>();
    for (Ranges.Range range : ranges.newestFirst()) {
      parts.addFirst(range.from() + " to " + range.through());
    }
    String extent = String.join(" and ", parts);
    return "Shard %d was on nodes %s, and %s."
        .formatted(
            shard,
            history.topology().shards().get(shard).replicas(),
            extent.isEmpty()
                ? "no whole copy of it is here"
                : "can be rebuilt only at commits " + extent);
  }
}
