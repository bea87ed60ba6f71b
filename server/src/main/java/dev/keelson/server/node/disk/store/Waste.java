package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.store.Place.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Tallies, from an extent's indexes, what newer runs hide of older ones. The blocks of deletions
 * that format 3 wrote out count as hidden too.
 *
 * <p>An index does not tell the sizes of a block's objects, so they are taken to be equal. That may
 * be wrong many times over. So a disk that needs the room has them measured, which costs a small
 * read for each block that is partly hidden. It belongs to the merging thread.
 */
final class Waste {
  /** A read of the disk costs about as much as looking at this many blocks of an index. */
  static final int WORK_PER_READ = 64;

  /**
   * See {@link Tier}.
   *
   * @param hiddenBytes by run
   */
  record TierTally(long[] hiddenBytes, long replacedBytes) {}

  /**
   * An extent's tiers, newest first.
   *
   * @param guesses how many blocks were not measured, and should be
   * @param surelyHiddenBytes what a copy of the extent would not take, with no guess in it
   * @param work what it cost, in the unit of {@link #workFor}
   */
  record Tally(List<TierTally> tiers, int guesses, long surelyHiddenBytes, long work) {}

  /** For each page, the slots that the runs so far have: in all tiers, and in each. */
  private final long[] found = new long[Run.EXTENT_PAGES];

  private final List<long[]> foundInTier = new ArrayList<>();

  /** By slot, what the objects of the block under way take, if they were measured. */
  private final int[] sizes = new int[Ids.SLOTS];

  /** Of the tally under way: whole blocks that are hidden, and objects that were measured. */
  private long surelyHidden;

  /** What it costs to tally a run, in blocks of an index. */
  static long workFor(Run run) {
    return (long) WORK_PER_READ + run.place().blocks();
  }

  Tally tally(List<List<Run>> tiers, boolean measures) {
    Run top = tiers.getFirst().getFirst();
    if (tiers.size() == 1 && tiers.getFirst().size() == 1 && top.place().kind() != Kind.FORMAT_3) {
      return new Tally(List.of(new TierTally(new long[1], 0)), 0, 0, WORK_PER_READ);
    }
    long[][] hidden = new long[tiers.size()][];
    long[] replaced = new long[tiers.size()];
    int partlyHidden = 0;
    long work = 0;
    surelyHidden = 0;
    Arrays.fill(found, 0);
    for (int tier = 0; tier < tiers.size(); tier++) {
      if (tier == foundInTier.size()) {
        foundInTier.add(new long[Run.EXTENT_PAGES]);
      }
      Arrays.fill(foundInTier.get(tier), 0);
      List<Run> runs = tiers.get(tier);
      hidden[tier] = new long[runs.size()];
      for (int i = 0; i < runs.size(); i++) {
        long[] byHidingTier = new long[tier + 1];
        partlyHidden += tally(runs.get(i), byHidingTier, measures);
        hidden[tier][i] = byHidingTier[tier];
        for (int newer = 0; newer < tier; newer++) {
          replaced[newer] += byHidingTier[newer];
        }
        work += workFor(runs.get(i));
      }
    }
    List<TierTally> tallies = new ArrayList<>();
    for (int tier = 0; tier < tiers.size(); tier++) {
      tallies.add(new TierTally(hidden[tier], replaced[tier]));
    }
    return measures
        ? new Tally(tallies, 0, surelyHidden, work + (long) WORK_PER_READ * partlyHidden)
        : new Tally(tallies, partlyHidden, surelyHidden, work);
  }

  /**
   * Charges each hidden object of a run to the tier that has its next version. Returns how many
   * blocks need their objects' sizes for that.
   *
   * @param byHidingTier ends with the run's own tier
   */
  private int tally(Run run, long[] byHidingTier, boolean measures) {
    int own = byHidingTier.length - 1;
    long[] foundInOwn = foundInTier.get(own);
    RunIndex index = run.indexOnce();
    long entryBytes = ((long) run.place().indexBytes() - Table.CHECKSUM_BYTES) / index.blocks();
    int partlyHidden = 0;
    for (int block = 0; block < index.blocks(); block++) {
      int page = index.page(block);
      long mask = index.mask(block);
      int objects = Long.bitCount(mask);
      long blockBytes = index.length(block) + entryBytes;
      long rest = mask & found[page];
      if (run.place().kind() == Kind.FORMAT_3
          && index.length(block)
              == objects * RunIndex.OBJECT_OVERHEAD_BYTES + Table.CHECKSUM_BYTES) {
        byHidingTier[own] += blockBytes;
        rest = 0;
      }
      boolean isPartlyHidden = false;
      boolean isMeasured = false;
      for (int tier = own; rest != 0; tier--) {
        long slots = rest & foundInTier.get(tier)[page];
        rest &= ~slots;
        if (slots != 0 && slots != mask && index.length(block) > 0 && !isPartlyHidden) {
          isPartlyHidden = true;
          isMeasured = measures && measure(run, index, block);
        }
        byHidingTier[tier] +=
            isMeasured ? sizeOf(slots) : blockBytes * Long.bitCount(slots) / objects;
      }
      partlyHidden += isPartlyHidden ? 1 : 0;
      long hidden = mask & found[page];
      surelyHidden += hidden == mask ? index.length(block) : isMeasured ? sizeOf(hidden) : 0;
      found[page] |= mask;
      foundInOwn[page] |= mask;
    }
    return partlyHidden;
  }

  /**
   * Finds the sizes of a block's objects. Damage leaves the guess, and is for the scrub to find.
   */
  private boolean measure(Run run, RunIndex index, int block) {
    byte[] tail = new byte[Integer.BYTES * Long.bitCount(index.mask(block))];
    int tailOffset = index.length(block) - Table.CHECKSUM_BYTES - tail.length;
    try {
      run.table().read(index.offset(block) + tailOffset, tail, tail.length);
    } catch (UnusableFolderException | ReadFailedException e) {
      return false;
    }
    ByteBuffer ends = ByteBuffer.wrap(tail).order(Table.ORDER);
    int start = 0;
    for (long rest = index.mask(block); rest != 0; rest &= rest - 1) {
      int end = ends.getInt();
      if (end <= start || end > tailOffset) {
        return false;
      }
      sizes[Long.numberOfTrailingZeros(rest)] = end - start + Integer.BYTES;
      start = end;
    }
    return true;
  }

  private long sizeOf(long slots) {
    long bytes = 0;
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      bytes += sizes[Long.numberOfTrailingZeros(rest)];
    }
    return bytes;
  }
}
