package dev.keelson.protocol;

import java.util.ArrayList;
import java.util.List;

/** Cuts many writes into pieces, so that no thread must take them all in one step. */
public final class Pieces {
  /** A piece ends with the write that takes it past this. */
  private static final int BYTES = 256 << 10;

  /** About what a write takes in memory beside its value. */
  public static final int WRITE_BYTES = 48;

  private Pieces() {}

  public static List<List<Write>> of(List<Write> writes) {
    List<List<Write>> pieces = new ArrayList<>();
    for (int from = 0, to = 0; from < writes.size(); from = to) {
      for (long bytes = 0; to < writes.size() && bytes < BYTES; to++) {
        bytes += WRITE_BYTES + writes.get(to).value().length;
      }
      pieces.add(writes.subList(from, to));
    }
    return pieces;
  }

  /** The frames in which a call travels. Only a large commit has several. */
  public static List<Call> of(Call call) {
    if (!(call.request() instanceof Request.Commit commit)) {
      return List.of(call);
    }
    List<List<Write>> pieces = of(commit.writes());
    if (pieces.size() <= 1) {
      return List.of(call);
    }
    List<Call> calls = new ArrayList<>();
    Request.Commit head = commit.with(List.of(), commit.bases());
    calls.add(new Call(call.id(), new Request.CommitHead(head, commit.writes().size())));
    pieces.forEach(piece -> calls.add(new Call(call.id(), new Request.CommitPiece(piece))));
    return calls;
  }
}
