package dev.keelson.server.sequencer;

import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Eras;
import dev.keelson.server.wire.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the first leader of a new era logs, and what its first commit waits for. */
final class TakeOverRules {
  private static final Refused SPREADING =
      new Refused(
          Reason.UNAVAILABLE,
          "The site has taken over, and commits wait until most replicas of every shard have stored what it kept");

  private TakeOverRules() {}

  /**
   * Why the first commit after a take-over must wait, or null. One disk alone may have a shard's
   * last writes, and its loss would cost every later commit of any shard, since salvage goes back
   * to one moment. A shard that is out of room is not waited for, as that may take deletions.
   */
  static @Nullable Refused objection(Ledger ledger) {
    if (ledger.takeOvers().isEmpty()
        || ledger.commitNumber() != ledger.takeOvers().getLast().resumedAt()) {
      return null;
    }
    long lastKept = ledger.takeOvers().getLast().lastKept();
    List<Topology.Placement> shards = ledger.topology().shards();
    for (int shard = 0; shard < shards.size(); shard++) {
      if (shards.get(shard).changedAt() > lastKept
          && ledger.shard(shard).floor() <= lastKept
          && !ledger.shard(shard).noGrowth()) {
        return SPREADING;
      }
    }
    return null;
  }

  /** Does nothing in any other term. */
  static void complete(SequencerContext context, long term, SpeculativeState speculative) {
    Ledger ledger = speculative.ledger();
    if (Eras.of(term) <= ledger.era()) {
      return;
    }
    speculative.log(new Command.TakeOver(Eras.of(term), ledger.times().lastMillisIfDated()));
    Topology topology = ledger.topology();
    if (topology.node(context.node()).isEmpty()) {
      speculative.log(new Command.Rearrange(topology.swapped(ledger.commitNumber())));
    }
    // As after a restore, so that the id of a lost object never names another.
    for (int shard = 0; shard < topology.shards().size(); shard++) {
      long next = PageNumbers.afterTakeOver(ledger.shard(shard).nextPage(), ledger.commitNumber());
      speculative.log(new Command.Allocate(shard, next));
    }
    speculative.flush();
  }
}
