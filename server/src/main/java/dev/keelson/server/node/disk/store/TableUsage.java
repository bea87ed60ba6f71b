package dev.keelson.server.node.disk.store;

import static java.util.Comparator.comparingLong;

import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which runs each table still holds, with running totals. The {@link Catalog}'s monitor guards it.
 */
final class TableUsage {
  /** One table's part. */
  static final class Use {
    final Table table;
    final Set<Run> runs = new ObjectOpenHashSet<>();

    /** What those runs take, and how much of that their tiers hide. */
    long bytes;

    long hiddenBytes;

    private Use(Table table) {
      this.table = table;
    }
  }

  private final Map<Table, Use> uses = new HashMap<>();
  private final NavigableSet<Use> smallestFirst =
      new TreeSet<>(
          comparingLong((Use use) -> use.table.bytes())
              .thenComparingLong(use -> use.table.number()));
  private final List<Table> unused = new ArrayList<>();
  private long tableBytes;
  private long runBytes;

  /**
   * The tables that merges may rewrite. An archive has a table to itself, and is not among them.
   */
  Collection<Use> smallestFirst() {
    return smallestFirst;
  }

  @Nullable Use of(Table table) {
    return uses.get(table);
  }

  /** What the tables take that merges may rewrite. */
  long tableBytes() {
    return tableBytes;
  }

  /** What their runs take. */
  long runBytes() {
    return runBytes;
  }

  void add(Run run) {
    Use use = uses.computeIfAbsent(run.table(), Use::new);
    use.runs.add(run);
    if (use.runs.size() == 1 && !run.isArchive()) {
      smallestFirst.add(use);
      tableBytes += use.table.bytes();
    }
    count(use, run, 1);
  }

  /** A run that stays in its table under a new entry must be added before the old is removed. */
  void remove(Run run) {
    Use use = Objects.requireNonNull(uses.get(run.table()));
    use.runs.remove(run);
    count(use, run, -1);
    if (use.runs.isEmpty()) {
      uses.remove(use.table);
      unused.add(use.table);
      tableBytes -= smallestFirst.remove(use) ? use.table.bytes() : 0;
    }
  }

  void onHidden(Run run, long moreBytes) {
    Objects.requireNonNull(uses.get(run.table())).hiddenBytes += moreBytes;
  }

  /** The tables that have lost their last run since the last call. */
  List<Table> takeUnused() {
    List<Table> taken = List.copyOf(unused);
    unused.clear();
    return taken;
  }

  private void count(Use use, Run run, int sign) {
    use.bytes += sign * run.bytes();
    use.hiddenBytes += sign * run.hiddenBytes;
    runBytes += run.isArchive() ? 0 : sign * run.bytes();
  }
}
