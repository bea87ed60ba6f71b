package dev.keelson.client.internal.editing.log;

import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Cut;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.table.PortableRanges;
import dev.keelson.client.internal.table.TableKey;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.ObjectSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Carries an edit's queries of tables and sets through an export. The export checks their results,
 * and keeps only their {@link PortableRanges} and a digest of each, under each table's id. The
 * import runs them again and compares, so that any later change clashes.
 */
final class PortableQueries {
  /** How many more entries of an index or set a query may come to rest on. */
  private static final int MOST_ADDED_ENTRIES = 10_000;

  /** A portable range, which may span the stripes of its index. */
  private record Query(long table, KeyRange range) {}

  private PortableQueries() {}

  /**
   * An edit that clashes already, since a result has changed or its index is gone, becomes
   * unverified. One with a query that could not be checked again is refused.
   *
   * @param ids hears of each id in the ranges and their entries
   */
  static void export(EditRevision edit, View snapshot, LongUnaryOperator ids) {
    Map<IndexId, IndexUse> stripes = takeFrom(edit);
    stripes.values().removeIf(use -> !use.canClash());
    if (stripes.isEmpty()) {
      return;
    }
    long[] passed = LongStream.of(edit.nodes.toArray()).filter(BaseView::isObject).toArray();
    snapshot.prefetch(passed);
    List<Long> tables =
        Stream.concat(LongStream.of(passed).boxed(), edit.reads.keySet().stream())
            .filter(id -> Membership.isDefinition(snapshot.get(id)))
            .toList();
    Map<Query, Long> added = new HashMap<>();
    stripes.forEach(
        (stripe, use) -> {
          boolean hasOnlyScans =
              use.looked().size() == (use.gaveCandidates() ? 1 + use.results().size() : 0)
                  && use.changed().isEmpty()
                  && use.unseen().isEmpty();
          if (!hasOnlyScans) {
            throw new NotPortableException(edit, "rests on single entries of a table's index");
          }
          Set<Query> counted = new HashSet<>();
          for (EntryRead read : use.scanned()) {
            boolean stands = false;
            for (long table : tables) {
              KeyRange range =
                  PortableRanges.around(snapshot, table, stripe, read.range()).orElse(null);
              if (range != null) {
                var unused = PortableRanges.renumbered(range, ids);
                add(edit, new IndexId(table, IndexId.TABLE), new EntryRead(range, Node.EMPTY), use);
                stands = read.isSameAs(scan(snapshot, stripe, read.range()));
                int found = read.found().size();
                List<KeyRange> keys = List.of(PortableRanges.keysOf(range));
                long more = count(snapshot, stripe, keys, found + MOST_ADDED_ENTRIES) - found;
                Query query = new Query(table, range);
                if (added.merge(query, counted.add(query) ? more : 0, Long::sum)
                    > MOST_ADDED_ENTRIES) {
                  throw tooWide(edit);
                }
              }
            }
            if (!stands) {
              edit.markUnverified();
            }
          }
        });
    LongUnaryOperator heard =
        id -> {
          var unused = ids.applyAsLong(id);
          return id;
        };
    edit.indexes.forEach(
        (table, use) -> {
          if (table.type().equals(IndexId.TABLE)) {
            for (KeyRange range : rangesOf(use)) {
              use.looked().put(digest(snapshot, table.root(), range, heard), EntryRead.UNKNOWN);
            }
          }
        });
  }

  /**
   * A set is ordered by id, so no part of it outlasts an import. An edit that has read a part comes
   * to rest on the rest too, as the snapshot has it. It is refused if that is too large.
   */
  static void widenToWholeSets(EditRevision edit, View snapshot) {
    edit.indexes.forEach(
        (set, use) -> {
          if (set.type().equals(IndexId.SET) && !use.scanned().isEmpty()) {
            List<KeyRange> unread = Renumbering.gapsIn(use.scanned());
            if (snapshot.get(set.root()) == null) { // An edit has created it.
              unread.forEach(range -> use.scanned().add(new EntryRead(range, Node.EMPTY)));
            } else if (count(snapshot, set, unread, MOST_ADDED_ENTRIES) > MOST_ADDED_ENTRIES) {
              throw tooWide(edit);
            } else {
              unread.forEach(range -> use.scanned().add(scan(snapshot, set, range)));
            }
          }
        });
  }

  private static NotPortableException tooWide(EditRevision edit) {
    return new NotPortableException(
        edit,
        "has a query that stopped early among very many members, which new ids would reorder");
  }

  private static List<KeyRange> rangesOf(IndexUse use) {
    return use.scanned().stream().map(EntryRead::range).distinct().toList();
  }

  /** Of a range and its entries in any order, as a key for {@link IndexUse#looked}. */
  private static TableKey digest(View view, long table, KeyRange range, LongUnaryOperator oldIds) {
    KeyRange old = PortableRanges.renumbered(range, oldIds);
    long sum = 0;
    for (Cut end : List.of(old.from(), old.to())) {
      sum =
          31 * sum
              + Evidences.digest(
                  ((TableKey) Objects.requireNonNull(end.key())).and(end.isAbove()).bytes());
    }
    for (IndexId stripe : PortableRanges.stripesOf(view, table, range)) {
      Node found = scan(view, stripe, PortableRanges.keysOf(range)).found();
      for (int i = 0; i < found.size(); i++) {
        sum +=
            Evidences.digest(
                PortableRanges.renumberedEntry((TableKey) found.key(i), oldIds).bytes());
      }
    }
    return TableKey.EMPTY.and(sum);
  }

  /** Stops counting once there are more than the most. */
  private static long count(View view, IndexId index, List<KeyRange> ranges, long most) {
    long entries = 0;
    for (KeyRange range : ranges) {
      Entries.Scan scan = new Tree(view, index).scan(range, true);
      while (entries <= most && scan.next() != null) {
        entries++;
      }
    }
    return entries;
  }

  /**
   * For an edit that has its new ids, but for those in its ranges. It becomes unverified if a range
   * has other entries than it had, as when the file was edited.
   */
  static void runAgain(
      EditRevision edit, View imported, LongUnaryOperator newIds, LongUnaryOperator oldIds) {
    takeFrom(edit)
        .forEach(
            (table, use) -> {
              for (KeyRange old : rangesOf(use)) {
                KeyRange range = PortableRanges.renumbered(old, newIds);
                if (!use.looked().containsKey(digest(imported, table.root(), range, oldIds))) {
                  edit.markUnverified();
                }
                for (IndexId stripe : PortableRanges.stripesOf(imported, table.root(), range)) {
                  add(edit, stripe, scan(imported, stripe, PortableRanges.keysOf(range)), use);
                }
              }
              // Like any query, it has passed through the definition, where the next export looks.
              edit.nodes =
                  ObjectSet.of(
                      LongStream.concat(
                              LongStream.of(edit.nodes.toArray()), LongStream.of(table.root()))
                          .toArray());
            });
  }

  private static Map<IndexId, IndexUse> takeFrom(EditRevision edit) {
    Map<IndexId, IndexUse> ofTables = new LinkedHashMap<>(edit.indexes);
    ofTables.keySet().removeIf(index -> !index.type().equals(IndexId.TABLE));
    edit.indexes.keySet().removeAll(ofTables.keySet());
    return ofTables;
  }

  private static void add(EditRevision edit, IndexId index, EntryRead read, IndexUse from) {
    IndexUse use = edit.indexes.computeIfAbsent(index, unused -> new IndexUse());
    use.scanned().add(read);
    if (from.gaveCandidates()) {
      use.noteCandidates();
    }
  }

  private static EntryRead scan(View view, IndexId stripe, KeyRange range) {
    Node.Builder found = new Node.Builder(0, 0);
    Entries.Scan entries = new Tree(view, stripe).scan(range, true);
    for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
      found.add(entry.key(), entry.id());
    }
    return new EntryRead(range, found.build());
  }
}
