package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.Backfill.Hole;
import dev.keelson.server.history.Backfill.Pinned;
import dev.keelson.server.history.Backfill.Want;
import dev.keelson.server.history.HistoryImage.Stretch;
import dev.keelson.server.history.ShardHistory.Patch;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.HistoryFileWriter;
import dev.keelson.server.history.files.Ranges;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One patch, or one copy for a pin, on its way from the peers into files. One call at a time. */
final class Fetch {
  static final long RETRY_MICROS = 250_000;

  /** How long it waits for older history to give way. */
  private static final long CLEARING_MICROS = 3_000_000;

  private static final long FILE_BYTES = 8 << 20;
  private static final int VERSION_OVERHEAD_BYTES = 64;

  enum End {
    FILLED,
    /** No peer has it, or this node may not keep it. */
    GONE,
    /** A peer offered it, and then none had it. */
    WITHDRAWN,
    /** A peer has it, but the disk has no room. */
    NO_ROOM,
    /** No peer offered it, and some did not answer. */
    UNANSWERED,
    /** It is still to be had, as far as is known. */
    FAILED
  }

  private final CoreContext context;
  private final History history;
  private final Retention retention;
  private final Pins pins;
  private final HistorySources peers;
  private final Want want;

  /** The room without which it does not begin. */
  private final long neededBytes;

  private final ShardHistory shard;

  /** Peers that are gone. */
  private final List<Integer> unasked;

  private final Consumer<End> then;
  private final List<HistoryFile> files = new ArrayList<>();

  /** For a pin, the copy since which it asks for the changes. */
  private final @Nullable Patch base;

  /** What is being fetched. Null until a peer has offered something. */
  private @Nullable Stretch stretch;

  private List<Version> unwritten = new ArrayList<>();
  private long unwrittenBytes;
  private boolean hasBegun;
  private long versions;
  private long nextId;
  private long nextNumber = Long.MAX_VALUE;
  private long progressMicros;
  private long retryMicros = Long.MIN_VALUE;

  Fetch(
      CoreContext context,
      History history,
      Retention retention,
      Pins pins,
      HistorySources peers,
      Want want,
      long neededBytes,
      Consumer<End> then) {
    this.context = context;
    this.history = history;
    this.retention = retention;
    this.pins = pins;
    this.peers = peers;
    this.want = want;
    this.neededBytes = neededBytes;
    this.then = then;
    shard = want.shard();
    unasked = peers.unawaited(shard.shard);
    nextId = Ids.firstOf(shard.shard);
    base = want instanceof Pinned pinned ? pinned.base(pins) : null;
  }

  Want want() {
    return want;
  }

  List<Integer> unasked() {
    return unasked;
  }

  boolean wasOffered() {
    return stretch != null;
  }

  long versions() {
    return versions;
  }

  long bytes() {
    return HistoryFile.bytesOf(files);
  }

  void tick() {
    if (context.now() >= retryMicros) {
      askNext();
    }
  }

  private void askNext() {
    retryMicros = Long.MAX_VALUE;
    if (!isWanted()) {
      abandon(want instanceof Pinned ? End.FAILED : End.GONE);
    } else if (wasOffered() && !hasRoom()) {
      if (want.displacesOlder()
          && retention.mustMakeRoom()
          && context.now() - progressMicros < CLEARING_MICROS) {
        retryMicros = context.now() + RETRY_MICROS;
      } else {
        abandon(End.NO_ROOM);
      }
    } else if (want instanceof Pinned) {
      hasBegun = wasOffered();
      ask(new PeerMessage.RangeAt(want.number(), nextId, since()), this::onRange);
    } else if (stretch instanceof Stretch known) {
      hasBegun = true;
      ask(
          new PeerMessage.VersionsIn(known.from(), known.through(), nextId, nextNumber),
          result -> onVersions(known, result));
    } else {
      ask(new PeerMessage.StretchTo(want.number()), this::onStretch);
    }
  }

  private long since() {
    return base == null ? 0 : base.stretch().from();
  }

  private boolean hasRoom() {
    return want.displacesOlder()
        ? retention.hasRoom()
        : retention.hasPlentyFor(hasBegun ? 0 : neededBytes);
  }

  private boolean isWanted() {
    return history.shards().contains(shard)
        && switch (want) {
          case Pinned _ -> pins.holds(want.number());
          case Hole _ ->
              want.number() > shard.forgotten
                  && retention.wants(stretch == null ? Long.MAX_VALUE : stretch.closedMillis());
        };
  }

  private void ask(PeerMessage.Query query, Consumer<ReadResult> onAnswer) {
    peers.readFromOthersBut(
        unasked,
        shard.shard,
        query,
        result -> {
          boolean tooOld = result.status() == Status.TOO_OLD;
          if (result.status() == Status.OK) {
            progressMicros = context.now();
            onAnswer.accept(result);
          } else if (!wasOffered()) {
            abandon(tooOld ? End.GONE : End.UNANSWERED);
          } else if (tooOld) {
            abandon(End.WITHDRAWN);
          } else if (context.now() - progressMicros > 2 * context.tuning().checkpointMicros()) {
            abandon(End.FAILED);
          } else {
            // A peer gives only what it has saved, which takes it a checkpoint.
            retryMicros = context.now() + RETRY_MICROS;
          }
        });
  }

  private void onStretch(ReadResult result) {
    long through = want.number();
    Stretch offered = Stretch.in(result).shiftedBy(history.nowMillis());
    long from = Math.max(offered.from(), shard.forgotten);
    if (shard.soundRanges(history.spans).atOrBelow(through - 1) instanceof Ranges.Range own) {
      from = Math.max(from, own.through());
    }
    for (Patch older : shard.soundPatches()) {
      from = older.stretch().through() < through ? Math.max(from, older.stretch().through()) : from;
    }
    if (from >= through) {
      abandon(End.GONE);
      return;
    }
    // A patch is read on top of what follows it, so it must not be dropped later than that.
    long closedMillis =
        shard
            .pieces(history.spans)
            .filter(piece -> piece.from() <= through && through <= piece.through())
            .mapToLong(Stretch::closedMillis)
            .reduce(Math.min(offered.closedMillis(), history.nowMillis()), Math::min);
    stretch = new Stretch(from, through, offered.part(from, through).openedMillis(), closedMillis);
    askNext();
  }

  private void onRange(ReadResult result) {
    stretch = new Stretch(want.number(), want.number(), Long.MAX_VALUE, Long.MAX_VALUE);
    onVersions(stretch, result);
  }

  private void onVersions(Stretch known, ReadResult result) {
    for (Version version : result.versions()) {
      unwritten.add(version);
      unwrittenBytes += VERSION_OVERHEAD_BYTES + version.bytes().length;
    }
    versions += result.versions().size();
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

  private void write(Runnable goOn) {
    List<Version> batch = unwritten;
    unwritten = new ArrayList<>();
    unwrittenBytes = 0;
    long name = context.randomId();
    context
        .host()
        .readHistory(
            () ->
                Optional.ofNullable(
                    HistoryFileWriter.write(
                        context.host().history(), name, visitor -> visitAll(batch, visitor))),
            file -> {
              files.addAll(history.open(file.stream().toList()));
              if (file.isPresent()) {
                goOn.run();
              } else {
                abandon(End.NO_ROOM);
              }
            });
  }

  private void finish(Stretch known) {
    if (!history.shards().contains(shard)) {
      abandon(End.GONE);
    } else if (base != null && shard.copyAt(since()) == null) {
      abandon(End.FAILED);
    } else {
      if (want instanceof Pinned) {
        shard.dropCopies(base == null ? 0 : since() + 1, want.number());
      }
      shard.add(new Patch(known, List.copyOf(files)));
      then.accept(End.FILLED);
    }
  }

  private void abandon(End end) {
    files.forEach(file -> file.references().release());
    then.accept(end);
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
