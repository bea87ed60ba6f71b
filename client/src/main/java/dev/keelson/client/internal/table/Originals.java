package dev.keelson.client.internal.table;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.index.TreeScan;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.Ids;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The objects that a copy takes: all that one leads to, short of those that stay shared. A member
 * brings the definition of its table along, but only a reference to a table brings all its members.
 *
 * <p>A group may have stored any id in its area. So a copy into an area takes nothing that a
 * reference leads to from one area to elsewhere, and goes on referring to it.
 */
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
  private final String destination;
  private final PageMasks met = new PageMasks();

  /** Those of them that have a shared counterpart. */
  private final PageMasks replaced = new PageMasks();

  /** By table, one of its members that stays shared although the table does not. */
  private final Map<Long, Long> sharedMembers = new TreeMap<>();

  private LongStream.Builder next = LongStream.builder();

  Originals(View view, long start, Copier.Shared shared, String destination) {
    this.destination = destination;
    this.view = view;
    this.shared = shared;
    addFrom(start);
  }

  /** Also takes all that this object leads to. */
  void addFrom(long start) {
    meet(start);
    for (long[] level = takeLevel(); level.length > 0; level = takeLevel()) {
      for (int from = 0; from < level.length; from += OBJECTS_A_FETCH) {
        long[] ids =
            Arrays.copyOfRange(level, from, Math.min(level.length, from + OBJECTS_A_FETCH));
        view.prefetch(ids);
        LongStream.of(ids).forEach(this::visit);
      }
    }
    sharedMembers.forEach(this::checkIsNotCopiedWhole);
  }

  /** One of these objects that a reference has led to, if any has. */
  OptionalLong firstMetAmong(PageMasks others) {
    for (int i = 0; i < others.pageCount(); i++) {
      long both = others.maskOf(others.page(i)) & met.maskOf(others.page(i));
      if (both != 0) {
        return OptionalLong.of(Ids.of(others.page(i), Long.numberOfTrailingZeros(both)));
      }
    }
    return OptionalLong.empty();
  }

  /** The objects, without the tables of which only some members are taken. */
  PageMasks takenWhole() {
    PageMasks whole = new PageMasks();
    for (int i = 0; i < objects.pageCount(); i++) {
      whole.addAt(whole.indexOf(objects.page(i)), objects.mask(i) & met.maskOf(objects.page(i)));
    }
    return whole;
  }

  /** Whether the copy refers to any counterpart in place of its original. */
  boolean hasReplacedAny() {
    return replaced.pageCount() > 0;
  }

  /** What the copy refers to for an object that it does not take. */
  long keptFor(long id) {
    return Ids.isValid(id) && replaced.contains(id) ? shared.counterpartOf(id) : id;
  }

  /** Tells whether a shared copy stands for this object, and refuses if that should and cannot. */
  private boolean replace(long id, long table) {
    long counterpart = shared.counterpartOf(id);
    if (counterpart != 0 && view.get(counterpart) != null) {
      replaced.add(id);
      if (table != 0 && shared.counterpartOf(table) == 0) {
        sharedMembers.putIfAbsent(table, id);
      }
      return true;
    } else if (counterpart != 0 || shared.counterpartOf(table) != 0) {
      throw new IllegalArgumentException(
          "Object %d is in the original of a shared catalogue, but %s. Change the references to it, or copy the catalogue again."
              .formatted(id, counterpart == 0 ? "was not copied with it" : "its copy was deleted"));
    }
    return false;
  }

  private void checkIsNotCopiedWhole(long table, long member) {
    if (met.contains(table) && view.get(member) instanceof byte[] value) {
      throw new IllegalArgumentException(
          "%s#%d is to stay shared, but is in Table#%d. A table is copied or shared with all its members, so share the table."
              .formatted(forms.typeOf(value), member, table));
    }
  }

  private void take(long id, byte[] value) {
    if (!objects.contains(id)) {
      objects.add(id);
      bytes.merge(Ids.page(id), (long) value.length, Long::sum);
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
    if (value == null
        || shared.ids().contains(table)
        || shared.areas().contains(BaseView.areaOf(view, id))) {
      return;
    } else if (shared.ids().contains(id) || shared.types().contains(forms.typeOf(value))) {
      if (table != 0) {
        sharedMembers.putIfAbsent(table, id);
      }
      return;
    } else if (replace(id, table)) {
      return;
    }
    if (table != 0 && !follows(id, table)) {
      throw new IllegalArgumentException(
          "Object %d names Table#%d as its own, which is in another area".formatted(id, table));
    }
    take(id, value);
    if (table != 0 && !objects.contains(table) && view.get(table) instanceof byte[] definition) {
      take(table, definition);
    }
    if (Membership.isDefinition(value)) {
      TableReader.of(view)
          .forEachMember(
              id,
              member -> {
                if (AreaBounds.isMember(view, id, member)) {
                  meet(member);
                }
              });
    } else if (forms.typeOf(value).equals(IndexId.SET)) {
      sets.add(id);
      membersOf(id).filter(member -> meets(id, member)).forEach(this::meet);
    } else {
      // A member's first reference is its mark.
      LongStream.of(forms.references(value))
          .skip(table == 0 ? 0 : 1)
          .filter(target -> meets(id, target))
          .forEach(this::meet);
    }
  }

  /** What has a counterpart is never taken, so meeting it is safe from anywhere. */
  private boolean meets(long holder, long target) {
    return follows(holder, target) || shared.counterpartOf(target) != 0;
  }

  private boolean follows(long holder, long target) {
    return destination.isEmpty()
        || AreaBounds.isWithin(view, holder, target)
        || BaseView.areaOf(view, target).equals(destination);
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
