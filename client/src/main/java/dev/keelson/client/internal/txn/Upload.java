package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Delta;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A commit's writes as they are sent. See {@link Request.Commit}. */
record Upload(List<Write> writes, List<Request.Held> bases) {
  static Upload whole(List<Write> writes) {
    return new Upload(writes, List.of());
  }

  /** Sends each large value as a delta from the cached one, where that saves half or more. */
  static Upload shortened(Session session, Tx tx, List<Write> writes) {
    List<Write> sent = new ArrayList<>(writes);
    List<Request.Held> bases = new ArrayList<>();
    for (int i = 0; i < writes.size() && bases.size() < Request.Commit.MAX_DELTAS; i++) {
      Write write = writes.get(i);
      if (write.value().length > Limits.SMALL_OBJECT_BYTES
          && session.<@Nullable Copy>callInOrder(() -> tx.cache.find(write.id(), tx.snapshot()))
              instanceof Copy base
          && base.value() instanceof byte[] before
          && Delta.between(before, write.value()) instanceof byte[] delta) {
        sent.set(i, new Write(write.id(), write.kind(), delta));
        bases.add(new Request.Held(write.id(), base.number()));
      }
    }
    return new Upload(sent, bases);
  }
}
