package dev.keelson.client.internal.editing.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.editing.log.ShownEntries.Sight;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Node;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShownEntriesTest {
  private static final IndexId INDEX = new IndexId(1, "Index<Integer>");
  private static final int KEYS = 3000;

  @ParameterizedTest
  @ValueSource(longs = {10_000, Long.MAX_VALUE})
  void aKeyHasItsLastSightOrCountsAsShownNoLaterThanThat(long bound) {
    Random random = new Random(5);
    ShownEntries shown = new ShownEntries(bound);
    Map<Integer, Sight> last = new HashMap<>();
    for (long commit = 1; commit < 1000; commit++) {
      int from = random.nextInt(KEYS);
      int to = from + 1 + random.nextInt(40);
      Node.Builder found = new Node.Builder(0, 0);
      for (int key = from; key < to; key++) {
        long id = random.nextBoolean() ? commit : Entry.NONE;
        last.put(key, new Sight(id, commit, false));
        if (id != Entry.NONE) {
          found.add(key, id);
        }
      }
      shown.put(INDEX, new EntryRead(KeyRange.halfOpen(from, to), found.build()), commit);
      assertThat(shown.bytes() - 1000).isLessThan(bound);

      for (int key : new int[] {from - 1, from, to - 1, to, random.nextInt(KEYS)}) {
        Sight sight = shown.of(INDEX, key);
        if (sight == null || !sight.isForgotten() || bound == Long.MAX_VALUE) {
          assertThat(sight).isEqualTo(last.get(key));
        } else if (last.get(key) instanceof Sight real) {
          assertThat(sight.asOf()).isLessThanOrEqualTo(real.asOf());
        }
      }
    }
    assertThat(shown.of(new IndexId(2, "Index<String>"), "z")).isNull();
  }
}
