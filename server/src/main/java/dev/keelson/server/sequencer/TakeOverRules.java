package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Eras;
import dev.keelson.server.wire.Topology;

/** What the first leader of a new era logs, before anything else is decided. */
final class TakeOverRules {
  private TakeOverRules() {}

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
