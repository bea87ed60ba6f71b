package dev.keelson.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The small tables make it sort in further passes, as it does with billions of names. */
class NameJoinTest {
  private static final int NAMES = 50_000;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(longs = {4_000, Long.MAX_VALUE})
  void everyReferenceFindsTheObjectWithItsVeryName(long tableBytes) throws IOException {
    long[] expected =
        new Random(1).longs(4 * NAMES, 0, NAMES).map(n -> n % 3 == 0 ? 0 : n).toArray();
    long[] found = new long[expected.length];
    try (Scratch scratch = new Scratch(folder);
        NameJoin join = new NameJoin(scratch, tableBytes)) {
      for (int i = 0; i < expected.length; i++) {
        join.refer(name(expected[i]), i, i);
      }
      for (int object = 0; object < NAMES; object++) {
        join.define(name(object), object, object);
      }
      join.resolve(MemorySegment.ofArray(found), Reporter.SILENT);
    }
    assertThat(found).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {4_000, Long.MAX_VALUE})
  void theFirstRepetitionIsNamedHoweverManyFollow(long tableBytes) throws IOException {
    try (Scratch scratch = new Scratch(folder);
        NameJoin join = new NameJoin(scratch, tableBytes)) {
      for (int i = 0; i < NAMES; i++) {
        join.define("same", i, 10 + (i * 7919L + 5) % NAMES);
      }
      join.refer("unknown", 0, 12);
      assertThatThrownBy(() -> join.resolve(MemorySegment.ofArray(new long[1]), Reporter.SILENT))
          .hasMessage("line 11: the id \"same\" is already used on line 10");
    }
  }

  /** Names come in groups that differ only in a NUL, a stray surrogate or an accent's spelling. */
  private static String name(long object) {
    List<String> alike =
        List.of("", "\0", "a", "\0a", "a\0", "\ud800", "\ud801", "?", "\u00e9", "e\u0301");
    long group = object / alike.size();
    return (group == 0 ? "" : group + "船".repeat((int) (group % 50)))
        + alike.get((int) (object % alike.size()));
  }
}
