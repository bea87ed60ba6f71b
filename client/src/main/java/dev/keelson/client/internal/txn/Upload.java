package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.Copy;
import dev.keelson.protocol.Delta;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction as it stands at one snapshot, ready to be sent. See {@link Request.Commit}. Moving
 * the snapshot can change the writes, so neither is ever sent without the other.
 *
 * @param sent the writes, with a delta for the value of each that has a base
 */
record Upload(
    long snapshot,
    ObjectSet reads,
    List<Write> writes,
    List<Write> sent,
    List<Request.Held> bases) {
  static Upload whole(Tx tx) {
    List<Write> writes = tx.writes.inOrder();
    return new Upload(tx.snapshot(), tx.allReads().toSet(), writes, writes, List.of());
  }

  /** Sends each large value as a delta from the cached one, where that saves half or more. */
  static Upload shortened(Tx tx) {
    Upload whole = whole(tx);
    List<Write> writes = whole.writes;
    List<Write> sent = new ArrayList<>(writes);
    List<Request.Held> bases = new ArrayList<>();
    for (int i = 0; i < writes.size() && bases.size() < Request.Commit.MAX_DELTAS; i++) {
      Write write = writes.get(i);
      if (write.value().length > Limits.SMALL_OBJECT_BYTES
          && tx.session.<@Nullable Copy>callInOrder(() -> tx.cache.find(write.id(), whole.snapshot))
              instanceof Copy base
          && base.value() instanceof byte[] before
          && Delta.between(before, write.value()) instanceof byte[] delta) {
        sent.set(i, new Write(write.id(), write.kind(), delta));
        bases.add(new Request.Held(write.id(), base.number()));
      }
    }
    return new Upload(whole.snapshot, whole.reads, writes, sent, bases);
  }
}
