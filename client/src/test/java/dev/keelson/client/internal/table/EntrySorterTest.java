package dev.keelson.client.internal.table;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.table.TableDefinition.State;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import dev.keelson.client.internal.table.Upkeep.Added;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Entries that take many times the heap come out whole, and in order within each tree. */
class EntrySorterTest {
  private static final List<StoredIndex> INDEXES =
      List.of(
          new StoredIndex(IndexSpec.MEMBERS, State.BUILDING, List.of(10L, 11L, 12L)),
          new StoredIndex(IndexSpec.MEMBERS, State.READY, List.of(20L)));

  @TempDir Path folder;

  private final Random random = new Random(1);
  private final List<Added> entries = IntStream.range(1, 5000).mapToObj(this::entry).toList();

  @Test
  void theyComeInOnePartAndLeaveNoFile() {
    assertThat(sortIn(folder)).hasSize(1);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void theyComeInManyPartsIfNoFileCanBeWritten() {
    assertThat(sortIn(folder.resolve("absent"))).hasSizeGreaterThan(10);
  }

  private List<List<Added>> sortIn(Path temporary) {
    List<List<Added>> parts = new ArrayList<>();
    try (EntrySorter sorter =
        new EntrySorter(
            20_000,
            new SortFile(temporary),
            sorted -> {
              parts.add(new ArrayList<>());
              sorted.forEachRemaining(parts.getLast()::add);
            })) {
      entries.forEach(entry -> sorter.addAll(List.of(entry)));
      sorter.flush();
    }
    assertThat(parts.stream().flatMap(List::stream).sorted(comparingLong(Added::member)).toList())
        .isEqualTo(entries);
    for (List<Added> part : parts) {
      part.stream()
          .collect(Collectors.groupingBy(entry -> entry.index().treeFor(entry.key())))
          .forEach((tree, its) -> assertThat(its.stream().map(Added::key).toList()).isSorted());
    }
    return parts;
  }

  private Added entry(int member) {
    int table = random.nextInt(INDEXES.size());
    TableKey key = TableKey.EMPTY.and(random.nextInt(2000) + "x".repeat(random.nextInt(700)));
    return new Added(table, INDEXES.get(table), key.of(member), member);
  }
}
