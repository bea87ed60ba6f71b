package dev.keelson.server.shard;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.shard.HistoryImage.Stretch;
import dev.keelson.server.shard.ShardHistory.Patch;
import dev.keelson.server.shard.past.HistoryFile;
import dev.keelson.server.shard.past.HistoryFileWriter;
import dev.keelson.server.shard.past.Ranges;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from peers the history that this node lacks: all of it after a rebuild or a move, and a
 * gap after an absence. It goes backwards from what the node has, one patch and one call at a time.
 * The replica serves and counts meanwhile.
 */
final class Backfill {
  private static final long FILE_BYTES = 8 << 20;
  private static final int VERSION_OVERHEAD_BYTES = 64;
  private static final long RETRY_MICROS = 250_000;

  /** What no peer could give is asked for again after this long. */
  private static final long GIVEN_UP_MICROS = 30_000_000;

  /** Where a shard's history breaks off. */
  private record Hole(ShardHistory shard, long through) {}

  private final CoreContext context;
  private final History history;
  private final Retention retention;
  private final ShardReader peers;

  /** By shard, the number up to which a checkpoint holds it whole, or -1 if it is not ready. */
  private final IntToLongFunction checkpointed;

  /** When each may be tried again. It counts as given up until it is filled. */
  private final Map<Hole, Long> givenUp = new HashMap<>();

  private @Nullable Fetch fetch;
  private long fetchedVersions;

  // Patches are safe once a checkpoint that began after them is stored.
  private long patches;
  private long savedPatches;

  Backfill(
      CoreContext context,
      History history,
      Retention retention,
      ShardReader peers,
      IntToLongFunction checkpointed) {
    this.context = context;
    this.history = history;
    this.retention = retention;
    this.peers = peers;
    this.checkpointed = checkpointed;
  }

  void tick() {
    if (fetch != null) {
      fetch.tick();
      return;
    }
    givenUp.keySet().removeIf(hole -> !history.shards().contains(hole.shard));
    for (ShardHistory shard : history.shards()) {
      for (Hole hole : holes(shard)) {
        if (context.now() >= givenUp.getOrDefault(hole, Long.MIN_VALUE)) {
          fetch = new Fetch(hole);
          fetch.tick();
          return;
        }
      }
    }
  }

  /** Whether this node may still need a peer for the past of a shard, or of the commit log. */
  boolean isFetching(int shard) {
    return patches > savedPatches || hasWork(shard) || hasWork(CommitLog.SHARD);
  }

  long fetchedVersions() {
    return fetchedVersions;
  }

  boolean needsCheckpoint() {
    return patches > savedPatches && fetch == null;
  }

  /** What to do once a checkpoint that starts now is stored. */
  Runnable afterCheckpoint() {
    long patchesThen = patches;
    return () -> savedPatches = patchesThen;
  }

  private boolean hasWork(int shard) {
    return !givenUp.keySet().containsAll(holes(history.shard(shard)));
  }

  /** Newest first. */
  private List<Hole> holes(ShardHistory shard) {
    List<Hole> holes = new ArrayList<>(0);
    Ranges ranges = shard.ranges(history.spans);
    for (long number = checkpointed.applyAsLong(shard.shard);
        ranges.atOrBelow(number) instanceof Ranges.Range range && range.from() > shard.forgotten;
        number = range.from() - 1) {
      holes.add(new Hole(shard, range.from()));
    }
    return holes;
  }

  /** One patch on its way. */
  private final class Fetch {
    private final Hole hole;
    private final int shard;
    private final List<HistoryFile> files = new ArrayList<>();
    private @Nullable Stretch stretch;
    private List<Version> unwritten = new ArrayList<>();
    private long unwrittenBytes;
    private long nextId;
    private long nextNumber = Long.MAX_VALUE;
    private long progressMicros = context.now();
    private long retryMicros = Long.MIN_VALUE;

    Fetch(Hole hole) {
      this.hole = hole;
      shard = hole.shard.shard;
      nextId = Ids.firstOf(shard);
    }

    void tick() {
      if (context.now() >= retryMicros) {
        askNext();
      }
    }

    private void askNext() {
      retryMicros = Long.MAX_VALUE;
      if (!history.shards().contains(hole.shard)
          || !retention.wants(stretch == null ? Long.MAX_VALUE : stretch.closedMillis())) {
        giveUp();
      } else if (stretch instanceof Stretch known) {
        ask(
            new PeerMessage.VersionsIn(known.from(), known.through(), nextId, nextNumber),
            result -> onVersions(known, result));
      } else {
        ask(new PeerMessage.StretchTo(hole.through), this::onStretch);
      }
    }

    private void ask(PeerMessage.Past query, Consumer<ReadResult> then) {
      peers.readFromOthers(
          shard,
          query,
          result -> {
            if (result.status() == Status.OK) {
              progressMicros = context.now();
              then.accept(result);
            } else if (result.status() == Status.NOT_READY
                && context.now() - progressMicros < 2 * context.tuning().checkpointMicros()) {
              // A peer gives only what it has saved.
              retryMicros = context.now() + RETRY_MICROS;
            } else {
              giveUp();
            }
          });
    }

    private void onStretch(ReadResult result) {
      Stretch offered = Stretch.in(result);
      long from = Math.max(offered.from(), hole.shard.forgotten);
      if (hole.shard.ranges(history.spans).atOrBelow(hole.through - 1)
          instanceof Ranges.Range own) {
        from = Math.max(from, own.through());
      }
      if (from >= hole.through) {
        giveUp();
        return;
      }
      long closedMillis = Math.min(offered.closedMillis(), context.host().wallMillis());
      stretch =
          new Stretch(
              from, hole.through, offered.part(from, hole.through).openedMillis(), closedMillis);
      askNext();
    }

    private void onVersions(Stretch known, ReadResult result) {
      for (Version version : result.versions()) {
        unwritten.add(version);
        unwrittenBytes += VERSION_OVERHEAD_BYTES + version.bytes().length;
      }
      fetchedVersions += result.versions().size();
      nextId = result.nextId();
      nextNumber =
          !result.versions().isEmpty() && result.versions().getLast().id() == nextId
              ? result.versions().getLast().number() - 1
              : Long.MAX_VALUE;
      Runnable goOn = nextId == 0 ? () -> finish(known) : this::askNext;
      if (unwrittenBytes >= FILE_BYTES || (nextId == 0 && !unwritten.isEmpty())) {
        write(goOn);
      } else {
        goOn.run();
      }
    }

    private void write(Runnable then) {
      List<Version> versions = unwritten;
      unwritten = new ArrayList<>();
      unwrittenBytes = 0;
      long name = context.randomId();
      context
          .host()
          .read(
              () ->
                  Optional.ofNullable(
                      HistoryFileWriter.write(
                          context.host().history(), name, visitor -> visitAll(versions, visitor))),
              file -> {
                files.addAll(history.open(file.stream().toList()));
                if (file.isPresent()) {
                  then.run();
                } else {
                  giveUp();
                }
              });
    }

    private void finish(Stretch known) {
      if (history.shards().contains(hole.shard)) {
        hole.shard.add(new Patch(known, List.copyOf(files)));
        patches++;
        givenUp.remove(hole);
        fetch = null;
        Backfill.this.tick();
      } else {
        giveUp();
      }
    }

    private void giveUp() {
      files.forEach(file -> file.references().release());
      givenUp.put(hole, context.now() + GIVEN_UP_MICROS);
      fetch = null;
    }
  }

  private static void visitAll(List<Version> versions, ObjectVisitor visitor) {
    for (Version version : versions) {
      boolean deleted = version.kind() == Version.Kind.DELETED;
      visitor.visit(
          version.id(),
          version.number(),
          version.bytes(),
          0,
          deleted ? ObjectVisitor.DELETED : version.bytes().length);
    }
  }
}
