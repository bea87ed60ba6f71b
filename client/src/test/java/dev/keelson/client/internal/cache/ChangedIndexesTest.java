package dev.keelson.client.internal.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.format.TypedFormat;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The room that followed nodes get. Each is expected to take 96 KB of a share of 256 KB. */
class ChangedIndexesTest {
  private static final int NODE_BYTES = 96_000;

  private final Cache cache = new Cache(2 << 20, TypedFormat.INSTANCE, () -> false);
  private long lastPage;

  @Test
  void nodesThatAreCachedUseUpTheShare() {
    assertThat(followsSplit()).isTrue();
    assertThat(followsSplit()).isTrue();
    assertThat(cache.picture.indexes.surplusPages()).isEmpty();

    assertThat(followsSplit()).isTrue();
    long beyondTheShare = Ids.pageOf(0, lastPage);
    assertThat(cache.picture.indexes.surplusPages()).containsExactly(beyondTheShare);
    assertThat(cache.picture.indexes.dropSurplusPage()).isTrue();
    assertThat(cache.page(beyondTheShare)).isNull();
    assertThat(cache.picture.indexes.dropSurplusPage()).isFalse();
  }

  @Test
  void nodesThatWereEvictedGiveBackTheirShare() {
    for (int round = 0; round < 5; round++) {
      assertThat(followsSplit()).isTrue();
      long tooLarge = nextId();
      put(tooLarge, new byte[4 << 20]);
      cache.store.trim();
      assertThat(cache.pages()).isEmpty();
    }
  }

  @Test
  void aCachedNodeCountsOnceAgainstTheFreeRoom() {
    assertThat(followsSplit()).isTrue();
    leaveRoom(NODE_BYTES * 3 / 2);
    assertThat(followsSplit()).isTrue();
  }

  @Test
  void aNodeThatIsStillToComeHoldsItsRoom() {
    leaveRoom(NODE_BYTES * 3 / 2);
    long first = growRoot();
    growRoot();
    assertThat(cache.picture.indexes.needed(2)).containsExactly(first);
    assertThat(cache.picture.indexes.needed(2)).containsExactly(first);
  }

  private boolean followsSplit() {
    long child = growRoot();
    boolean isNeeded = cache.picture.indexes.needed(2).contains(child);
    if (isNeeded) {
      put(child, new byte[NODE_BYTES]);
    }
    cache.picture.indexes.onFollowedTo(2);
    return isNeeded;
  }

  /** A leaf that was read becomes a branch at commit 2. Returns its one child. */
  private long growRoot() {
    long root = nextId();
    long child = nextId();
    byte[] branch =
        node("\1\144keys\171\5\170" + " ".repeat(1400) + "\144refs\201\330\47\33", child);
    put(root, branch);
    cache.picture.indexes.onReplaced(
        root, Copy.of(1, true, node("\0", 0)), 1, Copy.of(2, true, branch));
    return child;
  }

  private static byte[] node(String fromHeight, long reference) {
    byte[] head =
        ("\331KE\203\1\150Index<S>\243\146height" + fromHeight)
            .getBytes(StandardCharsets.ISO_8859_1);
    return ByteBuffer.allocate(head.length + Long.BYTES).put(head).putLong(reference).array();
  }

  private void leaveRoom(int bytes) {
    while (cache.store.savedPageFits(bytes)) {
      put(nextId(), new byte[10_000]);
    }
  }

  private void put(long id, byte[] value) {
    cache.store.add(Ids.page(id), 2, List.of(Version.value(id, 2, value))).want(Ids.bit(id));
  }

  private long nextId() {
    return Ids.of(Ids.pageOf(0, ++lastPage), 0);
  }
}
