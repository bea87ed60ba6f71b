package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.EntryRead;
import dev.keelson.client.internal.editing.log.QueryResult;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Lookahead;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.index.UnionScan;
import dev.keelson.client.internal.view.BaseView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An edit's scan of a table's index. Merging the stripes and the unsaved members looks one entry
 * ahead in each, but the edit rests only on the keys up to the last that it was given.
 *
 * <p>It is recorded in one piece however long it is, since the start of its range holds the query:
 * see {@code Grid.matters}.
 */
final class QueryScan implements Entries.Scan {
  /** Where {@link #report} has recorded it. */
  final List<QueryResult.Scan> reported = new ArrayList<>();

  private final Map<DraftEntries, List<Entry>> fetched = new LinkedHashMap<>();
  private final List<Entries.Scan> ofTrees = new ArrayList<>();
  private final BaseView nodes;
  private final Entries.Scan union;
  private final KeyRange range;
  private final boolean ascending;
  private @Nullable KeyRange covered;

  QueryScan(
      BaseView nodes,
      List<DraftEntries> stripes,
      List<Entries.Scan> candidates,
      KeyRange range,
      boolean ascending) {
    this.nodes = nodes;
    this.range = range;
    this.ascending = ascending;
    union =
        new UnionScan(
            Stream.concat(stripes.stream().map(this::noting), candidates.stream()).toList(),
            ascending);
  }

  private Entries.Scan noting(DraftEntries stripe) {
    List<Entry> entries = new ArrayList<>();
    fetched.put(stripe, entries);
    Entries.Scan scan = new Tree(nodes, stripe.index).scan(range, ascending);
    ofTrees.add(scan);
    return () -> {
      Entry entry = scan.next();
      if (entry != null) {
        entries.add(entry);
        stripe.count(EntryRead.heapBytesOfEntry(entry.key()));
      }
      return entry;
    };
  }

  @Override
  public @Nullable Entry next() {
    nodes.checkOpen();
    Entry entry = union.next();
    covered = entry == null ? range : range.through(entry.key(), ascending);
    return entry;
  }

  @Override
  public void share(Lookahead lookahead) {
    ofTrees.forEach(scan -> scan.share(lookahead));
  }

  @Override
  public void tellOfNodes(LongConsumer listener) {
    ofTrees.forEach(scan -> scan.tellOfNodes(listener));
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
            reported.add(new QueryResult.Scan(stripe.index.root(), stripe.use.scanned().size()));
            stripe.use.scanned().add(new EntryRead(read, found.build()));
            stripe.count(EntryRead.READ_BYTES);
          });
    }
  }
}
