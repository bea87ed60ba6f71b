package dev.keelson.client.internal.editing.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.work.Step;
import dev.keelson.client.internal.work.WorkFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Session files that release 0.5.0 wrote. In each, one edit sets a root and the next removes
 * another of the same bucket. In some, a third keeps them after a colleague changed three others.
 */
class WholeBucketsTest {
  @ParameterizedTest
  @CsvSource({"plain,a34,a60", "resolved,e3,e93"})
  void editsChangeOnlyTheNamesThatTheyHadChanged(
      String sample, String set, String removed, @TempDir Path folder) throws IOException {
    List<RecordedEdit> edits = converted(sample, folder);
    assertThat(edits).allSatisfy(edit -> assertThat(edit.objects.writes()).isEmpty());
    assertThat(changesOf(edits))
        .containsOnlyKeys(set, removed)
        .containsEntry(removed, Entry.NONE)
        .doesNotContainEntry(set, Entry.NONE);
  }

  @Test
  void aBucketThatDidNotExistHadNoNames(@TempDir Path folder) throws IOException {
    assertThat(changesOf(converted("first-of-its-bucket", folder))).containsOnlyKeys("f6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"displayed", "displayed-and-resolved"})
  void noNameIsGuessedWithoutTheReplacedBucket(String sample, @TempDir Path folder)
      throws IOException {
    List<RecordedEdit> edits = converted(sample, folder);
    assertThat(edits).isNotEmpty().allSatisfy(edit -> assertThat(edit.objects.writes()).hasSize(1));
    assertThat(changesOf(edits)).isEmpty();
  }

  private static Map<Object, Long> changesOf(List<RecordedEdit> edits) {
    Map<Object, Long> changes = new TreeMap<>();
    edits.forEach(
        edit -> changes.putAll(edit.indexes.getOrDefault(RootIndex.ID, new IndexUse()).changed()));
    return changes;
  }

  private static List<RecordedEdit> converted(String sample, Path folder) throws IOException {
    Path copy = folder.resolve("copy.work");
    try (InputStream stored =
        WholeBucketsTest.class.getResourceAsStream("/sessions-0.5.0/" + sample + ".work")) {
      Files.copy(Objects.requireNonNull(stored), copy);
    }
    List<Step.Edit> edits = new ArrayList<>();
    WorkFile.open(copy, step -> edits.addAll(step.edits())).close();
    WholeBuckets buckets = new WholeBuckets();
    return edits.stream().map(edit -> StoredEdits.load(buckets.convert(edit, null))).toList();
  }
}
