package dev.keelson.server.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallMixTest {
  private static final Request COMMIT =
      new Request.Commit(new TxId(1, 0, 1), 0, ObjectSet.EMPTY, List.of(), 0, 0, new long[0]);

  private final CallMix mix = new CallMix();
  private long commitNanos = 5_000_000;

  @Test
  void manyQuickCommitsWithHardlyAReadHaveTimeToSpare() {
    assertThat(hasTimeToSpareAfter(30, 500, 5)).isTrue();
  }

  @Test
  void commitsThatBecomeSlowShortenTheBatchesWithinASecond() {
    hasTimeToSpareAfter(30, 500, 0);
    commitNanos = 17_000_000;
    assertThat(hasTimeToSpareAfter(10, 500, 0)).isFalse();
  }

  @Test
  void aTenthOfReadsKeepsBatchesShort() {
    assertThat(hasTimeToSpareAfter(30, 450, 50)).isFalse();
  }

  @Test
  void aLeaderWithOnlyAHotObjectsWritersKeepsBatchesShort() {
    assertThat(hasTimeToSpareAfter(30, 10, 0)).isFalse();
  }

  @Test
  void readersThatReturnAreNoticedAtOnce() {
    hasTimeToSpareAfter(30, 500, 0);
    assertThat(hasTimeToSpareAfter(1, 25, 475)).isFalse();
  }

  @Test
  void aShortPauseChangesNothing() {
    hasTimeToSpareAfter(30, 500, 0);
    assertThat(hasTimeToSpareAfter(3, 0, 0)).isTrue();
  }

  /** The calls are those of each tenth of a second. */
  private boolean hasTimeToSpareAfter(int tenths, int commits, int reads) {
    for (int tenth = 0; tenth < tenths; tenth++) {
      for (int call = 0; call < commits + reads; call++) {
        mix.onCall(call < commits ? COMMIT : Request.Sync.PLAIN);
      }
      mix.onCommitted(commitNanos);
      mix.sample(100_000);
    }
    return mix.hasTimeToSpare();
  }
}
