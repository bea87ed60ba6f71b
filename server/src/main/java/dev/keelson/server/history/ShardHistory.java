package dev.keelson.server.history;

import dev.keelson.server.history.HistoryImage.PatchImage;
import dev.keelson.server.history.HistoryImage.ShardImage;
import dev.keelson.server.history.HistoryImage.Stretch;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.Ranges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node's spans lack of one shard's past, and what it has fetched of that from peers. */
public final class ShardHistory {
  /**
   * Every version that a stretch of commits made, and the version that each of those objects had
   * before it. So the shard can be read within the stretch if it can be read at the stretch's end.
   */
  record Patch(Stretch stretch, List<HistoryFile> files) {
    long bytes() {
      return HistoryFile.bytesOf(files);
    }

    boolean isDamaged() {
      return files.stream().anyMatch(HistoryFile::isDamaged);
    }

    void release() {
      files.forEach(file -> file.references().release());
    }
  }

  public final int shard;
  final Gaps gaps = new Gaps();

  /** In ascending order. */
  final List<Patch> patches = new ArrayList<>();

  /**
   * The shard at pinned numbers that no span or patch reaches. The stretch of such a patch begins
   * and ends at its number. It has only what changed since a lower one, so it rests on all those.
   */
  final NavigableMap<Long, Patch> copies = new TreeMap<>();

  /** What came before this number went for its age or the share, and is not fetched again. */
  long forgotten;

  /** What came before this number went for lack of room, and is fetched once there is plenty. */
  long displaced;

  ShardHistory(int shard) {
    this.shard = shard;
  }

  void forget(long through) {
    forgotten = Math.max(forgotten, through);
  }

  void add(Patch patch) {
    if (patch.stretch.from() == patch.stretch.through()) {
      copies.put(patch.stretch.from(), patch);
    } else {
      patches.add(patch);
      patches.sort(Comparator.comparingLong(each -> each.stretch.from()));
    }
  }

  void drop(Patch patch) {
    patches.remove(patch);
    patch.release();
  }

  /** From one number through another. */
  void dropCopies(long from, long through) {
    Map<Long, Patch> dropped = copies.subMap(from, true, through, true);
    dropped.values().forEach(Patch::release);
    dropped.clear();
  }

  List<Patch> patchesAndCopies() {
    return Stream.concat(patches.stream(), copies.values().stream()).toList();
  }

  @Nullable Patch copyAt(long number) {
    return copies.get(number);
  }

  List<HistoryFile> copiedFilesThrough(long number) {
    return copies.headMap(number, true).values().stream()
        .flatMap(copy -> copy.files.stream())
        .toList();
  }

  /** What each patch, and each of these spans, covers. */
  Stream<Stretch> pieces(List<Span> spans) {
    return Stream.concat(
        patches.stream().map(Patch::stretch), spans.stream().map(span -> span.stretch(shard)));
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
    return ranges(spans, patches);
  }

  /** The same, without what has a damaged file. */
  Ranges soundRanges(List<Span> spans) {
    return ranges(spans.stream().filter(span -> !span.isDamaged()).toList(), soundPatches());
  }

  List<Patch> soundPatches() {
    return patches.stream().filter(patch -> !patch.isDamaged()).toList();
  }

  private Ranges ranges(List<Span> spans, List<Patch> patches) {
    Ranges ranges = new Ranges();
    spans.forEach(span -> ranges.add(span.from.get(shard), span.through.get(shard)));
    long[] ends = gaps.toArray();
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
        gaps.toArray(),
        patchesAndCopies().stream()
            .map(
                patch ->
                    new PatchImage(
                        patch.stretch, patch.files.stream().map(HistoryFile::image).toList()))
            .toList());
  }
}
