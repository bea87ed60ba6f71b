package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.EntryRead;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.protocol.Write;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The ids that an edit uses, and where it may have them from. */
final class UsedIds {
  private UsedIds() {}

  /** Those in the committed entries that it read, and in the committed values that it replaced. */
  static LongStream foundBy(RecordedEdit edit) {
    LongStream.Builder found = LongStream.builder();
    edit.evidence.bases().forEach(base -> Renumbering.referencesIn(base.value()).forEach(found));
    for (IndexUse use : edit.indexes.values()) {
      use.looked().values().forEach(found::add);
      for (EntryRead read : use.scanned()) {
        IntStream.range(0, read.found().size()).mapToLong(read.found()::id).forEach(found);
      }
    }
    return found.build();
  }

  /** The keys of a set are ids, also where they have no entry. Any other index gives none. */
  static LongStream membersIn(IndexId index, Map<Object, Long> entries) {
    return index.type().equals(IndexId.SET)
        ? entries.keySet().stream().mapToLong(key -> (Long) key)
        : LongStream.empty();
  }

  /** What it changes, and what its values and entries refer to. */
  static LongStream writtenBy(RecordedEdit edit) {
    LongStream.Builder written = LongStream.builder();
    for (Write write : edit.objects.writes()) {
      written.add(write.id());
      Renumbering.referencesIn(write.value()).forEach(written);
    }
    edit.added.keySet().forEach(written::add);
    edit.indexes.forEach(
        (index, use) -> {
          written.add(index.root());
          use.changed().values().forEach(written::add);
          membersIn(index, use.changed()).forEach(written);
        });
    return written.build();
  }
}
