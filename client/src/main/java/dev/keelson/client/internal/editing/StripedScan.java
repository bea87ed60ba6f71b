package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.EntryRead;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.UnionScan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An edit's scan of all the stripes of a table's index. Merging them looks one entry ahead in each,
 * but the edit rests only on the keys up to the last that it was given.
 */
final class StripedScan implements Entries.Scan {
  private final Map<DraftEntries, List<Entry>> fetched = new LinkedHashMap<>();
  private final Entries.Scan union;
  private final KeyRange range;
  private final boolean ascending;
  private @Nullable KeyRange covered;

  StripedScan(List<DraftEntries> stripes, KeyRange range, boolean ascending) {
    this.range = range;
    this.ascending = ascending;
    union = new UnionScan(stripes.stream().map(this::noting).toList(), ascending);
  }

  private Entries.Scan noting(DraftEntries stripe) {
    List<Entry> entries = new ArrayList<>();
    fetched.put(stripe, entries);
    Entries.Scan scan = stripe.committed.scan(range, ascending);
    return () -> {
      Entry entry = scan.next();
      if (entry != null) {
        entries.add(entry);
      }
      return entry;
    };
  }

  @Override
  public @Nullable Entry next() {
    Entry entry = union.next();
    covered = entry == null ? range : range.through(entry.key(), ascending);
    return entry;
  }

  /** Tells each stripe what was read of it. The body has ended. */
  void report() {
    KeyRange read = covered;
    if (read != null && !read.isEmpty()) {
      fetched.forEach(
          (stripe, entries) -> {
            Node.Builder found = new Node.Builder(0, entries.size());
            (ascending ? entries : entries.reversed())
                .stream()
                    .filter(entry -> read.contains(entry.key()))
                    .forEach(entry -> found.add(entry.key(), entry.id()));
            stripe.onScanned(new EntryRead(read, found.build()), 0);
          });
    }
  }
}
