package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.wire.PeerMessage.RangeAt;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One answer of a scan or a shard copy. It visits only pages that hold something, so a gap in the
 * page numbers costs nothing.
 *
 * <p>It is made on the logic's thread, which finds the next pages that have versions in memory.
 * {@link #gather} runs on any thread, and scans the store between those pages.
 */
public final class RangeRead {
  private static final int MAX_RECENT_PAGES = 2048;
  private static final int MAX_BYTES = 1 << 20;
  private static final int VERSION_OVERHEAD_BYTES = 32;

  /** Bounds the time of an answer that leaves out most of what it visits. */
  private static final long MAX_VISITED_BYTES = 64 << 20;

  private static final int VISIT_BYTES = 64;

  private final RangeAt range;
  private final StoredObjects stored;
  private final List<PageSource> recent;
  private final long shardEndId;
  private final List<Version> versions = new ArrayList<>();

  /** Where this answer ends. It moves down if the answer fills up. */
  private long endId;

  private long bytes;
  private long visitedBytes;
  private long visitedId;

  public RangeRead(int shard, RangeAt range, History.ReadView view) {
    this.range = range;
    stored = view.stored();
    visitedId = range.fromId();
    shardEndId = Ids.firstOf(shard + 1);
    recent = view.recentPages(Ids.page(range.fromId()), Ids.page(shardEndId), MAX_RECENT_PAGES + 1);
    endId = recent.size() > MAX_RECENT_PAGES ? Ids.of(recent.getLast().page(), 0) : shardEndId;
  }

  /** Ends before damage if it can, since each replica may have some, in another place. */
  public ReadResult gather(long call) {
    try {
      addAll();
    } catch (ReadFailedException e) {
      long reachedId = Math.max(visitedId, versions.isEmpty() ? 0 : versions.getLast().id() + 1);
      if (reachedId == range.fromId()) {
        throw e;
      }
      endId = Math.min(endId, reachedId);
    }
    return new ReadResult(call, Status.OK, versions, endId == shardEndId ? 0 : endId);
  }

  private void addAll() {
    long nextId = range.fromId();
    for (int i = 0; i < recent.size() && nextId < endId; i++) {
      long pageStart = Ids.of(recent.get(i).page(), 0);
      addStored(nextId, pageStart);
      if (pageStart < endId) {
        addPage(recent.get(i), Math.max(nextId, pageStart));
      }
      nextId = pageStart + Ids.SLOTS;
    }
    addStored(nextId, endId);
  }

  private void addStored(long fromId, long toId) {
    if (fromId >= Math.min(toId, endId)) {
      return;
    } else if (range.since() == Request.Scan.LIVE_OBJECTS) {
      stored.scanLive(fromId, toId, this::visit);
    } else {
      stored.scanNewer(fromId, toId, range.since(), this::visit);
    }
  }

  private boolean visit(long id, long number, byte[] value, int offset, int length) {
    if (id > visitedId && (bytes >= MAX_BYTES || visitedBytes >= MAX_VISITED_BYTES)) {
      endId = id;
      return false;
    }
    visitedId = id;
    visitedBytes += VISIT_BYTES + Math.max(0, length);
    if (number > range.since() && number <= range.snapshot()) {
      add(ObjectVisitor.copyOf(id, number, value, offset, length));
    }
    return true;
  }

  private void addPage(PageSource source, long fromId) {
    PageSource.Budget budget = new PageSource.Budget(MAX_BYTES - bytes);
    for (Version version :
        source.read(-Ids.bit(fromId), range.snapshot(), range.since(), Integer.MAX_VALUE, budget)) {
      boolean withheld = version.kind() == Version.Kind.WITHHELD;
      if (withheld && versions.isEmpty()) {
        // Later slots took the budget. Every answer must make progress.
        add(Objects.requireNonNull(source.readOne(version.id(), range.snapshot())));
      } else if (withheld || bytes >= MAX_BYTES) {
        endId = version.id();
        return;
      } else {
        add(version);
      }
    }
  }

  private void add(Version version) {
    if (version.kind() != Version.Kind.DELETED || range.since() != Request.Scan.LIVE_OBJECTS) {
      versions.add(version);
      bytes += VERSION_OVERHEAD_BYTES + version.bytes().length;
    }
  }
}
