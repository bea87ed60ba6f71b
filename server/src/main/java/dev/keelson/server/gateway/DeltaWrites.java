package dev.keelson.server.gateway;

import dev.keelson.protocol.Delta;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import dev.keelson.server.gateway.values.Values;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes whole values of the writes that a client has uploaded as deltas. Each delta names the exact
 * version that it starts from, so the result does not depend on whether the commit succeeds. If
 * that version cannot be had quickly, the client is told to send whole values.
 */
final class DeltaWrites {
  private final AgentContext context;
  private final LedgerView feed;
  private final Values values;
  private final LongSupplier bytesInFlight;

  /** The whole size of the commits that wait for their bases to be read from the shards. */
  private long waitingBytes;

  DeltaWrites(AgentContext context, LedgerView feed, Values values, LongSupplier bytesInFlight) {
    this.bytesInFlight = bytesInFlight;
    this.context = context;
    this.feed = feed;
    this.values = values;
  }

  /** Calls one of the two, at once unless a base must be read from its shard. */
  void expand(Request.Commit commit, Consumer<Request.Commit> then, Consumer<Refused> otherwise) {
    if (commit.bases().isEmpty()) {
      then.accept(commit);
    } else {
      new Expansion(commit, then, otherwise).begin();
    }
  }

  private static Refused sendWhole() {
    return new Refused(Reason.TOO_OLD, "The gateway lacks a delta's base, or room to apply it");
  }

  private static Refused invalid() {
    return new Refused(Reason.INVALID, "A delta does not fit its write, or the version it names");
  }

  private final class Expansion {
    private final Request.Commit commit;
    private final Consumer<Request.Commit> then;
    private final Consumer<Refused> otherwise;

    /** For each base, the index of its write. */
    private final int[] positions;

    private long bytes;
    private int awaited;

    Expansion(Request.Commit commit, Consumer<Request.Commit> then, Consumer<Refused> otherwise) {
      this.commit = commit;
      this.then = then;
      this.otherwise = otherwise;
      this.positions = new int[commit.bases().size()];
    }

    void begin() {
      if (check() instanceof Refused refusal) {
        otherwise.accept(refusal);
        return;
      }
      List<Request.Held> missing = commit.bases().stream().filter(b -> valueOf(b) == null).toList();
      if (missing.isEmpty()) {
        finish();
      } else if (waitingBytes + bytes > context.tuning().valueCacheBytes() / 2) {
        otherwise.accept(sendWhole());
      } else {
        waitingBytes += bytes;
        awaited = missing.size();
        missing.forEach(base -> values.load(base.id(), base.number(), 0, this::onLoaded));
      }
    }

    /** Also finds the positions, and the size of the whole values before any is made. */
    private @Nullable Refused check() {
      int next = 0;
      for (int i = 0; i < commit.writes().size(); i++) {
        Write write = commit.writes().get(i);
        if (next < positions.length && commit.bases().get(next).id() == write.id()) {
          long number = commit.bases().get(next).number();
          if (write.kind() == Write.Kind.DELETE
              || write.id() <= 0
              || !feed.ledger().isInUse(Ids.page(write.id()))
              || number < 1
              || number > feed.ledger().commitNumber()) {
            return invalid();
          }
          positions[next++] = i;
          try {
            bytes += Delta.lengthOf(write.value());
          } catch (MalformedException e) {
            return invalid();
          }
        } else {
          bytes += write.value().length;
        }
      }
      if (next < positions.length || positions.length > Request.Commit.MAX_DELTAS) {
        return invalid();
      }
      return bytes > Limits.TRANSACTION_BYTES
          ? new Refused(
              Reason.LIMIT,
              "A transaction may write " + Limits.TRANSACTION_BYTES + " bytes at most")
          : null;
    }

    private void onLoaded() {
      if (--awaited == 0) {
        waitingBytes -= bytes;
        finish();
      }
    }

    private void finish() {
      // A call is charged for its own size only, so what it grows to needs a bound here.
      if (bytesInFlight.getAsLong() + bytes > context.tuning().stagedBytes()) {
        otherwise.accept(sendWhole());
        return;
      }
      List<Write> writes = new ArrayList<>(commit.writes());
      for (int i = 0; i < positions.length; i++) {
        Write write = writes.get(positions[i]);
        byte[] base = valueOf(commit.bases().get(i));
        if (base == null) {
          otherwise.accept(sendWhole());
          return;
        }
        try {
          writes.set(
              positions[i], new Write(write.id(), write.kind(), Delta.apply(base, write.value())));
        } catch (MalformedException e) {
          otherwise.accept(invalid());
          return;
        }
      }
      context.count(Counter.DELTA_WRITES, positions.length);
      then.accept(commit.with(writes, List.of()));
    }

    private byte @Nullable [] valueOf(Request.Held version) {
      return values.peek(version.id(), version.number());
    }
  }
}
