package dev.keelson.client.internal.table;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.index.TreeScan;
import dev.keelson.protocol.Ids;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The objects that a copy takes: all that one leads to, short of those that stay shared. */
final class Originals {
  private static final int OBJECTS_A_FETCH = 8192;

  final PageMasks objects = new PageMasks();

  /** By page, the length of the values that are taken from it. */
  final NavigableMap<Long, Long> bytes = new TreeMap<>();

  /** The roots of the sets among them. Their other nodes are left out, as are those of tables. */
  final Set<Long> sets = new LinkedHashSet<>();

  private final TableForms forms = TableForms.installed();
  private final View view;
  private final Copier.Shared shared;
  private final PageMasks met = new PageMasks();
  private LongStream.Builder next = LongStream.builder();

  Originals(View view, long start, Copier.Shared shared) {
    this.view = view;
    this.shared = shared;
    meet(start);
    for (long[] level = takeLevel(); level.length > 0; level = takeLevel()) {
      for (int from = 0; from < level.length; from += OBJECTS_A_FETCH) {
        long[] ids =
            Arrays.copyOfRange(level, from, Math.min(level.length, from + OBJECTS_A_FETCH));
        view.prefetch(ids);
        LongStream.of(ids).forEach(this::visit);
      }
    }
  }

  private long[] takeLevel() {
    long[] level = next.build().sorted().toArray();
    next = LongStream.builder();
    return level;
  }

  private void meet(long id) {
    if (Ids.isValid(id) && !met.contains(id)) {
      met.add(id);
      next.add(id);
    }
  }

  private void visit(long id) {
    byte[] value = view.get(id);
    long table = Membership.tableOf(value);
    if (value == null || shared.ids().contains(table)) {
      return;
    } else if (shared.ids().contains(id) || shared.types().contains(forms.typeOf(value))) {
      if (table != 0) {
        throw new IllegalArgumentException(
            "%s#%d is to stay shared, but is in Table#%d. A table is copied or shared with all its members, so share the table."
                .formatted(forms.typeOf(value), id, table));
      }
      return;
    }
    objects.add(id);
    bytes.merge(Ids.page(id), (long) value.length, Long::sum);
    if (Membership.isDefinition(value)) {
      TableReader.of(view).forEachMember(id, this::meet);
    } else if (forms.typeOf(value).equals(IndexId.SET)) {
      sets.add(id);
      membersOf(id).forEach(this::meet);
    } else {
      LongStream.of(forms.references(value)).forEach(this::meet);
    }
  }

  LongStream membersOf(long set) {
    TreeScan all = new Tree(view, new IndexId(set, IndexId.SET)).scan(KeyRange.ALL, true);
    LongStream.Builder members = LongStream.builder();
    while (all.next() instanceof Entry entry) {
      members.add(entry.id());
    }
    return members.build();
  }
}
