package dev.keelson.server.node.net;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.server.flow.Credits;
import dev.keelson.server.flow.Credits.Claim;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The credit behind one client's calls, from a frame's first byte until the call is answered. A
 * call can take 30 times the size of its frame, so it is given an allowance before it is decoded.
 *
 * <p>A client waits for credit before it sends a bulk commit. Any other call is taken if there is
 * room, and otherwise refused unread. So the socket is always read, and heartbeats get through.
 */
final class Intake {
  /** The largest commit: its values, its most scattered read set, and room for its writes. */
  static final long MAX_CALL_BYTES =
      Limits.commitBytes(
          Limits.TRANSACTION_BYTES, Limits.TRANSACTION_WRITES, Limits.TRANSACTION_READS);

  /** What any call costs: its records, and the logic's state for it. */
  static final int OVERHEAD_BYTES = 512;

  /** Each client may always have this much, so that no other can shut it out. */
  private static final int OWN_BYTES = 4 << 10;

  /** Credit that the client has asked for, and what answers that request. */
  private record Advance(Claim claim, Runnable answer) {}

  private final Credits.Account account;
  private final Long2ObjectOpenHashMap<List<Claim>> unanswered = new Long2ObjectOpenHashMap<>(4);
  private final Map<Long, Advance> advances = new HashMap<>();

  /** The advances that have been granted, and how much of them no call has used. */
  private long advancedBytes;

  private long unspentBytes;
  private @Nullable Claim frame;

  /** The credit for the pieces so far of a call that is still arriving. */
  private final List<Claim> pieces = new ArrayList<>(0);

  private long pieceBytes;

  Intake(Credits credits) {
    account = credits.newAccount();
  }

  /**
   * The credits of a gateway with this much heap. A larger commit is granted when it is alone. They
   * leave slack, since the collector may give a large value twice its size.
   */
  static Credits creditsFor(long heapBytes) {
    long small = heapBytes / 16;
    long bulk = Math.max(Limits.TRANSACTION_BYTES, heapBytes / 8);
    return new Credits(
        new Credits.Limit(small, small / 2), new Credits.Limit(bulk, bulk / 2), System::nanoTime);
  }

  /** The most that the next call may take. */
  long allowance() {
    return Math.min(room() + unspentBytes, MAX_CALL_BYTES - pieceBytes);
  }

  /** Whether there is room to keep a frame that comes in parts. */
  boolean beginFrame(int length) {
    if (length > allowance()) {
      return false;
    }
    frame = length > unspentBytes ? account.take(length - unspentBytes) : null;
    return true;
  }

  void endFrame() {
    if (frame != null) {
      frame.release();
      frame = null;
    }
  }

  /** The credit that is held for bytes which the client has yet to send. */
  long awaitedBytes() {
    return Math.max(advancedBytes, pieceBytes) + (frame == null ? 0 : frame.bytes());
  }

  /** Charges for a decoded call. */
  Claim charge(long bytes) {
    if (Limits.isBulk(bytes) || bytes > room()) {
      unspentBytes = Math.max(0, unspentBytes - bytes);
    }
    return account.take(bytes);
  }

  void checkUnused(long call) {
    if (unanswered.containsKey(call)) {
      throw new MalformedException("two calls in flight have the number " + call);
    }
  }

  /** Charges for part of a call. */
  void chargePiece(long bytes) {
    pieces.add(charge(bytes));
    pieceBytes += bytes;
  }

  /** Gives up the call that is arriving in pieces, if any, and returns what it had been charged. */
  long dropPieces() {
    long bytes = pieceBytes;
    takePieces().forEach(Claim::release);
    return bytes;
  }

  /** Keeps the credit for the pieces so far, which make a whole call. */
  void holdUntilAnswered(long call) {
    unanswered.put(call, takePieces());
  }

  void release(long call) {
    if (unanswered.remove(call) instanceof List<Claim> claims) {
      claims.forEach(Claim::release);
    }
  }

  /** Runs the answer once the credit is granted, or has been returned before that. */
  void advance(long ticket, long bytes, Runnable answer) {
    if (bytes < 1 || advances.containsKey(ticket)) {
      throw new MalformedException("a request for credit has no size, or repeats a ticket");
    } else if (advances.size() >= Limits.LANES) {
      answer.run();
      return;
    }
    long granted = Math.min(bytes, MAX_CALL_BYTES);
    Runnable onGranted =
        () -> {
          advancedBytes += granted;
          unspentBytes += granted;
          answer.run();
        };
    advances.put(ticket, new Advance(account.await(granted, onGranted), answer));
  }

  void takeBack(long ticket) {
    if (advances.remove(ticket) instanceof Advance(Claim claim, Runnable answer)) {
      if (claim.isHeld()) {
        advancedBytes -= claim.bytes();
        unspentBytes = Math.min(unspentBytes, advancedBytes);
      } else {
        answer.run();
      }
      claim.release();
    }
  }

  void close() {
    endFrame();
    dropPieces();
    unanswered.values().forEach(claims -> claims.forEach(Claim::release));
    unanswered.clear();
    advances.values().forEach(advance -> advance.claim.release());
    advances.clear();
  }

  private List<Claim> takePieces() {
    List<Claim> taken = List.copyOf(pieces);
    pieces.clear();
    pieceBytes = 0;
    return taken;
  }

  private long room() {
    return Math.max(0, Math.max(account.room(), OWN_BYTES - account.heldBytes()));
  }
}
