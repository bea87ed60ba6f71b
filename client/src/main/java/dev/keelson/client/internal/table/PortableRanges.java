package dev.keelson.client.internal.table;

import dev.keelson.client.View;
import dev.keelson.client.internal.index.Cut;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.table.TableDefinition.State;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Ranges of a table's indexes in a form that outlasts an import, which builds the indexes anew from
 * other ids. Each end begins with the index's position in the exported definition. Ids occur only
 * among the values that both ends share, so their order is no matter.
 */
public final class PortableRanges {
  private PortableRanges() {}

  /** The least such range that has this one, or empty unless the stripe is of an exported index. */
  public static Optional<KeyRange> around(View view, long table, IndexId stripe, KeyRange range) {
    List<StoredIndex> indexes = exportedIndexes(view, table);
    return IntStream.range(0, indexes.size())
        .filter(position -> indexes.get(position).roots().contains(stripe.root()))
        .mapToObj(position -> map(widened(range), TableKey.EMPTY.and(position)::followedBy))
        .findFirst();
  }

  public static KeyRange renumbered(KeyRange portable, LongUnaryOperator newIds) {
    return map(portable, key -> key.renumbered(newIds));
  }

  public static TableKey renumberedEntry(TableKey entry, LongUnaryOperator newIds) {
    return entry.values().renumbered(newIds).of(newIds.applyAsLong(entry.member()));
  }

  /** The range within its index. */
  public static KeyRange keysOf(KeyRange portable) {
    return map(
        portable,
        key ->
            new TableKey(Arrays.copyOfRange(key.bytes(), key.endOfValue(0), key.bytes().length)));
  }

  /** The stripes of a table that may have keys in the range. */
  public static List<IndexId> stripesOf(View view, long table, KeyRange portable) {
    TableKey start = keyAt(portable.from());
    Double position = Objects.requireNonNull(start.prefix(start.endOfValue(0)).number());
    StoredIndex index = exportedIndexes(view, table).get(position.intValue());
    KeyRange range = keysOf(portable);
    TableKey from = keyAt(range.from());
    return from.sharedBytes(keyAt(range.to())) > 0 ? List.of(index.treeFor(from)) : index.trees();
  }

  private static KeyRange widened(KeyRange range) {
    KeyRange all = TableKey.EMPTY.extensions();
    Cut from = range.from().key() == null ? all.from() : range.from();
    Cut to = range.to().key() == null ? all.to() : range.to();
    int shared = keyAt(from).sharedBytes(keyAt(to));
    TableKey low = keyAt(from).beforeIdFrom(shared);
    TableKey high = Grid.isEntry(keyAt(to)) ? keyAt(to).values() : keyAt(to).beforeIdFrom(shared);
    return new KeyRange(
        low.equals(from.key()) ? from : low.extensions().from(),
        high.equals(to.key()) ? to : high.extensions().to());
  }

  private static List<StoredIndex> exportedIndexes(View view, long table) {
    return Objects.requireNonNull(TableDefinition.find(view, table)).indexes().stream()
        .filter(index -> index.state() == State.READY)
        .toList();
  }

  private static KeyRange map(KeyRange range, UnaryOperator<TableKey> change) {
    return new KeyRange(
        new Cut(change.apply(keyAt(range.from())), range.from().isAbove()),
        new Cut(change.apply(keyAt(range.to())), range.to().isAbove()));
  }

  private static TableKey keyAt(Cut cut) {
    return (TableKey) Objects.requireNonNull(cut.key());
  }
}
