package dev.keelson.server.node.disk;

import dev.keelson.server.node.disk.CheckpointRecord.Kind;
import dev.keelson.server.node.disk.CheckpointRecord.Place;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a merge would drop of each of some neighbouring runs: what newer ones hide, and the blocks
 * of deletions that format 3 wrote out. Most lists of runs stay the same from plan to plan.
 *
 * <p>An index does not tell the sizes of a block's objects, so they are taken to be equal. That may
 * be wrong many times over. So a disk that needs the room has them measured, which costs a small
 * read for each block that is partly hidden. It belongs to the merging thread.
 */
final class Waste {
  private static final int OBJECT_OVERHEAD_BYTES = Long.BYTES + Integer.BYTES;

  /** After this many reads, merges get a turn. */
  private static final int READS_AT_ONCE = 1 << 14;

  /**
   * The bytes, by run.
   *
   * @param guesses how many blocks were not measured, and should be
   */
  private record Tally(long[] bytes, int guesses) {}

  private final Map<List<Run>, Tally> tallies = new HashMap<>();

  long[] of(List<Run> newestFirst) {
    return tallies.computeIfAbsent(newestFirst, runs -> tally(runs, false)).bytes;
  }

  void retain(Set<List<Run>> wanted) {
    tallies.keySet().retainAll(wanted);
  }

  boolean hasGuesses() {
    return tallies.values().stream().anyMatch(tally -> tally.guesses > 0);
  }

  void measureSome() {
    long reads = 0;
    for (Map.Entry<List<Run>, Tally> entry : tallies.entrySet()) {
      if (entry.getValue().guesses > 0 && reads < READS_AT_ONCE) {
        reads += entry.getValue().guesses;
        entry.setValue(tally(entry.getKey(), true));
      }
    }
  }

  private static Tally tally(List<Run> newestFirst, boolean measures) {
    long[] wasted = new long[newestFirst.size()];
    if (wasted.length == 1 && newestFirst.getFirst().place().kind() != Kind.FORMAT_3) {
      return new Tally(wasted, 0);
    }
    int guesses = 0;
    long[] found = new long[Run.EXTENT_PAGES];
    for (int i = 0; i < wasted.length; i++) {
      Run run = newestFirst.get(i);
      RunIndex index = run.indexOnce();
      Place place = run.place();
      long entryBytes = ((long) place.indexBytes() - Table.CHECKSUM_BYTES) / index.blocks();
      for (int block = 0; block < index.blocks(); block++) {
        long mask = index.mask(block);
        int objects = Long.bitCount(mask);
        boolean valueless =
            place.kind() == Kind.FORMAT_3
                && index.length(block) == objects * OBJECT_OVERHEAD_BYTES + Table.CHECKSUM_BYTES;
        long dropped = valueless ? mask : mask & found[index.page(block)];
        long guess = (index.length(block) + entryBytes) * Long.bitCount(dropped) / objects;
        boolean isGuess = dropped != 0 && dropped != mask && index.length(block) > 0;
        wasted[i] += isGuess && measures ? measure(run, index, block, dropped, guess) : guess;
        guesses += isGuess && !measures ? 1 : 0;
        found[index.page(block)] |= mask;
      }
    }
    return new Tally(wasted, guesses);
  }

  /** What some of a block's objects take. Damage leaves the guess, and is for the scrub to find. */
  private static long measure(Run run, RunIndex index, int block, long slots, long guess) {
    byte[] tail = new byte[Integer.BYTES * Long.bitCount(index.mask(block))];
    int tailOffset = index.length(block) - Table.CHECKSUM_BYTES - tail.length;
    try {
      run.table().read(index.offset(block) + tailOffset, tail, tail.length);
    } catch (IOException e) {
      return guess;
    }
    ByteBuffer ends = ByteBuffer.wrap(tail).order(Table.ORDER);
    long bytes = 0;
    int start = 0;
    for (long rest = index.mask(block); rest != 0; rest &= rest - 1) {
      int end = ends.getInt();
      if (end <= start || end > tailOffset) {
        return guess;
      }
      bytes += (slots & Long.lowestOneBit(rest)) == 0 ? 0 : end - start + Integer.BYTES;
      start = end;
    }
    return bytes;
  }
}
