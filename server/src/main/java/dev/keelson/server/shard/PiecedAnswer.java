package dev.keelson.server.shard;

import dev.keelson.protocol.Version;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Exact versions for the history, put together from several nodes' answers. The history is given up
 * if no node has a version, so an answer never leaves one out: it ends before it, and the next read
 * begins there. That read is too old only if every node has said so.
 */
final class PiecedAnswer {
  private @Nullable ReadResult best;

  /** The versions that the answers so far give without a break, or else this node's refusal. */
  ReadResult with(ReadResult answer) {
    if (answer.status() != Status.OK) {
      return answer;
    }
    best = best == null ? answer : RepairAnswers.merge(best, answer);
    List<Version> unbroken =
        best.versions().stream().takeWhile(each -> each.kind() != Version.Kind.WITHHELD).toList();
    return new ReadResult(
        answer.call(), unbroken.isEmpty() ? Status.TOO_OLD : Status.OK, unbroken, 0);
  }
}
