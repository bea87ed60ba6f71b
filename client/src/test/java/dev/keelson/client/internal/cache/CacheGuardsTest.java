package dev.keelson.client.internal.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cache at number 10, with one page that is verified up to 5, and answers that come late. */
class CacheGuardsTest {
  private static final long PAGE = 10;
  private static final long X = Ids.of(PAGE, 0);
  private static final byte[] VALUE = {1};

  private final Cache cache = new Cache(1 << 20);
  private final Page page = cache.store.add(PAGE, 5, List.of(Version.value(X, 3, VALUE)));

  CacheGuardsTest() {
    cache.moveTo(7, 1, 10);
  }

  @Test
  void theCacheNeverGoesBack() {
    assertThatThrownBy(() -> cache.advance(new Answer.Changes(1, 9, List.of())))
        .isInstanceOf(MalformedException.class);
    assertThat(cache.through()).isEqualTo(10);
  }

  @Test
  void anAnswerThatLeavesOutSomeNumbersNeitherVerifiesNorTracksAPage() {
    install(10, 8, List.of());
    assertThat(cache.find(X, 10)).isNull();
    assertThat(cache.tracking.takeForgettable(_ -> false).maskOf(PAGE)).isEqualTo(Ids.ALL_SLOTS);
  }

  @Test
  void aReplayedChangeDoesNotCostTheValueThatIsCached() {
    install(2, 2, List.of(Version.withheld(X, 3)));
    assertThat(cache.find(X, 10).value()).isEqualTo(VALUE);
  }

  @Test
  void aCommitThatTheCacheHasNotReachedAddsNoPage() {
    List<Write> writes = List.of(new Write(Ids.of(11, 0), Write.Kind.PUT, VALUE));
    cache.updates.committed(11, writes, _ -> true);
    assertThat(cache.page(11)).isNull();
    cache.updates.committed(10, writes, _ -> true);
    assertThat(cache.page(11)).isNotNull();
  }

  @Test
  void whatWasDecodedFromAnEarlierVersionIsNotKept() {
    cache.store.keepDecoded(X, 2, "decoder", "old", 0);
    assertThat(page.decoded(0, 3, "decoder")).isNull();
  }

  @Test
  void aDecodedValueServesOnlyItsVersionAndItsDecoder() {
    cache.store.keepDecoded(X, 3, "decoder", "value", 0);
    assertThat(page.decoded(0, 3, "decoder")).isEqualTo("value");
    assertThat(page.decoded(0, 2, "decoder")).isNull();
    assertThat(page.decoded(0, 3, "another")).isNull();
  }

  /** Installs a tracked image of the whole page, which found no version after {@code since}. */
  private void install(long snapshot, long since, List<Version> later) {
    cache.updates.install(
        snapshot,
        new Cache.Ask(new PageQuery(PAGE, Ids.ALL_SLOTS, since, true), null),
        new PageImage(PAGE, List.of(), true, later));
  }
}
