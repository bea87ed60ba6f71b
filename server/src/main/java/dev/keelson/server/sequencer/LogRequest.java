package dev.keelson.server.sequencer;

import dev.keelson.protocol.Reply;
import dev.keelson.server.wire.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the sequencer asks of the core. It is dropped unless the node still leads in its term. */
public sealed interface LogRequest {
  long term();

  /**
   * A commit result, which lacks only the index that it rests on.
   *
   * @param mayBeKept whether it may acknowledge a commit whose writes the log keeps. Then a
   *     majority of each written shard's replicas must hold the entry too (I1).
   */
  record Answer(int to, long call, Reply reply, boolean mayBeKept) {}

  /**
   * Appends an entry, and sends the answers once the log is committed that far.
   *
   * @param batch counts this term's proposals from 1
   * @param entry null if the answers only wait for what is logged already
   * @param topology as of this entry
   * @param lagMicros how long events wait for the sequencer's thread
   */
  record Propose(
      long term,
      long batch,
      byte @Nullable [] entry,
      Topology topology,
      List<Answer> answers,
      long lagMicros)
      implements LogRequest {}

  /** Answered {@link LogEvent.Leading} or {@link LogEvent.Deposed}, whether or not it is made. */
  sealed interface GroupChange extends LogRequest {}

  /** Adds or removes one voter. */
  record ChangeVoters(long term, List<Integer> from, List<Integer> to) implements GroupChange {}

  /** Stops leading, and leaves the next election to the others. */
  record Abdicate(long term) implements GroupChange {}

  /** Stops leading if another voter is fit to. */
  record HandOver(long term) implements GroupChange {}
}
