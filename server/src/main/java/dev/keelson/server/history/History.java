package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.server.history.HistoryImage.SpanImage;
import dev.keelson.server.history.ShardHistory.Patch;
import dev.keelson.server.history.files.CopiedObjects;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.PastObjects;
import dev.keelson.server.history.files.RefCount;
import dev.keelson.server.history.files.TableValues;
import dev.keelson.server.history.files.VersionFinder;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.support.CoreContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's versions. The store holds one version of each object, as of the last checkpoint. The
 * rest are in a series of {@link Span}s, each a snapshot of the store and what was applied after
 * it. A snapshot is read from one span, so old versions are collected by dropping whole spans,
 * which {@link Retention} does. What the node missed, {@link Backfill} fetches as patches. Pinned
 * commits that no span or patch reaches are read from {@link Archive}s.
 */
public final class History {
  /** What a snapshot is read from. It stays readable until it is closed. */
  public static final class ReadView {
    private final List<Generation> newestFirst;
    private final StoredObjects stored;
    private final List<RefCount> held;

    private ReadView(List<Generation> newestFirst, StoredObjects stored, List<RefCount> held) {
      this.newestFirst = newestFirst;
      this.stored = stored;
      this.held = held;
      held.forEach(RefCount::retain);
    }

    public PageSource page(long page) {
      List<Generation.Chain> chains = new ArrayList<>(newestFirst.size());
      for (Generation generation : newestFirst) {
        chains.add(generation.chain(page));
      }
      return new PageSource(page, chains, stored);
    }

    /** Whether reading it may take the history's files. */
    public boolean isPast() {
      return stored instanceof PastObjects;
    }

    public StoredObjects stored() {
      return stored;
    }

    /** The first pages of a range that have versions in memory, in order. */
    List<PageSource> recentPages(long fromPage, long toPage, int most) {
      return newestFirst.stream()
          .flatMapToLong(generation -> Arrays.stream(generation.pagesIn(fromPage, toPage, most)))
          .sorted()
          .distinct()
          .limit(most)
          .mapToObj(this::page)
          .toList();
    }

    public void close() {
      held.forEach(RefCount::release);
    }
  }

  /** A generation that has ended, on its way through a checkpoint. */
  public final class Cut {
    private final SortedVersions versions;

    /** Its own file, and those that the disk declined before a pin needed them. */
    private final List<SpanFile> files;

    private final HistoryImage before;
    private final List<HistoryFile> needless = List.copyOf(replaced);
    private final List<Archive> archives =
        shards.values().stream().flatMap(shard -> shard.archives.stream()).toList();
    private final List<Patch> patches = List.copyOf(unsavedPatches);
    private volatile @Nullable Generation made;
    private TableValues table = new TableValues();

    private Cut(Span closed) {
      versions = new SortedVersions(Objects.requireNonNull(closed.generation));
      files =
          spans.stream()
              .filter(span -> span.equals(closed) || isAwaitingFile(span))
              .map(span -> new SpanFile(store, context.randomId(), span))
              .toList();
      before =
          new HistoryImage(
              current.first,
              closed.closedMillis,
              closed.through.get(CommitLog.SHARD),
              spans.stream().filter(each -> !each.equals(current)).map(Span::storedImage).toList(),
              shards.values().stream().map(ShardHistory::image).toList(),
              List.of());
    }

    /**
     * Gives the objects to store. If the same thread then calls {@link #save}, it may share their
     * table.
     */
    public void forEachNewest(IntPredicate wantsShard, ObjectVisitor visitor) {
      table = new TableValues(versions.generation().versions());
      versions.forEachNewest(wantsShard, table.noting(visitor));
    }

    /** Writes the files for which there is room, and returns what to record. Any thread. */
    public HistoryImage save() {
      HistoryImage image = skip();
      for (SpanFile file : files) {
        if (file.write(versions, table) instanceof SpanImage saved) {
          image = image.with(saved);
        }
      }
      return image;
    }

    /** Instead of {@link #save}: the generation ends with its memory. Any thread. */
    public HistoryImage skip() {
      made = new Generation(versions.generation().pages(), chunks);
      return before;
    }

    /** The checkpoint is stored, and this is the store snapshot that it left. */
    public void onStored(StoredObjects storeSnapshot) {
      files.forEach(file -> file.onStored(spans));
      setStoreSnapshot(storeSnapshot);
      coverageChanges++;
      spare = made;
      archives.forEach(archive -> archive.saved = true);
      unsavedPatches.removeAll(patches);
      needless.forEach(file -> file.references().release());
      replaced.removeAll(needless);
    }
  }

  /** Oldest first. The last is {@link #current}. */
  final List<Span> spans = new ArrayList<>();

  /** Files that were merged into another. The last checkpoint may still list them. */
  public final List<HistoryFile> replaced = new ArrayList<>();

  /** Those that no stored checkpoint lists. Nothing that they replace may go yet. */
  final List<Patch> unsavedPatches = new ArrayList<>();

  private final CoreContext context;
  private final HistoryStore store;
  private final Map<Integer, ShardHistory> shards = new TreeMap<>();
  private long coverageChanges;
  private final Set<Integer> copying = new TreeSet<>();

  /**
   * For each shard that was copied in this generation, the number after which it applied writes.
   */
  private final Map<Integer, Long> copiesFollowAfter = new TreeMap<>();

  private final ChunkSupply chunks;
  private final long originMillis;
  private Span current;
  private boolean checkpointRequested;
  private Generation generation;

  /** The next generation. A checkpoint makes it, since its table is too large for this thread. */
  private @Nullable Generation spare;

  public History(CoreContext context, StoredObjects stored, HistoryImage image) {
    this.context = context;
    store = context.host().history();
    chunks = new ChunkSupply(context.host());
    long startMillis = image.cutMillis() == 0 ? context.host().wallMillis() : image.cutMillis();
    originMillis = startMillis - context.steadyClock.millis();
    HistoryRecovery.recover(image, store, spans, shards);
    generation = new Generation(0, chunks);
    current = begin(image.generation(), startMillis, generation);
    setStoreSnapshot(stored);
  }

  /**
   * The time by which the history ages. It goes on from the last checkpoint at a steady pace, so a
   * wrong clock erases nothing. It stands still while the node is down.
   */
  public long nowMillis() {
    return originMillis + context.steadyClock.millis();
  }

  /** Whether a checkpoint holds a shard up to this number. If not, it asks for one. */
  boolean requestOnDisk(int shard, long number) {
    checkpointRequested |= indexOnDisk(shard, number) < 0 && number > current.from.get(shard);
    return indexOnDisk(shard, number) >= 0;
  }

  void requestCheckpoint() {
    checkpointRequested = true;
  }

  public boolean needsCheckpoint() {
    for (Span span : spans) {
      if (isAwaitingFile(span) && !span.triedReserve) {
        return true;
      }
    }
    return checkpointRequested;
  }

  private boolean isAwaitingFile(Span span) {
    return span.favoured && !span.saved && !span.equals(current);
  }

  /** The size of what the next checkpoint would store. */
  public long unsavedBytes() {
    return generation.bytes();
  }

  public long memoryBytes() {
    return spans.stream().mapToLong(Span::memoryBytes).sum();
  }

  public long fileBytes() {
    return spans.stream().mapToLong(Span::fileBytes).sum()
        + shards.values().stream().flatMap(ShardHistory::fileSets).mapToLong(FileSet::bytes).sum();
  }

  /** What the store holds of its shards, replaced versions included. */
  long storedBytes() {
    return shards.keySet().stream()
        .filter(shard -> shard != CommitLog.SHARD)
        .mapToLong(context.host()::storedBytes)
        .sum();
  }

  /** About when the oldest part begins. */
  public long sinceMillis() {
    return patches()
        .mapToLong(patch -> patch.stretch().openedMillis())
        .reduce(spans.getFirst().openedMillis, Math::min);
  }

  public void add(long id, long number, boolean deleted, byte[] value) {
    boolean isFirst = generation.add(id, number, deleted, value);
    if (CommitLog.shardOf(id) == CommitLog.SHARD) {
      return;
    } else if (isFirst) {
      current.unweighed.add(id, number, value.length);
    } else {
      current.unweighed.addLater(number, value.length);
    }
  }

  public Generation generation() {
    return generation;
  }

  /** Those still in memory, newest first. */
  List<Generation> generations() {
    return spans.reversed().stream().flatMap(span -> Stream.ofNullable(span.generation)).toList();
  }

  /**
   * Rises whenever the spans come to cover other commits of a shard, with none added or dropped.
   */
  long coverageChanges() {
    return coverageChanges;
  }

  /** Its history can be judged from now on. */
  public void onReplicaReady() {
    coverageChanges++;
  }

  Collection<ShardHistory> shards() {
    return shards.values();
  }

  /** False once the shard has left the node. */
  boolean has(ShardHistory shard) {
    return shards.get(shard.shard) == shard;
  }

  ShardHistory shard(int shard) {
    return Objects.requireNonNull(shards.get(shard));
  }

  void addPatch(ShardHistory shard, Patch patch) {
    shard.add(patch);
    unsavedPatches.add(patch);
  }

  void leaveMemory(Span span) {
    coverageChanges += span.saved ? 0 : 1;
    span.leaveMemory();
  }

  Stream<Patch> patches() {
    return shards.values().stream().flatMap(shard -> shard.patches.stream());
  }

  /**
   * Goes on with a shard that has applied this far. If the last checkpoint did not have it, it has
   * no past.
   *
   * @param readableFrom where its gaps end, if no more is known of them
   */
  public void startShard(int shard, long applied, long readableFrom) {
    coverageChanges++;
    if (shards.putIfAbsent(shard, new ShardHistory(shard)) == null) {
      addGap(shard, 0, readableFrom);
    }
    current.from.put(shard, applied);
  }

  public void dropShard(int shard) {
    coverageChanges++;
    Objects.requireNonNull(shards.remove(shard)).fileSets().forEach(FileSet::release);
    copying.remove(shard);
    copiesFollowAfter.remove(shard);
    for (Span span : spans) {
      span.from.remove(shard);
      span.through.remove(shard);
    }
  }

  /** The shard lacks versions from one number up to, but without, another. */
  public void addGap(int shard, long from, long until) {
    coverageChanges++;
    shard(shard).addGap(from, until);
  }

  /**
   * A copy begins. No span covers the shard after the number up to which it was whole.
   *
   * @param applied the number after which the replica follows the feed
   */
  public void onCopying(int shard, long wholeThrough, long applied) {
    coverageChanges++;
    copying.add(shard);
    shard(shard).mending = ShardHistory.Mending.NEEDED;
    copiesFollowAfter.putIfAbsent(shard, applied);
    spans.forEach(span -> span.endAtCopy(shard, wholeThrough));
  }

  /**
   * A copy has ended. The shard is covered again from the next checkpoint, which holds it whole.
   */
  public void onCopied(int shard) {
    coverageChanges++;
    copying.remove(shard);
  }

  /** Whether no write is missing that a snapshot at this number could read. */
  public boolean isWholeAt(int shard, long number) {
    ShardHistory history = shard(shard);
    return !history.isInGap(number)
        || !history.patchesFrom(number).isEmpty()
        || history.archiveOf(number) != null;
  }

  /** The view at a number that the shard has applied, or null if that is no longer kept. */
  public @Nullable ReadView at(int shard, long number) {
    int index = indexOf(shard, number);
    return index >= 0
            && spans.get(index).generation != null
            && patchesToDisk(shard, number).isEmpty()
            && shard(shard).archiveOf(number) == null
        ? inMemory(index)
        : onDisk(shard, number);
  }

  /** The same, made of {@link PastObjects} alone, or null if the files do not have it. */
  @Nullable ReadView onDisk(int shard, long number) {
    if (!(shard(shard).archiveOf(number) instanceof Archive archive)) {
      return inSpans(shard, number);
    }
    List<HistoryFile> files = List.copyOf(archive.files.files());
    List<RefCount> held = new ArrayList<>(files.stream().map(HistoryFile::references).toList());
    if (archive.base == Archive.NO_BASE) {
      return new ReadView(List.of(), new CopiedObjects(files).at(number), held);
    } else if (inSpans(shard, archive.base) instanceof ReadView base) {
      held.addAll(base.held);
      ReadView view =
          new ReadView(List.of(), ((PastObjects) base.stored).rewound(number, files), held);
      base.close();
      return view;
    }
    return null;
  }

  /** The longest chain of patches from a number to one that a span has whole on disk, or none. */
  List<Patch> patchesToDisk(int shard, long number) {
    List<Patch> chain = shard(shard).patchesFrom(number);
    while (!chain.isEmpty() && !isWholeOnDisk(shard, chain.getLast().stretch().through())) {
      chain.removeLast();
    }
    return chain;
  }

  private boolean isWholeOnDisk(int shard, long number) {
    return indexOnDisk(shard, number) >= 0 && !shard(shard).isInGap(number);
  }

  private @Nullable ReadView inSpans(int shard, long number) {
    List<Patch> patches = patchesToDisk(shard, number);
    long end = patches.isEmpty() ? number : patches.getLast().stretch().through();
    int index = indexOnDisk(shard, end);
    if (index < 0 || shard(shard).isInGap(end)) {
      return null;
    }
    Span span = spans.get(index);
    Span later = span.saved ? spans.get(index + 1) : span;
    Span newest = newestStored();
    List<RefCount> held = new ArrayList<>();
    Stream.of(span, later, newest).forEach(each -> held.add(each.storeSnapshotReferences()));
    span.filesWith(patches).flatMap(FileSet::all).forEach(file -> held.add(file.references()));
    return new ReadView(
        List.of(),
        span.objectsAt(shard, number, patches, later.storeSnapshot(), newest.storeSnapshot()),
        held);
  }

  /**
   * The first store snapshot that shows every change to a shard up to this number, or null if that
   * takes a checkpoint.
   */
  @Nullable ReadView storeSnapshotAfter(int shard, long number) {
    for (int index = 0; index < spans.size(); index++) {
      Span span = spans.get(index);
      Span shown = span.saved ? spans.get(index + 1) : span;
      long reached = span.saved ? span.through.get(shard) : span.from.get(shard);
      if (span.covers(shard)
          && reached >= number
          && !shard(shard).isInGap(reached)
          && shown.hasStoreSnapshot()) {
        Span newest = newestStored();
        return new ReadView(
            List.of(),
            new PastObjects(
                Long.MAX_VALUE,
                shown.storeSnapshot(),
                newest.storeSnapshot(),
                List.of(),
                List.of()),
            List.of(shown.storeSnapshotReferences(), newest.storeSnapshotReferences()));
      }
    }
    return null;
  }

  /** The number at which the last checkpoint has a shard whole, or -1. */
  long checkpointed(int shard) {
    Span span = newestStored();
    return span.covers(shard) && !shard(shard).isInGap(span.from.get(shard))
        ? span.from.get(shard)
        : -1;
  }

  /**
   * Has what this number's commit wrote, if the replica applied that and has kept it, also where
   * the shard cannot be read as a whole. Other objects may be outdated or missing.
   */
  public ReadView writesOf(int shard, long number) {
    return at(shard, number) instanceof ReadView whole
        ? whole
        : writesBetween(shard, number, number);
  }

  /** The same for the commits from one number through another, by way of {@link ExactVersions}. */
  public ReadView writesBetween(int shard, long first, long last) {
    List<HistoryFile> files =
        files(shard, Ids.firstOf(shard), Ids.firstOf(shard + 1), first - 1, last).stream()
            .filter(file -> !file.isDamaged())
            .toList();
    StoredObjects stored = newestStored().storeSnapshot();
    return new ReadView(
        generations(),
        new PastObjects(
            last, stored, stored, files.stream().map(VersionFinder.Place::of).toList(), List.of()),
        Stream.concat(
                Stream.of(newestStored().storeSnapshotReferences()),
                files.stream().map(HistoryFile::references))
            .toList());
  }

  /** The view with every object's newest version. */
  public ReadView newest() {
    return inMemory(spans.size() - 1);
  }

  /** The newest span that covers a number, or -1. */
  int indexOf(int shard, long number) {
    int index = spans.size() - 1;
    while (index >= 0 && !spans.get(index).covers(shard, number)) {
      index--;
    }
    return index;
  }

  /** The same, among those that are saved or whose store snapshot alone shows that number. */
  int indexOnDisk(int shard, long number) {
    for (int index = spans.size() - 1; index >= 0; index--) {
      Span span = spans.get(index);
      if (span.covers(shard, number)
          && (span.saved || (span.hasStoreSnapshot() && span.from.get(shard) == number))) {
        return index;
      }
    }
    return -1;
  }

  /** The files that may have versions of these ids after one number and up to another. */
  List<HistoryFile> files(int shard, long fromId, long toId, long after, long through) {
    return fileSets(shard, after, through)
        .flatMap(set -> set.files().stream())
        .filter(file -> file.mayHold(fromId, toId, after, through))
        .toList();
  }

  /** Those of all spans, and of the patches that have some of these commits. */
  Stream<FileSet> fileSets(int shard, long after, long through) {
    return Stream.concat(
        spans.stream().map(span -> span.files),
        shard(shard).patches.stream()
            .filter(patch -> patch.stretch().from() < through && patch.stretch().through() > after)
            .map(Patch::files));
  }

  /** Ends the current generation at these numbers, by shard. */
  public Cut cut(Map<Integer, Long> applied) {
    Span closed = current;
    applied.forEach((shard, number) -> closed.endBy(shard, number));
    closed.close(nowMillis(), context.now());
    checkpointRequested = false;
    generation = spare == null ? new Generation(0, chunks) : spare;
    spare = null;
    current = begin(closed.last + 1, closed.closedMillis, generation);
    current.from.putAll(applied);
    closed.copiesFollowAfter = Map.copyOf(copiesFollowAfter);
    Cut cut = new Cut(closed);
    copiesFollowAfter.clear();
    for (int shard : copying) {
      copiesFollowAfter.put(shard, current.from.remove(shard));
    }
    return cut;
  }

  HistoryFile open(HistoryFile.Image file) {
    return new HistoryFile(store, file);
  }

  private Span newestStored() {
    return current.hasStoreSnapshot() ? current : spans.get(spans.size() - 2);
  }

  private Span begin(long number, long millis, Generation generation) {
    Span span = new Span(number, millis);
    span.generation = generation;
    spans.add(span);
    return span;
  }

  /**
   * Each store snapshot shows the shards that its span does not cover as the next one does. So it
   * keeps no shard that has left, and has a copied one ready for when it absorbs the next span.
   */
  private void setStoreSnapshot(StoredObjects storeSnapshot) {
    current.setStoreSnapshot(storeSnapshot);
    store.keep(current.first, storeSnapshot);
    for (int i = spans.size() - 2; i >= 0; i--) {
      Span span = spans.get(i);
      store
          .combine(span.first, span.storeSnapshot(), span::covers, spans.get(i + 1).storeSnapshot())
          .ifPresent(span::setStoreSnapshot);
    }
  }

  private ReadView inMemory(int index) {
    Span span = spans.get(index);
    Generation own = Objects.requireNonNull(span.generation);
    if (span.hasStoreSnapshot()) {
      return new ReadView(
          List.of(own), span.storeSnapshot(), List.of(span.storeSnapshotReferences()));
    }
    Span before = spans.get(index - 1);
    return new ReadView(
        List.of(own, Objects.requireNonNull(before.generation)),
        before.storeSnapshot(),
        List.of(before.storeSnapshotReferences()));
  }
}
