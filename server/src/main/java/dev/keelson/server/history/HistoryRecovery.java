package dev.keelson.server.history;

import dev.keelson.server.history.HistoryImage.ArchiveImage;
import dev.keelson.server.history.HistoryImage.PatchImage;
import dev.keelson.server.history.HistoryImage.ShardImage;
import dev.keelson.server.history.HistoryImage.SpanImage;
import dev.keelson.server.history.ShardHistory.Mending;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.StoredObjects;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Matches a checkpoint's record of the history with what the disk has. What was dropped or absorbed
 * after the checkpoint is listed in it, and is no longer there. What it does not list is deleted.
 */
final class HistoryRecovery {
  private final HistoryStore store;
  private final Set<Long> files;
  private final Map<Long, StoredObjects> storeSnapshots;

  private HistoryRecovery(HistoryStore store) {
    this.store = store;
    HistoryStore.Found found = store.recover();
    files = new TreeSet<>(found.files());
    storeSnapshots = new TreeMap<>(found.storeSnapshots());
  }

  static void recover(
      HistoryImage image, HistoryStore store, List<Span> spans, Map<Integer, ShardHistory> shards) {
    HistoryRecovery recovery = new HistoryRecovery(store);
    image.spans().forEach(listed -> recovery.addSpan(listed, spans));
    image.shards().forEach(listed -> shards.put(listed.shard(), recovery.shardOf(listed)));
    recovery.files.forEach(store::delete);
    recovery.storeSnapshots.values().forEach(StoredObjects::release);
  }

  private void addSpan(SpanImage listed, List<Span> spans) {
    if (take(listed.files()) instanceof List<HistoryFile> own) {
      Span span = Span.of(listed, own);
      restore(span.files, listed.listing());
      if (storeSnapshots.remove(span.first) instanceof StoredObjects storeSnapshot) {
        span.setStoreSnapshot(storeSnapshot);
        spans.add(span);
      } else if (!spans.isEmpty() && spans.getLast().canAbsorb(span)) {
        spans.getLast().absorb(span);
      } else {
        span.release();
      }
    }
  }

  private ShardHistory shardOf(ShardImage listed) {
    ShardHistory shard = new ShardHistory(listed.shard());
    shard.forgotten = listed.forgotten();
    for (int i = 0; i < listed.gaps().length; i += 2) {
      shard.addGap(listed.gaps()[i], listed.gaps()[i + 1]);
    }
    shard.mending = listed.needsMending() ? Mending.NEEDED : Mending.DONE;
    List<PatchImage> copies = new ArrayList<>();
    for (PatchImage patch : listed.patches()) {
      if (patch.stretch().from() == patch.stretch().through()) {
        copies.add(patch);
      } else if (take(patch.files()) instanceof List<HistoryFile> own) {
        FileSet set = new FileSet(own);
        restore(set, patch.listing());
        shard.add(new ShardHistory.Patch(patch.stretch(), set));
      }
    }
    addCopies(shard, copies);
    for (ArchiveImage archive : listed.archives()) {
      if (take(archive.files()) instanceof List<HistoryFile> own) {
        shard.archives.add(new Archive(archive.numbers(), archive.base(), own));
      }
    }
    shard.archives.forEach(archive -> archive.saved = true);
    return shard;
  }

  /** An earlier release's copies for pins become one archive. Each rests on all before it. */
  private void addCopies(ShardHistory shard, List<PatchImage> ascending) {
    LongArrayList numbers = new LongArrayList();
    List<HistoryFile> all = new ArrayList<>();
    for (PatchImage copy : ascending) {
      if (!(take(copy.files()) instanceof List<HistoryFile> own)) {
        break;
      }
      numbers.add(copy.stretch().from());
      all.addAll(own);
    }
    if (!numbers.isEmpty()) {
      shard.archives.add(new Archive(numbers.toLongArray(), Archive.NO_BASE, all));
    }
  }

  private void restore(FileSet set, FileSet.Listing listing) {
    if (take(listing.directories()) instanceof List<HistoryFile> directories) {
      set.restore(listing, directories);
    }
  }

  /** Null unless all of them are there. */
  private @Nullable List<HistoryFile> take(List<HistoryFile.Image> wanted) {
    List<Long> names = wanted.stream().flatMap(file -> file.names().stream()).toList();
    if (!files.containsAll(names)) {
      return null;
    }
    names.forEach(files::remove);
    return wanted.stream().map(file -> new HistoryFile(store, file)).toList();
  }
}
