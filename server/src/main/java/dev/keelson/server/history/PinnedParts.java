package dev.keelson.server.history;

import dev.keelson.server.history.ShardHistory.Patch;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/** The spans, patches and archives from which some pinned commits are read. */
final class PinnedParts {
  final Set<Span> spans = new LinkedHashSet<>();
  final Set<Patch> patches = new HashSet<>();
  final Set<Archive> archives = new HashSet<>();
  private final History history;

  /** Of all shards. The pins ascend. */
  PinnedParts(History history, long[] pins) {
    this(history, history.shards(), pins);
  }

  PinnedParts(History history, Collection<ShardHistory> shards, long[] pins) {
    this.history = history;
    if (pins.length > 0) {
      shards.stream()
          .filter(shard -> shard.shard != CommitLog.SHARD)
          .forEach(shard -> addAll(shard, pins));
    }
  }

  private void addAll(ShardHistory shard, long[] pins) {
    long[] left = pins;
    for (Archive archive : shard.archives.reversed()) {
      long[] others = Arrays.stream(left).filter(pin -> !archive.has(pin)).toArray();
      if (others.length < left.length && addBase(shard, archive.base)) {
        archives.add(archive);
        left = archive.saved && !archive.files.isDamaged() ? others : left;
      }
    }
    addBase(shard, shard.nextBase);
    Arrays.stream(left)
        .filter(shard.changesOfSource(history.spans))
        .forEach(pin -> add(shard, pin));
  }

  private boolean addBase(ShardHistory shard, long base) {
    return base == Archive.NO_BASE || add(shard, base);
  }

  /**
   * Returns whether the spans and patches have this commit. The spans along a chain of patches are
   * held too, since a crash takes the patches that are not saved yet.
   */
  private boolean add(ShardHistory shard, long number) {
    boolean isHeld = addSpan(shard, number, history.indexOf(shard.shard, number));
    for (Patch patch : history.patchesToDisk(shard.shard, number)) {
      long end = patch.stretch().through();
      patches.add(patch);
      isHeld |= addSpan(shard, end, history.indexOnDisk(shard.shard, end));
    }
    return isHeld;
  }

  private boolean addSpan(ShardHistory shard, long number, int index) {
    boolean showsIt = index >= 0 && !shard.isInGap(number);
    if (showsIt) {
      spans.add(history.spans.get(index));
    }
    return showsIt;
  }
}
