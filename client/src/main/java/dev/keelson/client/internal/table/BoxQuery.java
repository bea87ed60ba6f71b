package dev.keelson.client.internal.table;

import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.Lookahead;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * A query for the members whose boxes, as its own declaration reads them, meet one.
 *
 * @param numbers the {@linkplain Grid#box corners} of that
 */
record BoxQuery(
    TableReader reader,
    long table,
    StoredIndex index,
    IndexSpec spec,
    List<? extends Number> numbers) {

  Entries.Scan scan() {
    double[] box = Grid.box(spec.cornersOf(numbers));
    double[] searched = Grid.box(cornersInIndex());
    Lookahead lookahead = reader.lookahead(index, index.trees(), Grid.rangeOf(searched), true);
    boolean keysTell = !mayPartByRounding() && !mayMeetByDefault(index.spec(), spec);
    boolean mayLackEntries = mayMeetByDefault(spec, index.spec());
    TableReader entries =
        keysTell && !mayLackEntries && Arrays.equals(box, searched) && !Grid.mayBeRounded(box)
            ? reader
            : reader.ofCandidates();
    Entries.Scan found =
        TableReader.only(
            Grid.search(
                searched,
                range -> entries.scan(table, index, index.trees(), range, true, lookahead),
                this::meets),
            entry -> (keysTell && Grid.meets((TableKey) entry.key(), box)) || meets(entry.id()));
    Queue<Entry> byDefault = new ArrayDeque<>();
    if (mayLackEntries) {
      entries.forEachMemberNotIn(
          table,
          index,
          member -> {
            if (meets(member)) {
              byDefault.add(new Entry(TableKey.EMPTY.of(member), member));
            }
          });
    }
    return () -> byDefault.isEmpty() ? found.next() : byDefault.remove();
  }

  /** A box that the entries of all wanted members meet. */
  private List<Number> cornersInIndex() {
    List<Number> corners = new ArrayList<>(spec.cornersOf(numbers));
    int axes = corners.size() / 2;
    for (int i = 0; i < corners.size(); i++) {
      int opposite = (i + axes) % corners.size();
      KeyField stored = index.spec().fields().get(opposite);
      KeyField wanted = spec.fields().get(opposite);
      KeyField coarser = stored.isCoarserThan(wanted) ? stored : wanted;
      if (stored.type() != wanted.type() && coarser.type() == KeyField.Type.FLOAT) {
        corners.set(i, coarser.neighbourOf(corners.get(i), i >= axes));
      }
    }
    return corners;
  }

  /** Two numbers keep their order if both are rounded alike, and more than the index has done. */
  private boolean mayPartByRounding() {
    return index.spec().isCoarserThan(spec)
        || (index.spec().isUntyped()
            && spec.fields().stream()
                    .map(field -> field.type() == KeyField.Type.FLOAT)
                    .distinct()
                    .count()
                > 1);
  }

  /** Whether a member that stores no corner may meet the box for only one of two declarations. */
  private boolean mayMeetByDefault(IndexSpec one, IndexSpec other) {
    if (!one.hasDefaultsNotIn(other)) {
      return false;
    }
    Comparator<Number> upwards = Comparator.comparingDouble(Number::doubleValue);
    List<Number> outermost = new ArrayList<>();
    for (int i = 0; i < numbers.size(); i++) {
      one.fields().get(i).defaults().stream()
          .flatMap(absent -> absent.values().stream())
          .filter(Number.class::isInstance)
          .map(Number.class::cast)
          .min(i < numbers.size() / 2 ? upwards : upwards.reversed())
          .ifPresent(outermost::add);
    }
    return meets(one, outermost);
  }

  private boolean meets(long member) {
    TableForms.Fields stored = reader.fieldsOf(member);
    return meets(spec, spec.fields().stream().flatMap(field -> stored.at(field).stream()).toList());
  }

  private boolean meets(IndexSpec reading, List<?> corners) {
    return corners.size() == numbers.size()
        && corners.stream().allMatch(Number.class::isInstance)
        && Grid.meetExactly(reading.cornersOf(numbers), reading.cornersOf(corners));
  }
}
