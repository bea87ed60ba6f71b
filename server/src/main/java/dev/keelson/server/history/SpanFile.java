package dev.keelson.server.history;

import dev.keelson.server.history.HistoryImage.SpanImage;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.HistoryFileWriter;
import dev.keelson.server.history.files.TableValues;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ObjectVisitor;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The file in which a checkpoint saves a closed {@link Span} that is still in memory alone. */
final class SpanFile {
  private final HistoryStore store;
  private final long name;
  private final Span span;
  private final Generation generation;
  private final boolean favoured;
  private final SpanImage image;
  private final Int2LongOpenHashMap through = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap followedAfter;
  private volatile @Nullable List<HistoryFile.Image> written;
  private volatile boolean onReserve;

  SpanFile(HistoryStore store, long name, Span span) {
    this.store = store;
    this.name = name;
    this.span = span;
    generation = Objects.requireNonNull(span.generation);
    favoured = span.favoured;
    span.triedReserve |= favoured;
    image = span.image();
    image.coverage().forEach(each -> through.put(each.shard(), each.through()));
    followedAfter = new Int2LongOpenHashMap(span.copiesFollowAfter);
    followedAfter.defaultReturnValue(Long.MAX_VALUE);
  }

  /**
   * Returns the span as saved, or null if there is no room. Any thread.
   *
   * @param stored what the checkpoint has put into its table
   */
  @Nullable SpanImage write(SortedVersions stored, TableValues storedValues) {
    boolean isOwn = stored.generation() == generation;
    SortedVersions versions = isOwn ? stored : new SortedVersions(generation);
    // A table with a shard's copy has more than this history.
    TableValues table = isOwn && followedAfter.isEmpty() ? storedValues : new TableValues();
    Checkpoint.Contents applied = visitor -> forEachApplied(versions, visitor);
    if (generation.pages() == 0) {
      written = List.of();
    } else if (!tryToWrite(applied, table) && favoured) {
      // The checkpoint discards the log, and a hole costs all the history before it.
      onReserve = true;
      store.insistOn(
          () -> {
            store.favour(name);
            return tryToWrite(applied, table);
          });
    }
    return written instanceof List<HistoryFile.Image> files ? image.with(files) : null;
  }

  private boolean tryToWrite(Checkpoint.Contents versions, TableValues table) {
    HistoryFile.Image file = HistoryFileWriter.write(store, name, versions, table);
    written = file == null ? null : List.of(file);
    return file != null;
  }

  /** The checkpoint is stored. The span is among these, unless it was dropped meanwhile. */
  void onStored(List<Span> spans) {
    if (!(written instanceof List<HistoryFile.Image> files)) {
      return;
    }
    if (spans.contains(span)) {
      files.forEach(file -> span.files.add(new HistoryFile(store, file)));
      span.saved = true;
      span.onReserve = onReserve;
    } else {
      files.forEach(file -> file.names().forEach(store::delete));
    }
  }

  /**
   * Leaves out a shard's copy, which is no history and may be many times its share. What the
   * replica applied meanwhile stays, since it may be the last that has those writes.
   */
  private void forEachApplied(SortedVersions versions, ObjectVisitor visitor) {
    versions.forEachVersion(
        shard -> through.containsKey(shard) || followedAfter.containsKey(shard),
        (id, number, bytes, offset, length) ->
            (number > through.get(CommitLog.shardOf(id))
                    && number <= followedAfter.get(CommitLog.shardOf(id)))
                || visitor.visit(id, number, bytes, offset, length));
  }
}
