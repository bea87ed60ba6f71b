package dev.keelson.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.TxId;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedTest {
  @Test
  void nodeThatWasAwayForMoreTermsThanAreRememberedTakesTheSnapshot() {
    Ledger ledger = new Ledger(Ledger.Image.founded(77, new Topology(List.of(), List.of(), 0)));
    ledger.apply(new Command.SkipTo(5));
    Feed away = new Feed(Tuning.forHeap(1 << 26));
    away.restore(Feed.CODEC.encode(new Feed.Image(ledger.image(), List.of(), 0)));
    for (int term = 0; term <= SequencerLimits.MAX_EPOCHS; term++) {
      ledger.apply(new Command.Epoch(100 + term));
    }

    away.restore(Feed.CODEC.encode(new Feed.Image(ledger.image(), List.of(), 0)));

    assertThat(away.ledger().epoch()).isEqualTo(ledger.epoch());
  }

  @Test
  void replicaThatABatchPlacesCanReplayThatBatchsDecisions() {
    Feed feed = new Feed(Tuning.forHeap(1 << 26));
    List<Long> replayed = new ArrayList<>();
    feed.subscribe(
        new LedgerView.Listener() {
          @Override
          public void onRearranged() {
            feed.replay(0, 0, decision -> replayed.add(decision.number()));
          }
        });
    var placement = new Topology.Placement(1, List.of(1), 0, 0, 0);
    List<Command> commands =
        List.of(
            new Command.Register(7, "ann"),
            new Command.Rearrange(new Topology(List.of(), List.of(placement), 1)),
            new Command.Commit(new TxId(7, 0, 1), 1, 0, new long[] {64}, new long[0]));

    feed.apply(Batch.CODEC.encode(new Batch(0, commands)));

    assertThat(replayed).containsExactly(1L);
  }
}
