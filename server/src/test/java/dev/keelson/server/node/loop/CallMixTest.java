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

  @Test
  void manyCommitsWithHardlyAReadAreAlmostAllUpdates() {
    assertThat(isAlmostAllUpdatesAfter(30, 500, 5)).isTrue();
  }

  @Test
  void aTenthOfReadsKeepsBatchesShort() {
    assertThat(isAlmostAllUpdatesAfter(30, 450, 50)).isFalse();
  }

  @Test
  void aLeaderWithOnlyAHotObjectsWritersKeepsBatchesShort() {
    assertThat(isAlmostAllUpdatesAfter(30, 10, 0)).isFalse();
  }

  @Test
  void readersThatReturnAreNoticedAtOnce() {
    isAlmostAllUpdatesAfter(30, 500, 0);
    assertThat(isAlmostAllUpdatesAfter(1, 25, 475)).isFalse();
  }

  @Test
  void aShortPauseChangesNothing() {
    isAlmostAllUpdatesAfter(30, 500, 0);
    assertThat(isAlmostAllUpdatesAfter(3, 0, 0)).isTrue();
  }

  /** The calls are those of each tenth of a second. */
  private boolean isAlmostAllUpdatesAfter(int tenths, int commits, int reads) {
    for (int tenth = 0; tenth < tenths; tenth++) {
      for (int call = 0; call < commits + reads; call++) {
        mix.onCall(call < commits ? COMMIT : Request.Sync.PLAIN);
      }
      mix.sample(100_000);
    }
    return mix.isAlmostAllUpdates();
  }
}
