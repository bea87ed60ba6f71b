package dev.keelson.server.node.net;

import dev.keelson.protocol.Call;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A commit whose writes arrive in pieces. It comes out whole or not at all. */
final class ArrivingCommit {
  final long call;
  private final Request.CommitHead head;
  private final List<Write> writes = new ArrayList<>();

  ArrivingCommit(long call, Request.CommitHead head) {
    this.call = call;
    this.head = head;
  }

  /** Returns the whole commit if this piece was its last. */
  @Nullable Call add(Request.CommitPiece piece) {
    writes.addAll(piece.writes());
    if (piece.writes().isEmpty() || writes.size() > head.writes()) {
      throw new MalformedException("a commit's pieces do not add up to its writes");
    }
    return writes.size() < head.writes()
        ? null
        : new Call(call, head.commit().with(writes, head.commit().bases()));
  }
}
