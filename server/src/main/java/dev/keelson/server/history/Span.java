package dev.keelson.server.history;

import dev.keelson.server.history.HistoryImage.Coverage;
import dev.keelson.server.history.HistoryImage.SpanImage;
import dev.keelson.server.history.HistoryImage.Stretch;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.PastObjects;
import dev.keelson.server.history.files.RefCount;
import dev.keelson.server.history.files.VersionFinder;
import dev.keelson.server.host.StoredObjects;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of the store and the generations that followed it, which together show any commit of
 * that time. It begins as one generation in memory, which its checkpoint saves as a file. Later it
 * absorbs the spans after it, or is absorbed.
 */
final class Span {
  /** The numbers of its generations. Its store snapshot is named after the first. */
  final long first;

  long last;
  final long openedMillis;
  long closedMillis = Long.MAX_VALUE;
  long closedMicros = Long.MAX_VALUE;

  /** By shard, the commit numbers that can be read from it. */
  final Int2LongOpenHashMap from = new Int2LongOpenHashMap();

  final Int2LongOpenHashMap through = new Int2LongOpenHashMap();

  /** Null once it has left memory. */
  @Nullable Generation generation;

  final FileSet files = new FileSet(List.of());

  /** By how much it shrank the objects of its store snapshot. See {@link ShrinkageWeigher}. */
  long shrunkBytes;

  /** Its last commit that alone wrote or replaced a good part of the history's room, or 0. */
  long lastHeavyCommit;

  /** When {@link HeavySpans} gives up on the commits after that one. */
  long tailGoesMicros = Long.MAX_VALUE;

  /** The writes that have yet to be counted there. */
  FirstWrites unweighed = new FirstWrites();

  boolean isBeingWeighed;

  /** Whether the files hold all its versions. */
  boolean saved;

  /** Whether its file may take some of a full disk's reserve. A pin may yet need it. */
  boolean favoured;

  /** Whether a checkpoint has been given that leave. */
  boolean triedReserve;

  /** For each shard that was copied in it, the number after which the replica applied writes. */
  Map<Integer, Long> copiesFollowAfter = Map.of();

  /**
   * Whether its file took some. It is then kept only while it is pinned, unless the disk has room
   * again.
   */
  boolean onReserve;

  /** When it goes at the latest, once {@link Retention} has given notice of that. */
  long goesMicros = Long.MAX_VALUE;

  /** Null while the checkpoint that makes it is being written. */
  private @Nullable StoredObjects storeSnapshot;

  private @Nullable RefCount storeSnapshotReferences;

  Span(long first, long openedMillis) {
    this.first = first;
    this.last = first;
    this.openedMillis = openedMillis;
    from.defaultReturnValue(Long.MAX_VALUE);
    through.defaultReturnValue(Long.MAX_VALUE);
  }

  /** A span of an earlier incarnation, still without its store snapshot. */
  static Span of(SpanImage image, List<HistoryFile> files) {
    Span span = new Span(image.first(), image.openedMillis());
    span.last = image.last();
    span.close(image.closedMillis(), 0);
    for (Coverage coverage : image.coverage()) {
      span.from.put(coverage.shard(), coverage.from());
      span.through.put(coverage.shard(), coverage.through());
    }
    files.forEach(span.files::add);
    span.shrunkBytes = image.shrunkBytes();
    span.saved = true;
    return span;
  }

  /** What a checkpoint records once the files hold all its versions. */
  SpanImage image() {
    return imageThrough(through);
  }

  /** What is on disk now. Without its file, the store snapshot still shows the first commit. */
  SpanImage storedImage() {
    return imageThrough(saved ? through : from);
  }

  private SpanImage imageThrough(Int2LongOpenHashMap ends) {
    List<Coverage> coverage =
        from.keySet()
            .intStream()
            .sorted()
            .filter(this::covers)
            .mapToObj(shard -> new Coverage(shard, from.get(shard), ends.get(shard)))
            .toList();
    return new SpanImage(
        first,
        last,
        openedMillis,
        closedMillis,
        coverage,
        files.images(),
        files.listing(),
        shrunkBytes);
  }

  /** Frees its generation. From now on it covers only what is on disk. */
  void leaveMemory() {
    generation = null;
    if (!saved) {
      from.keySet().forEach(shard -> endBy(shard, from.get(shard)));
      saved = true;
    }
  }

  void close(long millis, long micros) {
    closedMillis = millis;
    closedMicros = micros;
    through.defaultReturnValue(-1);
  }

  boolean hasStoreSnapshot() {
    return storeSnapshot != null;
  }

  StoredObjects storeSnapshot() {
    return Objects.requireNonNull(storeSnapshot);
  }

  RefCount storeSnapshotReferences() {
    return Objects.requireNonNull(storeSnapshotReferences);
  }

  /** One that it replaces lasts until its readers have ended. */
  void setStoreSnapshot(StoredObjects storeSnapshot) {
    if (hasStoreSnapshot()) {
      storeSnapshotReferences().release();
    }
    this.storeSnapshot = storeSnapshot;
    storeSnapshotReferences = new RefCount(storeSnapshot::release);
  }

  void endBy(int shard, long number) {
    through.put(shard, Math.min(through.get(shard), number));
  }

  /** A shard that is being copied is covered only up to the number at which it was whole. */
  void endAtCopy(int shard, long wholeThrough) {
    endBy(shard, wholeThrough == 0 ? -1 : wholeThrough);
  }

  boolean covers(int shard) {
    return from.containsKey(shard) && from.get(shard) <= through.get(shard);
  }

  boolean covers(int shard, long number) {
    return from.get(shard) <= number && number <= through.get(shard);
  }

  /** The last commit that it has of any shard, once it is closed. */
  long lastCommit() {
    return through.values().longStream().max().orElse(0);
  }

  boolean hasCommits() {
    return from.keySet().intStream().anyMatch(shard -> from.get(shard) < through.get(shard));
  }

  long memoryBytes() {
    return generation == null ? 0 : generation.bytes();
  }

  long fileBytes() {
    return files.bytes();
  }

  /** About what dropping it frees, and so how much history goes at once. */
  long weightBytes() {
    return fileBytes() + shrunkBytes;
  }

  boolean isWeighed() {
    return unweighed.isEmpty() && !isBeingWeighed;
  }

  FirstWrites takeUnweighed() {
    FirstWrites taken = unweighed;
    unweighed = new FirstWrites();
    return taken;
  }

  /** A shard that arrived later begins at a commit that had not been made when the span opened. */
  Stretch stretch(int shard) {
    long reachedMillis = from.get(shard) <= from.get(CommitLog.SHARD) ? openedMillis : closedMillis;
    return new Stretch(from.get(shard), through.get(shard), reachedMillis, closedMillis);
  }

  /** Its files, and those of some patches that lead up to it. */
  Stream<FileSet> filesWith(List<ShardHistory.Patch> patches) {
    return Stream.concat(patches.stream().map(ShardHistory.Patch::files), Stream.of(files));
  }

  /** A shard at a number that it covers, or from which these patches lead to one. */
  PastObjects objectsAt(
      int shard,
      long number,
      List<ShardHistory.Patch> patches,
      StoredObjects later,
      StoredObjects newest) {
    return new PastObjects(
        number,
        later,
        newest,
        filesWith(patches).flatMap(set -> set.places().stream()).toList(),
        List.of(new VersionFinder.Base(storeSnapshot(), from.get(shard))));
  }

  /** Whether a file is damaged, which may harm any shard. */
  boolean isDamaged() {
    return files.isDamaged();
  }

  /** Whether a file is damaged, or the store snapshot's part of this shard. */
  boolean isDamaged(int shard) {
    return isDamaged() || (hasStoreSnapshot() && storeSnapshot().damagedShards().contains(shard));
  }

  /** Not across a copy of a shard that both cover, since no file has the copied versions. */
  boolean canAbsorb(Span next) {
    return last + 1 == next.first
        && from.keySet()
            .intStream()
            .filter(shard -> covers(shard) && next.covers(shard))
            .allMatch(shard -> through.get(shard) == next.from.get(shard));
  }

  /** Takes over the files of the span that follows it, whose store snapshot is then needless. */
  void absorb(Span next) {
    for (int shard : next.from.keySet().toIntArray()) {
      if (next.covers(shard)) {
        from.put(shard, covers(shard) ? from.get(shard) : next.from.get(shard));
        through.put(shard, next.through.get(shard));
      }
    }
    files.absorb(next.files);
    shrunkBytes += next.shrunkBytes;
    last = next.last;
    onReserve &= next.onReserve;
    closedMillis = next.closedMillis;

    next.release();
  }

  void release() {
    files.release();
    if (hasStoreSnapshot()) {
      storeSnapshotReferences().release();
    }
  }
}
