package dev.keelson.server.history;

import dev.keelson.protocol.Version;
import dev.keelson.server.history.files.DamagedHistoryException;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.MergedFiles;
import dev.keelson.server.history.files.VersionFinder;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One answer to a peer's {@link Fetch}: versions in the order of a file, and where to go on. */
final class FetchAnswer {
  private static final int MAX_BYTES = 1 << 20;
  private static final int VERSION_OVERHEAD_BYTES = 32;

  /** Bounds the time of an answer that leaves out most of what it visits. */
  private static final long MAX_VISITED_BYTES = 32 << 20;

  private static final int VISIT_BYTES = 256;

  private final int shard;
  private final long fromId;
  private final List<Version> versions = new ArrayList<>();
  private long bytes;
  private long visitedBytes;

  /** All objects below this one are complete. */
  private long reachedId;

  /** Where the next answer begins, or 0 if this one reaches the shard's end. */
  private long nextId;

  FetchAnswer(int shard, long fromId) {
    this.shard = shard;
    this.fromId = fromId;
    reachedId = fromId;
  }

  /**
   * Ends before any damage. If that is at its start, only another node can give what comes next.
   */
  ReadResult gather(long call, Runnable adding) {
    try {
      adding.run();
    } catch (DamagedBlockException | DamagedHistoryException e) {
      if (reachedId == fromId) {
        return new ReadResult(call, Status.TOO_OLD, List.of(), 0);
      }
      versions.removeIf(version -> version.id() >= reachedId);
      nextId = reachedId;
    }
    return new ReadResult(call, Status.OK, versions, nextId);
  }

  void addVersions(PeerMessage.VersionsIn query, List<HistoryFile> files) {
    MergedFiles.scan(
        files,
        fromId,
        query.fromNumber(),
        CommitLog.endOf(shard),
        new ObjectVisitor() {
          @Override
          public boolean takesWithoutValue(long id, long number, int length) {
            return id == reachedId && !isWanted(number);
          }

          @Override
          public boolean visit(long id, long number, byte[] value, int offset, int length) {
            return reach(id, length)
                && (!isWanted(number) || add(id, number, value, offset, length));
          }

          private boolean isWanted(long number) {
            return number > query.after() && number <= query.through();
          }
        });
  }

  /**
   * @param later a store snapshot, which tells what has changed
   */
  void addReplaced(PeerMessage.Replaced query, StoredObjects later, VersionFinder finder) {
    long[] numbers = query.numbers();
    later.scanNewer(
        fromId,
        CommitLog.endOf(shard),
        numbers[0],
        (id, newest, _, _, length) -> {
          long atMost = Math.min(newest - 1, id == fromId ? query.fromNumber() : Long.MAX_VALUE);
          boolean goesOn = reach(id, length);
          while (goesOn && atMost >= numbers[0]) {
            int at = Arrays.binarySearch(numbers, atMost);
            int count = versions.size();
            goesOn = finder.visit(id, numbers[at < 0 ? -at - 2 : at], this::add);
            atMost = versions.size() == count ? -1 : versions.getLast().number() - 1;
          }
          return goesOn;
        });
  }

  /** Notes a visit, and returns whether to go on. */
  private boolean reach(long id, int length) {
    if (id > reachedId && visitedBytes > MAX_VISITED_BYTES) {
      nextId = id;
      return false;
    }
    reachedId = id;
    visitedBytes += VISIT_BYTES + Math.max(0, length);
    return true;
  }

  private boolean add(long id, long number, byte[] value, int offset, int length) {
    if (bytes >= MAX_BYTES) {
      nextId = id;
      return false;
    }
    versions.add(ObjectVisitor.copyOf(id, number, value, offset, length));
    bytes += VERSION_OVERHEAD_BYTES + Math.max(0, length);
    return true;
  }
}
