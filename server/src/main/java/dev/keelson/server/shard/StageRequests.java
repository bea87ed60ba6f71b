package dev.keelson.server.shard;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.PartResult;
import dev.keelson.server.wire.PeerMessage.StageResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.StagePiece;
import dev.keelson.server.wire.Staged;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes or declines the writes that gateways stage here, and answers once they are durable. */
final class StageRequests {
  private final CoreContext context;
  private final LedgerView feed;
  private final Staging staging;
  private final StageCredits credits;
  private final WriteThrottle throttle;
  private final IntFunction<@Nullable Replica> replicas;
  private final DeletionBudget budget;
  private final NetGrowth growth;

  /** Whether too much already waits for a decision or for the disk. */
  private final LongPredicate isBehindBeside;

  /** What is on its way to the store. */
  private final LongSupplier unstoredBytes;

  StageRequests(
      CoreContext context,
      LedgerView feed,
      Staging staging,
      StageCredits credits,
      WriteThrottle throttle,
      DeletionBudget budget,
      NetGrowth growth,
      IntFunction<@Nullable Replica> replicas,
      LongPredicate isBehindBeside,
      LongSupplier unstoredBytes) {
    this.context = context;
    this.feed = feed;
    this.staging = staging;
    this.credits = credits;
    this.throttle = throttle;
    this.budget = budget;
    this.growth = growth;
    this.replicas = replicas;
    this.isBehindBeside = isBehindBeside;
    this.unstoredBytes = unstoredBytes;
  }

  void onStage(int from, PeerMessage.Stage stage) {
    weighIfNeeded(stage::parts, addingNothing -> onStage(from, stage, addingNothing));
  }

  /** A bulk commit is weighed whole, at its last piece. It is not staged without that one. */
  void onPiece(int from, PeerMessage.Piece message) {
    Staged staged = message.piece().staged();
    if (message.piece().isLast()) {
      weighIfNeeded(
          () -> withEarlierParts(staged).toList(),
          addingNothing -> onPiece(from, message, addingNothing));
    } else {
      weighIfNeeded(List::of, _ -> onPiece(from, message, Set.of(staged.key())));
    }
  }

  private Stream<Staged> withEarlierParts(Staged piece) {
    return Stream.concat(staging.partsOf(piece.key()).stream(), Stream.of(piece));
  }

  /** Once the budget is spent, a last piece fares as any of its shard that adds data. */
  private Staged judgedFor(StagePiece piece) {
    Staged own = piece.staged();
    return piece.isLast() && budget.isSpent()
        ? withEarlierParts(own)
            .filter(part -> part.shard() == own.shard() && !addsOnlyRoots(part))
            .findFirst()
            .orElse(own)
        : own;
  }

  /** Messages keep their order. */
  private void weighIfNeeded(Supplier<List<Staged>> parts, Consumer<Set<Long>> then) {
    if (budget.isSpent() || !growth.isIdle()) {
      growth.weigh(parts, then);
    } else {
      then.accept(Set.of());
    }
  }

  private void onStage(int from, PeerMessage.Stage stage, Set<Long> addingNothing) {
    List<PartResult> results = new ArrayList<>(stage.parts().size());
    for (Staged staged : stage.parts()) {

      Status status = admit(stage.identity(), staged, addingNothing, true);
      if (status == Status.OK
          && !onlyDeletes(staged)
          && !context
              .host()
              .diskSpace()
              .hasRoomBeside(unstoredBytes.getAsLong(), mayUseReserve(staged))) {
        status = Status.BUSY;
      }
      if (status == Status.OK) {
        staging.write(staged);
      }
      results.add(resultOf(staged, status));
    }
    StageResult result = new StageResult(stage.call(), results);
    answer(from, result);
    if (stage.leader() != 0 && result.hasDurablePart()) {
      sendWhenDurable(
          stage.leader(),
          stage.round() == 0 ? new PeerMessage.Durable(results) : confirmation(stage, results));
    }
  }

  private static PeerMessage confirmation(PeerMessage.Stage stage, List<PartResult> results) {
    long places = 0;
    for (int i = 0; i < results.size(); i++) {
      if (results.get(i).status() == Status.OK && stage.places()[i] != PeerMessage.Stage.NO_PLACE) {
        places |= 1L << stage.places()[i];
      }
    }
    return new PeerMessage.RoundDurable(stage.round(), places);
  }

  private void onPiece(int from, PeerMessage.Piece message, Set<Long> addingNothing) {
    StagePiece piece = message.piece();
    Staged staged = piece.staged();

    Status status = admit(message.identity(), judgedFor(piece), addingNothing, false);
    if (status == Status.BUSY && staged.writes().isEmpty()) {
      status = Status.OK; // A seal takes no room, and all that does is here.
    }
    if (status == Status.OK && !onlyDeletes(staged)) {
      status = credits.admitToDisk(staged.key(), mayUseReserve(staged), unstoredBytes.getAsLong());
    }
    if (status == Status.OK
        && !(credits.isLeased(staged.key()) && staging.write(piece, budget.isSpent()))) {
      status = Status.NOT_READY;
    }
    if (status != Status.OK || piece.isLast()) {
      answer(from, new StageResult(staged.key(), List.of(resultOf(staged, status))));
    }
    credits.onPiece(staged.key(), staged.weight());
    PeerMessage result = new PeerMessage.PieceResult(message.call(), staged.weight());
    context.whenDurable(() -> context.send(from, result));
  }

  void onUnstage(PeerMessage.Unstage unstage) {
    if (unstage.identity() == feed.identity()) {
      weighIfNeeded(List::of, _ -> staging.take(unstage.shard(), unstage.key()));
    }
  }

  private Status admit(long identity, Staged staged, Set<Long> addingNothing, boolean isWhole) {
    if (replicas.apply(staged.shard()) == null || identity != feed.identity()) {
      return Status.NOT_READY;
    }
    DiskSpace space = context.host().diskSpace();
    if ((space.isFull() || space.overdrawn())
        && !addsOnlyRoots(staged)
        && !(hasStoppedGrowing(staged.shard())
            && budget.admit(addingNothing.contains(staged.key())))) {
      return space.isFull() ? Status.DISK_FULL : Status.BUSY;
    }
    // A commit's earlier parts must not keep its later ones out. Pieces have leased their room.
    return isBehindBeside.test(0)
            && (!isWhole || isBehindBeside.test(staging.bytesOf(staged.key())))
        ? Status.BUSY
        : Status.OK;
  }

  private boolean mayUseReserve(Staged staged) {
    return hasStoppedGrowing(staged.shard()) || addsOnlyRoots(staged);
  }

  /** If so, whatever commits there belongs to a transaction that deletes. */
  private boolean hasStoppedGrowing(int shard) {
    return feed.ledger().shard(shard).noGrowth();
  }

  /**
   * A replica that does not count yet still keeps the writes, which saves fetching them. One that
   * has yet to apply the swap of the sites cannot know what it lacks.
   */
  private PartResult resultOf(Staged staged, Status kept) {
    boolean counts =
        replicas.apply(staged.shard()) instanceof Replica replica
            && !feed.ledger().topology().isMirror(context.node())
            && (replica.counts() || (replica.countsForDeletions() && mayUseReserve(staged)));
    Status status = kept == Status.OK && !counts ? Status.NOT_READY : kept;
    context.count(Counter.STAGES_DECLINED, status == Status.OK ? 0 : 1);
    return new PartResult(staged.key(), staged.shard(), status);
  }

  private void answer(int from, StageResult result) {
    if (result.hasDurablePart()) {
      sendWhenDurable(from, result);
    } else {
      context.send(from, result);
    }
  }

  private void sendWhenDurable(int to, PeerMessage message) {
    context.whenDurable(() -> throttle.pace(() -> context.send(to, message)));
  }

  /** Such writes never wait for room, which may be waiting for them. */
  private static boolean onlyDeletes(Staged staged) {
    for (Write write : staged.writes()) {
      if (write.kind() != Write.Kind.DELETE) {
        return false;
      }
    }
    return true;
  }

  /** Such writes pass on a full disk, whatever the rest of their commit does. */
  private static boolean addsOnlyRoots(Staged staged) {
    for (Write write : staged.writes()) {
      if (write.kind() != Write.Kind.DELETE && Ids.page(write.id()) != Ids.ROOT_PAGE) {
        return false;
      }
    }
    return true;
  }
}
