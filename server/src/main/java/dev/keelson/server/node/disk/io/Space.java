package dev.keelson.server.node.disk.io;

import dev.keelson.server.host.DiskSpace;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;

/**
 * How much room a data folder takes and has.
 *
 * @param roomBytes how much it may grow before it uses its reserve or passes its limit
 * @param allowedBytes how far it is below its limit, plus two margins. Merges keep to that, but for
 *     the rewrites that make room
 * @param isFull whether the node takes only deletions
 */
public record Space(
    long usedBytes, long freeBytes, long roomBytes, long allowedBytes, boolean isFull) {
  public interface Gauge {
    Space measure() throws IOException;
  }

  /**
   * What a folder takes beyond the newest version of each object.
   *
   * @param bytes no less than can be cleared
   * @param onlyHistory whether all else has been cleared
   */
  public record Clearable(long bytes, boolean onlyHistory) {
    public Clearable plus(Clearable other) {
      return new Clearable(bytes + other.bytes, onlyHistory && other.onlyHistory);
    }

    public Clearable max(Clearable other) {
      return new Clearable(Math.max(bytes, other.bytes), onlyHistory && other.onlyHistory);
    }
  }

  private static final long MAX_RESERVE_BYTES = 2L << 30;

  /** With less than this fraction of its reserve free, a node cannot even store deletions. */
  private static final int WORKING_SHARE = 4;

  /**
   * A full folder passes its limit by a margin each for writes under way, repairs and deletions.
   */
  public static final int OVERFULL_MARGINS = 3;

  public Space(long usedBytes, long freeBytes, long roomBytes, long allowedBytes) {
    this(usedBytes, freeBytes, roomBytes, allowedBytes, false);
  }

  /** For a folder without a limit. */
  public Space(long usedBytes, long freeBytes, long roomBytes) {
    this(usedBytes, freeBytes, roomBytes, Long.MAX_VALUE);
  }

  /**
   * Keeps a reserve for the log and the checkpoints, and for rewriting the largest table, without
   * which deleting could not make room. The reserve file gives way only after a wait, so it counts
   * as half of the rewrite's room at most.
   *
   * @param unstored the bytes that have been logged and have yet to be checkpointed
   */
  public static Space of(
      long used,
      long free,
      long total,
      long limit,
      long largestTable,
      long reserveFile,
      long unstored) {
    long rewrite = Math.min(largestTable, total / 4);
    long reserve = leastReserve(total) + rewrite - Math.min(rewrite, reserveFile) / 2 + unstored;
    long yielding = Math.max(0, reserveFile - workingBytes(Math.min(total, limit)));
    long belowLimit = limit - (used - yielding);
    long allowed =
        Math.clamp(belowLimit, 0, Long.MAX_VALUE / 2) + leastReserve(Math.min(total, limit));
    return new Space(used, free, Math.min(free - reserve, belowLimit), allowed);
  }

  /**
   * What a merge may count on. It leaves the log some room, as far as the reserve file can spare
   * it.
   */
  public Space forMerging(long reserveFileBytes, long totalBytes, boolean isFull) {
    long leftBytes = Math.min(reserveFileBytes, workingBytes(totalBytes));
    return new Space(
        usedBytes, Math.max(0, freeBytes - leftBytes), roomBytes, allowedBytes, isFull);
  }

  /**
   * The most that replaced versions may take, however dear they are to clear. On a full disk they
   * count against {@link DiskSpace#budgetBytes}, and get about a quarter of it.
   */
  public long toleratedWasteBytes() {
    return isFull ? Math.min(freeBytes, allowedBytes) / 16 : Long.MAX_VALUE;
  }

  /**
   * How much the reserve file should hold: room for a checkpoint and then a rewrite. Near the
   * folder's limit it keeps only what the node needs to work at all.
   *
   * @param belowLimitBytes how far the rest of the folder is from its limit
   */
  public static long reserveFileFor(long largestTableBytes, long totalBytes, long belowLimitBytes) {
    long workingBytes = workingBytes(totalBytes);
    long bytes =
        Math.min(largestTableBytes, totalBytes / 4) + Math.min(largestTableBytes, workingBytes);
    return Math.min(
        Math.min(DiskReserve.MAX_BYTES, bytes), Math.max(belowLimitBytes, workingBytes));
  }

  /** What is free beyond what the log, a checkpoint and the clearing may need at any moment. */
  public long idleBytes(long largestTableBytes, long totalBytes) {
    return freeBytes - leastReserve(totalBytes) / 2 - (isShort() ? largestTableBytes : 0);
  }

  /** What a folder takes, unfinished files included, and could take. Only others can lessen it. */
  public static long leftByOthers(Path folder, Device disk) throws IOException {
    long before = sizeOf(folder, Set.of());
    long free = disk.usableBytes();
    return Math.max(before, sizeOf(folder, Set.of())) + free;
  }

  public boolean isShort() {
    return roomBytes < 0;
  }

  /**
   * Whether new writes may go on. A full disk stays so until it is known to have room, since each
   * checkpoint counts as clearable until a merge has looked at it.
   *
   * @param totalBytes what the folder may take in all
   */
  public DiskSpace judge(DiskSpace last, Clearable clearable, long totalBytes) {
    long headroomBytes = roomBytes + marginBytes(totalBytes);
    long spareBytes = roomBytes + clearable.bytes;
    if (!isShort()) {
      return new DiskSpace(DiskSpace.State.ENOUGH, headroomBytes, spareBytes);
    } else if (spareBytes < 0 || (last.isFull() && !clearable.onlyHistory)) {
      if (freeBytes < workingBytes(totalBytes)) {
        return DiskSpace.CRAMMED;
      }
      return spareBytes < -OVERFULL_MARGINS * marginBytes(totalBytes)
          ? DiskSpace.OVERFULL
          : DiskSpace.FULL;
    }
    return new DiskSpace(
        clearable.onlyHistory ? DiskSpace.State.HELD_BY_HISTORY : DiskSpace.State.CLEARING,
        headroomBytes,
        spareBytes);
  }

  /** How far writes may take a folder into its reserve, or past its limit. */
  public static long marginBytes(long totalBytes) {
    return leastReserve(totalBytes) / 2;
  }

  private static long workingBytes(long totalBytes) {
    return leastReserve(totalBytes) / WORKING_SHARE;
  }

  /** What is kept free however small the store and the log are. */
  public static long leastReserve(long totalBytes) {
    return Math.min(MAX_RESERVE_BYTES, totalBytes / 10);
  }

  public static long sizeOf(Path folder, Set<Path> except) throws IOException {
    var sum =
        new SimpleFileVisitor<Path>() {
          long bytes;

          @Override
          public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes attributes) {
            return except.contains(inner) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            bytes += attributes.size();
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            // It was deleted meanwhile, or is another user's, as lost+found is.
            if (failure instanceof NoSuchFileException
                || failure instanceof AccessDeniedException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        };
    Files.walkFileTree(folder, sum);
    return sum.bytes;
  }
}
