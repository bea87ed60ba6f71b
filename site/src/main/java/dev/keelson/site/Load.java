package dev.keelson.site;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query to the cluster about one page, which all the fetches that need it share. */
final class Load {
  final CachedPage page;

  /** The slots that it is for. The query may name one more. */
  final long slots;

  final PageQuery query;
  final List<Runnable> waiters = new ArrayList<>(1);

  Reply.@Nullable Refused refusal;

  /** Without {@code withLargeValue}, a lone slot gets a neighbour, so that no such value comes. */
  Load(CachedPage page, long slots, long since, boolean track, boolean withLargeValue) {
    boolean pads = Long.bitCount(slots) == 1 && !withLargeValue;
    this.page = page;
    this.slots = slots;
    this.query =
        new PageQuery(page.id, pads ? slots | Long.rotateLeft(slots, 1) : slots, since, track);
  }

  int shard() {
    return Ids.shardOfPage(page.id);
  }
}
