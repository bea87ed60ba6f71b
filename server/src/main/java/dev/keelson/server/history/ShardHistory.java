package dev.keelson.server.history;

import dev.keelson.server.history.HistoryImage.PatchImage;
import dev.keelson.server.history.HistoryImage.ShardImage;
import dev.keelson.server.history.HistoryImage.Stretch;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.Ranges;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node's spans lack of one shard's past, and what it has fetched of that from peers. */
final class ShardHistory {
  /**
   * Every version that a stretch of commits made, and the version that each of those objects had
   * before it. So the shard can be read within the stretch if it can be read at the stretch's end.
   */
  record Patch(Stretch stretch, FileSet files) {
    boolean isDamaged() {
      return files.isDamaged();
    }
  }

  /** Whether what a copy or a gap passed over has been made good. A take-over needs that (I13). */
  enum Mending {
    NEEDED,
    /** The node has all that its peers can give and its disk can hold. */
    FETCHED,
    /** The checkpoint under way says so. */
    SAVING,
    DONE
  }

  /** More gaps than this are joined, oldest first. */
  private static final int MAX_GAPS = 256;

  final int shard;

  /** In ascending order. */
  final List<Patch> patches = new ArrayList<>();

  /** Oldest first. */
  final List<Archive> archives = new ArrayList<>();

  /** The base of the archive that is being made, which must stay readable. */
  long nextBase = Archive.NO_BASE;

  /** Release 0.4.0 or an earlier one dropped what came before this number, for good. */
  long forgotten;

  /** What came before this number went for lack of room, and is fetched once there is plenty. */
  long displaced;

  Mending mending = Mending.DONE;

  /** All numbers but the gaps, in which the replica missed versions that were replaced since. */
  private final Ranges applied = new Ranges();

  private long lastGapEnd;

  ShardHistory(int shard) {
    this.shard = shard;
    applied.add(0, Long.MAX_VALUE);
  }

  /**
   * The spans lack versions from one number up to, but without, another. If the two are equal, that
   * number can be read, but what its commit did is not known.
   */
  void addGap(long from, long until) {
    if (from <= until && until > 0) {
      mending = Mending.NEEDED;
      applied.remove(from, until);
      lastGapEnd = Math.max(lastGapEnd, until);
      List<Ranges.Range> ranges = applied.newestFirst();
      if (ranges.size() > MAX_GAPS + 1) {
        Ranges.Range second = ranges.get(ranges.size() - 2);
        applied.remove(second.from(), second.through() + 1);
      }
    }
  }

  boolean isInGap(long number) {
    return number < lastGapEnd && !applied.contains(number);
  }

  void displace(long through) {
    displaced = Math.max(displaced, through);
  }

  void add(Patch patch) {
    patches.add(patch);
    patches.sort(Comparator.comparingLong(each -> each.stretch.from()));
  }

  void drop(Patch patch) {
    patches.remove(patch);
    patch.files.release();
  }

  void drop(Archive archive) {
    archives.remove(archive);
    archive.files.release();
  }

  /** Those of its patches and archives. */
  Stream<FileSet> fileSets() {
    return Stream.concat(
        patches.stream().map(Patch::files), archives.stream().map(archive -> archive.files));
  }

  /** The newest archive that has this commit. */
  @Nullable Archive archiveOf(long number) {
    for (int i = archives.size() - 1; i >= 0; i--) {
      if (archives.get(i).has(number)) {
        return archives.get(i);
      }
    }
    return null;
  }

  /** What each patch, and each of these spans, covers. */
  Stream<Stretch> pieces(List<Span> spans) {
    return Stream.concat(
        patches.stream().map(Patch::stretch), spans.stream().map(span -> span.stretch(shard)));
  }

  /** Given ascending numbers, passes each that may be read from other parts than the one before. */
  LongPredicate changesOfSource(List<Span> spans) {
    NavigableSet<Long> changes = new TreeSet<>();
    pieces(spans)
        .forEach(
            piece ->
                Collections.addAll(
                    changes, piece.from(), piece.from() + 1, piece.through(), piece.through() + 1));
    Arrays.stream(gaps()).forEach(changes::add);
    long[] next = {0};
    return number -> {
      boolean isNew = number >= next[0];
      if (isNew) {
        next[0] = Objects.requireNonNullElse(changes.higher(number), Long.MAX_VALUE);
      }
      return isNew;
    };
  }

  /** The patches that lead from a number up to one that the spans must supply. */
  List<Patch> patchesFrom(long number) {
    List<Patch> chain = new ArrayList<>(0);
    for (Patch patch : patches) {
      if (patch.stretch.from() <= number && number < patch.stretch.through()) {
        chain.add(patch);
        number = patch.stretch.through();
      }
    }
    return chain;
  }

  /** The stretches in which these spans and the patches have every version. */
  Ranges ranges(List<Span> spans) {
    return ranges(spans, _ -> false, patches);
  }

  /** The same, without what is read from a damaged file or store snapshot. */
  Ranges soundRanges(List<Span> spans) {
    return ranges(spans, span -> span.isDamaged(shard), soundPatches());
  }

  /**
   * Where the commits begin that lead up to this one without a break. Damaged ones count, since
   * most of their versions can still be read.
   */
  long heldFrom(List<Span> spans, long number) {
    return ranges(spans).atOrBelow(number) instanceof Ranges.Range range
            && range.through() >= number
        ? range.from()
        : number;
  }

  List<Patch> soundPatches() {
    return patches.stream().filter(patch -> !patch.isDamaged()).toList();
  }

  private Ranges ranges(List<Span> spans, Predicate<Span> isLeftOut, List<Patch> patches) {
    Ranges ranges = new Ranges();
    for (Span span : spans) {
      long from = span.from.get(shard);
      if (!isLeftOut.test(span)) {
        ranges.add(from, span.through.get(shard));
      } else if (span.covers(shard)) {
        ranges.remove(from, from + 1); // A commit on the edge is read from the newer span.
      }
    }
    long[] ends = gaps();
    for (int i = 0; i < ends.length; i += 2) {
      ranges.remove(ends[i], ends[i + 1]);
    }
    for (Patch patch : patches.reversed()) {
      if (ranges.covers(patch.stretch.through(), patch.stretch.through())) {
        ranges.add(patch.stretch.from(), patch.stretch.through());
      }
    }
    return ranges;
  }

  ShardImage image() {
    return new ShardImage(
        shard,
        forgotten,
        gaps(),
        patches.stream()
            .map(
                patch -> new PatchImage(patch.stretch, patch.files.images(), patch.files.listing()))
            .toList(),
        archives.stream().filter(archive -> !archive.isRebased).map(Archive::image).toList(),
        mending == Mending.NEEDED);
  }

  /** The start and the end of each. */
  private long[] gaps() {
    LongArrayList ends = new LongArrayList();
    long next = 0;
    for (Ranges.Range range : applied.newestFirst().reversed()) {
      if (range.from() > 0) {
        ends.add(next);
        ends.add(range.from());
      }
      next = range.through() + 1;
    }
    return ends.toLongArray();
  }
}
