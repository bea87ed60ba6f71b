package dev.keelson.server.core;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.shard.ShardsImage;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Staged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one consistent snapshot of a database from the disks of any of its nodes, however few.
 *
 * <p>The most advanced log is taken as the history. Each checkpoint of a shard is then rolled
 * forward through that history's decisions, with the staged writes of all the disks, until one is
 * missing. That gives each shard some spans of commit numbers at which it can be rebuilt, and the
 * snapshot is at the newest number that lies in a span of every shard.
 */
public final class Salvage {
  /** The disks hold no consistent snapshot. The message says exactly why. */
  public static final class Impossible extends Exception {
    private static final long serialVersionUID = 1;

    Impossible(String message) {
      super(message);
    }
  }

  /** Receives the snapshot's objects. */
  public interface Visitor {
    void visit(long id, byte[] value);
  }

  /**
   * The numbers at which a shard can be rebuilt from one starting point.
   *
   * @param objects the shard as of {@code applied}, or null for the empty shard at 0
   */
  private record Span(@Nullable StoredObjects objects, long applied, long from, long through) {
    boolean covers(long number) {
      return from <= number && number <= through;
    }
  }

  private record StageId(int shard, long key) {}

  private final List<Survivor> survivors;
  private final Ledger history;

  /** By survivor, the number up to which its log is the history. */
  private final Map<Survivor, Long> sharedThrough = new LinkedHashMap<>();

  /** By shard and commit number, the keys of the staged writes that were committed. */
  private final List<NavigableMap<Long, Long>> stageKeys = new ArrayList<>();

  private final Map<StageId, Staged> staged = new HashMap<>();
  private final List<List<Span>> spans = new ArrayList<>();
  private final long commitNumber;

  /** Reads the disks, which must stay open while this is used. */
  public Salvage(List<Recovered> disks) throws Impossible {
    survivors = new ArrayList<>();
    for (Recovered disk : disks) {
      Optional.ofNullable(Survivor.read(disk)).ifPresent(survivors::add);
    }
    history = chooseHistory(survivors);
    history.topology().shards().forEach(_ -> stageKeys.add(new TreeMap<>()));
    survivors.forEach(this::pool);
    for (int shard = 0; shard < stageKeys.size(); shard++) {
      spans.add(spansOf(shard));
    }
    commitNumber = newestCommonNumber();
  }

  public long identity() {
    return history.identity();
  }

  /** The number of the snapshot. */
  public long commitNumber() {
    return commitNumber;
  }

  /** The last number in any log that was read. Nodes that are lost may have gone further. */
  public long newestLogged() {
    return history.commitNumber();
  }

  /** By shard, the first page that was never handed out. */
  public List<Long> nextPages() {
    return history.nextPages();
  }

  public List<String> revoked() {
    return List.copyOf(history.revoked());
  }

  /** Visits every live object in order of id, those of the root page included. */
  public void forEach(Visitor visitor) {
    for (int shard = 0; shard < spans.size(); shard++) {
      Span span =
          spans.get(shard).stream()
              .filter(one -> one.covers(commitNumber))
              .findFirst()
              .orElseThrow();
      NavigableMap<Long, Write> later = writesAfter(shard, span.applied);
      if (span.objects != null) {
        span.objects.scan(
            Ids.firstOf(shard),
            Ids.firstOf(shard + 1),
            (id, number, bytes, offset, length) -> {
              CoreContext.check(
                  number <= commitNumber, "a checkpoint holds nothing newer than it says");
              boolean replaced = later.containsKey(id);
              drain(later.headMap(id, true), visitor);
              if (!replaced && length != ObjectVisitor.DELETED) {
                visitor.visit(id, Arrays.copyOfRange(bytes, offset, offset + length));
              }
              return true;
            });
      }
      drain(later, visitor);
    }
  }

  private static void drain(NavigableMap<Long, Write> writes, Visitor visitor) {
    for (Write write : writes.values()) {
      if (write.kind() != Write.Kind.DELETE) {
        visitor.visit(write.id(), write.value());
      }
    }
    writes.clear();
  }

  private NavigableMap<Long, Write> writesAfter(int shard, long applied) {
    NavigableMap<Long, Write> writes = new TreeMap<>();
    for (long key : stageKeys.get(shard).subMap(applied, false, commitNumber, true).values()) {
      Objects.requireNonNull(staged.get(new StageId(shard, key)))
          .writes()
          .forEach(write -> writes.put(write.id(), write));
    }
    return writes;
  }

  private static Ledger chooseHistory(List<Survivor> survivors) throws Impossible {
    if (survivors.isEmpty()) {
      throw new Impossible("None of these nodes ever received the database");
    } else if (survivors.stream().map(one -> one.logged.identity()).distinct().count() > 1) {
      throw new Impossible("These folders belong to different databases");
    }
    return survivors.stream()
        .filter(candidate -> survivors.stream().allMatch(one -> one.agreesWith(candidate.logged)))
        .max(
            Comparator.<Survivor>comparingLong(one -> one.lastTerm)
                .thenComparingLong(one -> one.lastIndex))
        .orElseThrow(
            () -> new Impossible("These folders hold histories that contradict each other"))
        .logged;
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
      for (ShardsImage.ReplicaImage replica : survivor.replicas) {
        if (replica.shard() == shard && replica.wholeThrough() == replica.applied()) {
          long applied = replica.applied();
          found.add(
              new Span(
                  survivor.objects,
                  applied,
                  Math.max(applied, replica.readableFrom()),
                  reach(shard, applied)));
        }
      }
    }
    found.add(new Span(null, 0, 0, reach(shard, 0)));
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
                new Impossible(
                    "There is no commit at which these folders hold every shard. " + shortfall()));
  }

  /** In plain words, what is missing for a snapshot at {@link #newestLogged}. */
  public String shortfall() {
    return shardsLacking(newestLogged()).stream()
        .map(this::describe)
        .collect(Collectors.joining(" "));
  }

  private List<Integer> shardsLacking(long number) {
    return IntStream.range(0, spans.size())
        .filter(shard -> spans.get(shard).stream().noneMatch(span -> span.covers(number)))
        .boxed()
        .toList();
  }

  private String describe(int shard) {
    String extent =
        spans.get(shard).stream()
            .map(span -> span.from + " to " + span.through)
            .distinct()
            .collect(Collectors.joining(" and "));
    return "Shard %d was on nodes %s, and %s."
        .formatted(
            shard,
            history.topology().shards().get(shard).replicas(),
            extent.isEmpty()
                ? "no whole copy of it is here"
                : "can be rebuilt only at commits " + extent);
  }
}
