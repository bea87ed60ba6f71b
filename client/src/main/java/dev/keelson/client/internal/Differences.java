package dev.keelson.client.internal;

import dev.keelson.client.History.Change;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.Streams;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What differs between two commits. It scans the later one for what was written since the earlier
 * one, so it reads about what has changed, and needs no log of commits.
 */
final class Differences {
  private final PastReads reads;
  private final long earlier;
  private final long later;
  private Iterator<Change> stretch = Collections.emptyIterator();
  private long nextId = Ids.of(Ids.FIRST_FREE_PAGE, 0);

  private Differences(PastReads reads, long earlier, long later) {
    this.reads = reads;
    this.earlier = earlier;
    this.later = later;
  }

  static Stream<Change> between(PastReads reads, long from, long to) {
    for (long commit : new long[] {from, to}) {
      reads.checkHappened(commit);
      // Fails now if it is too old.
      reads.objects(commit, ClientHistory.rootBuckets(reads).limit(1).toArray());
    }
    Stream<Change> forward =
        Streams.until(new Differences(reads, Math.min(from, to), Math.max(from, to))::next);
    return from <= to
        ? forward
        : forward.map(
            each -> new Change(each.id(), /* before= */ each.after(), /* after= */ each.before()));
  }

  private Optional<Change> next() {
    while (!stretch.hasNext() && nextId != 0) {
      Reply.Scanned scanned =
          reads.call(later, new Request.Scan(later, nextId, earlier), Reply.Scanned.class);
      Map<Long, byte @Nullable []> after = new HashMap<>();
      scanned
          .versions()
          .forEach(version -> after.put(version.id(), Copy.of(version, null).value()));
      stretch =
          ChangeList.of(
                  (ids, each) -> ChangeList.pairWithEarlier(reads, earlier, ids, after, each),
                  scanned.versions().stream()
                      .mapToLong(Version::id)
                      .filter(BaseView::isObject)
                      .toArray(),
                  change ->
                      !Arrays.equals(change.before(), change.after())
                          && !SealFormat.isOne(change.id(), change.after()),
                  reads.cache().budget.changesBytes)
              .iterator();
      nextId = scanned.nextId();
    }
    return stretch.hasNext() ? Optional.of(stretch.next()) : Optional.empty();
  }
}
