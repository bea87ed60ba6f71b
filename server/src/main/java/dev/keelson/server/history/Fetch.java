package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.HistoryFileWriter;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One {@link Want} on its way from the replicas into files. One call at a time. */
abstract sealed class Fetch permits PatchFetch, ArchiveFetch, RebaseFetch {
  static final long RETRY_MICROS = 250_000;

  /** How long it waits for older history to give way. */
  private static final long CLEARING_MICROS = 3_000_000;

  private static final long LEAST_FILE_BYTES = 2 << 20;
  private static final int VERSION_OVERHEAD_BYTES = 64;

  private static final Comparator<Version> ORDER_OF_A_FILE =
      Comparator.comparingLong(Version::id)
          .thenComparing(Comparator.comparingLong(Version::number).reversed());

  /** What all fetches work with. */
  record Setting(
      CoreContext context,
      Feed feed,
      History history,
      Retention retention,
      Supplier<Pins> pins,
      HistorySources peers) {
    boolean hasPlentyFor(Want want, long bytes) {
      return retention.hasPlentyFor(want, bytes, peers.isOneLeaving(want.shard().shard));
    }
  }

  /** Makes the query that goes on from a version. */
  interface Resumable {
    PeerMessage.Past from(long id, long number);
  }

  enum End {
    FILLED,
    /** No peer has it. */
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

  final Setting setting;
  final ShardHistory shard;
  private final CoreContext context;
  private final Want want;

  /** The room without which it does not begin. */
  private final long neededBytes;

  /** Peers that are gone. */
  private final List<Integer> unasked;

  private final Consumer<End> then;
  private final List<HistoryFile> files = new ArrayList<>();
  private List<Version> unwritten = new ArrayList<>();
  private long unwrittenBytes;
  private boolean asksOwnNode;
  private boolean wasOffered;
  private boolean hasBegun;
  private long versions;
  private long progressMicros;
  private long retryMicros = Long.MIN_VALUE;
  private Runnable retry = this::begin;

  Fetch(Setting setting, Want want, long neededBytes, Consumer<End> then) {
    this.setting = setting;
    this.want = want;
    this.neededBytes = neededBytes;
    this.then = then;
    context = setting.context;
    shard = want.shard();
    asksOwnNode = want.isCompaction();
    unasked = setting.peers.unawaited(shard.shard);
  }

  /** It begins with its first tick. */
  static Fetch of(Setting setting, Want want, long neededBytes, Consumer<End> then) {
    return switch (want) {
      case Want.Hole hole -> new PatchFetch(setting, hole, neededBytes, then);
      case Want.Tail tail -> new PatchFetch(setting, tail, neededBytes, then);
      case Want.Pinned pinned -> new ArchiveFetch(setting, pinned, neededBytes, then);
      case Want.NewerBase newer -> new RebaseFetch(setting, newer, neededBytes, then);
    };
  }

  abstract void begin();

  /** Whether the ledger still wants it. */
  abstract boolean isWanted(Pins pins);

  /** Whether it may be written into a full disk's reserve. A compaction frees room in the end. */
  boolean mayUseReserve() {
    DiskSpace space = context.host().diskSpace();
    return want.isCompaction()
        && bytes() + unwrittenBytes
            <= (space.state() == DiskSpace.State.OVERFULL ? 0 : space.budgetBytes());
  }

  /** Whether a version that came belongs in its files. */
  boolean keeps(Version version) {
    return true;
  }

  final Want want() {
    return want;
  }

  final List<Integer> unasked() {
    return unasked;
  }

  final boolean wasOffered() {
    return wasOffered;
  }

  /** How many have come from peers. */
  final long versions() {
    return want.isCompaction() ? 0 : versions;
  }

  final long bytes() {
    return HistoryFile.bytesOf(files);
  }

  final void tick() {
    if (context.now() >= retryMicros) {
      retryMicros = Long.MAX_VALUE;
      retry.run();
    }
  }

  /**
   * @param onTooOld what to do if every replica has said that it lacks it
   */
  final void ask(PeerMessage.Query query, Consumer<ReadResult> onAnswer, Runnable onTooOld) {
    retry = () -> ask(query, onAnswer, onTooOld);
    if (!setting.history.has(shard) || !isWanted(setting.pins.get())) {
      abandon(End.FAILED);
    } else if (!wasOffered || hasFreeSpace()) {
      hasBegun = wasOffered;
      List<Integer> left = new ArrayList<>(unasked);
      if (!asksOwnNode) {
        left.add(context.node());
      }
      setting.peers.readWithout(
          left, shard.shard, query, result -> onResult(result, onAnswer, onTooOld));
    } else if ((want instanceof Want.Hole
            ? want.displacesOlder()
            : setting.retention.unpinnedBytes() > 0)
        && setting.retention.mustMakeRoom()
        && context.now() - progressMicros < CLEARING_MICROS) {
      retryMicros = context.now() + RETRY_MICROS;
    } else {
      abandon(End.NO_ROOM);
    }
  }

  /** Puts all the answers to a query into files. */
  final void copy(Resumable query, Runnable onCopied, Runnable onTooOld) {
    unwritten = new ArrayList<>();
    unwrittenBytes = 0;
    copyFrom(Ids.firstOf(shard.shard), Long.MAX_VALUE, query, onCopied, onTooOld);
  }

  /** Puts exact versions into files, each from any node that has it, this one included. */
  final void collect(DecidedWrites writes, Runnable onCollected, Runnable onTooOld) {
    asksOwnNode = true;
    if (writes.areAllReceived()) {
      onCollected.run();
      return;
    }
    ask(
        writes.nextQuery(),
        result -> {
          writes.onReceived(result.versions().size());
          take(
              result.versions(),
              writes.areAllReceived(),
              () -> collect(writes, onCollected, onTooOld));
        },
        onTooOld);
  }

  final void finish(Consumer<List<HistoryFile>> keep) {
    if (setting.history.has(shard)) {
      keep.accept(List.copyOf(files));
      end(End.FILLED);
    } else {
      abandon(End.FAILED);
    }
  }

  final void abandon(End end) {
    files.forEach(file -> file.references().release());
    end(end);
  }

  final void abandonAsGone() {
    abandon(wasOffered ? End.WITHDRAWN : End.GONE);
  }

  private void end(End end) {
    shard.nextBase = Archive.NO_BASE;
    then.accept(end);
  }

  private boolean hasFreeSpace() {
    Retention retention = setting.retention;
    return mayUseReserve()
        || (want.displacesOlder()
            ? retention.hasFreeSpace()
            : setting.hasPlentyFor(want, hasBegun ? 0 : neededBytes));
  }

  private void onResult(ReadResult result, Consumer<ReadResult> onAnswer, Runnable onTooOld) {
    if (result.status() == Status.OK) {
      wasOffered = true;
      progressMicros = context.now();
      onAnswer.accept(result);
    } else if (result.status() == Status.TOO_OLD) {
      onTooOld.run();
    } else if (!wasOffered) {
      abandon(End.UNANSWERED);
    } else if (context.now() - progressMicros > 2 * context.tuning().checkpointMicros()) {
      abandon(End.FAILED);
    } else {
      // A peer gives only what it has saved, which takes it a checkpoint.
      retryMicros = context.now() + RETRY_MICROS;
    }
  }

  private void copyFrom(
      long id, long number, Resumable query, Runnable onCopied, Runnable onTooOld) {
    ask(
        query.from(id, number),
        result -> {
          List<Version> got = result.versions();
          long nextId = result.nextId();
          long nextNumber =
              !got.isEmpty() && got.getLast().id() == nextId
                  ? got.getLast().number() - 1
                  : Long.MAX_VALUE;
          Runnable goOn =
              nextId == 0
                  ? onCopied
                  : () -> copyFrom(nextId, nextNumber, query, onCopied, onTooOld);
          take(got, nextId == 0, goOn);
        },
        onTooOld);
  }

  private void take(List<Version> got, boolean isLast, Runnable goOn) {
    List<Version> kept = got.stream().filter(this::keeps).toList();
    unwritten.addAll(kept);
    unwrittenBytes += (long) VERSION_OVERHEAD_BYTES * kept.size() + ReadResult.valueBytes(kept);
    versions += got.size();
    if (!unwritten.isEmpty() && (isLast || unwrittenBytes >= fileBytes())) {
      write(goOn);
    } else {
      goOn.run();
    }
  }

  /**
   * Together the fetches hold as much memory as a checkpoint. What they hold counts against the
   * room only once it is written, so it is also kept to half of that.
   */
  private long fileBytes() {
    long byMemory =
        Math.max(LEAST_FILE_BYTES, context.tuning().checkpointBytes() / Backfill.MAX_FETCHES);
    long byRoom = context.host().history().budget().spareBytes() / 2 / Backfill.MAX_FETCHES;
    return mayUseReserve() ? byMemory : Math.min(byMemory, byRoom);
  }

  private void write(Runnable goOn) {
    List<Version> batch = unwritten;
    unwritten = new ArrayList<>();
    unwrittenBytes = 0;
    long name = context.randomId();
    HistoryStore store = context.host().history();
    if (mayUseReserve()) {
      store.favour(name);
    }
    context
        .host()
        .runOnHistoryThread(
            () ->
                Optional.ofNullable(
                    HistoryFileWriter.write(store, name, visitor -> visitAll(batch, visitor))),
            file -> {
              if (file.isPresent()) {
                files.add(setting.history.open(file.get()));
                goOn.run();
              } else {
                abandon(End.NO_ROOM);
              }
            });
  }

  private static void visitAll(List<Version> versions, ObjectVisitor visitor) {
    versions.sort(ORDER_OF_A_FILE);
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
