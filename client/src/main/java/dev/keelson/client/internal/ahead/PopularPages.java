package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.ahead.Guesses.Batch;
import dev.keelson.protocol.Reply;
import java.util.Arrays;

/**
 * Guesses the pages that other workstations have begun to miss. They are judged in classes, by how
 * fast the others come by them. So a workstation that does much takes the slower ones too, and one
 * that does other work takes none.
 */
final class PopularPages {

  /** The first class is of pages that a session comes by within this. Each next one doubles it. */
  private static final long FIRST_GAP_MILLIS = 2000;

  private static final int CLASSES = 7;

  private final Source[] byGap = new Source[CLASSES];

  PopularPages(Distance distance) {
    Arrays.setAll(byGap, i -> new Source(distance, Source.Horizon.EVER));
  }

  void onNews(Batch batch, Reply.Popular news) {
    for (int i = 0; i < news.pages().length; i++) {
      long gapMillis = i < news.gapMillis().length ? news.gapMillis()[i] : 0;
      int doublings = Long.SIZE - Long.numberOfLeadingZeros(gapMillis / FIRST_GAP_MILLIS);
      batch.add(byGap[Math.min(doublings, CLASSES - 1)], news.pages()[i]);
    }
  }
}
