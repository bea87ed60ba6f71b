package dev.keelson.server.shard;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Throughput;
import dev.keelson.protocol.TxId;
import dev.keelson.server.flow.Credits;
import dev.keelson.server.flow.Credits.Claim;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage.CreditResult;
import dev.keelson.server.wire.PeerMessage.StageCredit;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * Grants gateways the credit to stage bulk commits on this node, as fast as its checkpoints store
 * them. So bulk waits at its source, and never fills the room that small commits need.
 */
final class StageCredits {
  private static final Credits.Limit LIMIT = new Credits.Limit(16 << 20, 16 << 20);

  /**
   * Beyond a burst, only as much is granted as has lately been staged in this time. More commits
   * would share the same link and disk, and all finish late.
   */
  private static final long QUEUE_MICROS = 500_000;

  private static final long BURST_BYTES = 512 << 10;

  /** A commit that sends nothing for this long is waiting for another node. */
  private static final long IDLE_MICROS = 200_000;

  /** A claim that its gateway has not repeated for this long is given up. */
  private static final long LEASE_MICROS = 3_000_000;

  /** After this long without room, gateways are told to go on without this node. */
  private static final long STUCK_MICROS = 5_000_000;

  /** A commit that did not fit is expected again for this long. */
  private static final long RETRY_MICROS = 5_000_000;

  /** A commit whose writes may be staged here, until they expire. */
  private record Undecided(TxId id, long untilMicros) {}

  private static final class Lease {
    final int gateway;
    final Claim claim;
    final long bytes;
    long renewedMicros;
    boolean admitted;
    long admittedMicros;

    /** When it was granted, or a piece last became durable. */
    long movedMicros;

    long arrivedBytes;
    long durableBytes;

    Lease(int gateway, Claim claim, long bytes) {
      this.gateway = gateway;
      this.claim = claim;
      this.bytes = bytes;
    }
  }

  private final CoreContext context;
  private final Feed feed;
  private final Staging staging;
  private final Credits credits;
  private final Throughput throughput = new Throughput(QUEUE_MICROS);
  private final Map<Integer, Credits.Account> accounts = new HashMap<>();

  /** By stage key. */
  private final Map<Long, Lease> leases = new LinkedHashMap<>();

  /** By stage key. One stays after its lease only if its gateway has fallen silent. */
  private final Map<Long, Undecided> undecided = new LinkedHashMap<>();

  private long roomMicros;
  private long overdraftBytes;

  // What the last commit that did not fit would have taken, and until when it is expected again.
  private long wantedBytes;
  private long wantedUntilMicros = Long.MIN_VALUE;

  StageCredits(CoreContext context, Feed feed, Staging staging) {
    this.context = context;
    this.feed = feed;
    this.staging = staging;
    credits = new Credits(LIMIT, LIMIT, context::now);
    roomMicros = context.now();
  }

  /** How far the commits that had credit may have taken the node past the point of having room. */
  long overdraftBytes() {
    return overdraftBytes;
  }

  /** Whether the commit's pieces may be kept. They are dropped when its lease ends. */
  boolean isLeased(long key) {
    return leases.containsKey(key);
  }

  /**
   * Whether the disk has room for all of a commit, which its log and its store both hold for a
   * while. Once it has, it is not asked again, since the commit's own pieces take that room.
   */
  Status admitToDisk(long key, boolean usesReserve, long unstoredBytes) {
    if (leases.get(key) instanceof Lease lease && !lease.admitted) {
      DiskSpace space = context.host().diskSpace();
      long others =
          leases.values().stream()
              .filter(each -> each.admitted)
              .mapToLong(each -> each.bytes)
              .sum();
      if (usesReserve
          ? 2 * lease.bytes > space.workingBytes()
          : !space.couldHold(2 * lease.bytes)) {
        wantedBytes = 2 * lease.bytes;
        wantedUntilMicros = context.now() + RETRY_MICROS;
        return Status.DISK_FULL;
      } else if (!space.hasRoomBeside(Math.max(unstoredBytes, others), usesReserve)) {
        return Status.BUSY;
      }
      lease.admitted = true;
      lease.admittedMicros = context.now();
    }
    return Status.OK;
  }

  /** The room for a commit that it has lately declined and that would still not fit, or 0. */
  long wantedBytes() {
    boolean fits = context.host().diskSpace().couldHold(wantedBytes);
    return context.now() < wantedUntilMicros && !fits ? wantedBytes : 0;
  }

  void onRequest(int from, StageCredit request) {
    if (request.bytes() == 0) {
      end(request.key());
      undecided.remove(request.key());
      return;
    }
    Lease lease = leases.get(request.key());
    if (lease == null) {
      Runnable onGranted =
          () -> {
            Objects.requireNonNull(leases.get(request.key())).movedMicros = context.now();
            context.send(from, new CreditResult(request.call(), true, false));
          };
      Credits.Account account = accounts.computeIfAbsent(from, _ -> credits.newAccount());
      lease = new Lease(from, account.await(request.bytes(), onGranted), request.bytes());
      leases.put(request.key(), lease);
    }
    lease.renewedMicros = context.now();
    if (request.isStaged()) {
      lease.claim.release();
    }
    long untilMicros = context.now() + GatewayLimits.STAGE_LIFE_MILLIS * 1000;
    undecided.put(request.key(), new Undecided(request.id(), untilMicros));
    boolean stuck = context.now() > roomMicros + STUCK_MICROS;
    boolean backedUp =
        !lease.claim.isHeld()
            && leases.values().stream()
                .anyMatch(other -> other.claim.isHeld() && context.isBackedUp(other.gateway));
    context.send(from, new CreditResult(request.call(), lease.claim.isHeld() || stuck, backedUp));
  }

  /** A piece has arrived, whether or not it was kept. */
  void onPiece(long key, long weight) {
    if (leases.get(key) instanceof Lease lease) {
      lease.arrivedBytes += weight;
      context.whenDurable(
          () -> {
            lease.durableBytes += weight;
            lease.movedMicros = context.now();
            if (lease.admitted
                && lease.durableBytes - weight < lease.bytes
                && lease.durableBytes >= lease.bytes) {
              throughput.onPassed(lease.bytes, lease.admittedMicros, context.now());
            }
          });
    }
  }

  /**
   * What this node's link and disk have yet to take. A commit that waits elsewhere uses neither.
   */
  private long bytesOnTheirWay(IntPredicate fromGateway) {
    long bytes = 0;
    for (Lease lease : leases.values()) {
      if (lease.claim.isHeld()
          && fromGateway.test(lease.gateway)
          && (lease.durableBytes < lease.arrivedBytes
              || context.linkNow(lease.gateway) < lease.movedMicros + IDLE_MICROS)) {
        bytes += Math.max(0, lease.bytes - lease.durableBytes);
      }
    }
    return bytes;
  }

  void step(boolean hasRoom) {
    if (hasRoom) {
      roomMicros = context.now();
      credits.grant(
          () -> bytesOnTheirWay(_ -> true) < BURST_BYTES + throughput.lately(context.now()));
      // What is slow may be the line of one gateway, so each of the others still gets a commit.
      credits.grantBulkTo(
          account -> bytesOnTheirWay(gateway -> account.equals(accounts.get(gateway))) == 0);
      overdraftBytes = 0;
      for (Lease lease : leases.values()) {
        overdraftBytes += lease.claim.isHeld() || lease.admitted ? lease.bytes : 0;
      }
    }
  }

  void tick() {
    dropFenced();
    for (Map.Entry<Long, Lease> entry : List.copyOf(leases.entrySet())) {
      if (context.linkNow(entry.getValue().gateway)
          > entry.getValue().renewedMicros + LEASE_MICROS) {
        end(entry.getKey());
      }
    }
  }

  /** A gateway that has crashed cannot take its writes back, and they would hold up the retry. */
  private void dropFenced() {
    for (Map.Entry<Long, Undecided> entry : List.copyOf(undecided.entrySet())) {
      long key = entry.getKey();
      Reply outcome = feed.ledger().clients().outcome(entry.getValue().id);
      if (leases.containsKey(key)) {
        continue;
      } else if (outcome instanceof Reply.Fenced) {
        staging.drop(key);
      }
      if (outcome != null || context.now() > entry.getValue().untilMicros) {
        undecided.remove(key);
      }
    }
  }

  private void end(long key) {
    if (leases.remove(key) instanceof Lease lease) {
      lease.claim.release();
      staging.dropPieces(key);
    }
  }
}
