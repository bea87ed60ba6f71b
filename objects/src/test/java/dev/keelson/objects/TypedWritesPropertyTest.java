package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.objects.GeneratedRecords.Family;
import dev.keelson.objects.GeneratedRecords.Version;
import dev.keelson.objects.internal.codec.RecordAccess;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What holds for every typed write, tried on {@link GeneratedRecords} through the public API alone.
 *
 * <p>Values are compared as {@link Values#plain} data, which needs neither the library nor a
 * record's {@code equals}.
 */
class TypedWritesPropertyTest {
  private static final int FAMILIES = 30;
  private static final int ROUNDS = 12;
  private static final int OFTEN = RecordAccess.USES_BY_REFLECTION + 1;

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  private static final List<Family> families = new ArrayList<>();
  private static URLClassLoader loader;

  @AutoClose final Keelson writer = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson reader = Keelson.of(DATABASE.connect());
  private int committed;

  @BeforeAll
  static void generate(@TempDir Path folder) throws IOException {
    loader = GeneratedRecords.compile(FAMILIES, folder, families);
    try (Keelson db = Keelson.of(DATABASE.connect())) {
      families.stream().filter(family -> family.seed() % 2 == 0).forEach(f -> useOften(db, f));
    }
  }

  /** The library treats a record that is used often in another way, which must do the same. */
  private static void useOften(Keelson db, Family family) {
    Values values = new Values(new Random(family.seed()));
    for (Version version : List.of(family.older(), family.newer())) {
      for (Class<?> type : List.of(version.plain(), version.busy())) {
        List<Object> some = Stream.generate(() -> values.of(type)).limit(10).toList();
        try (var tx = db.begin()) {
          for (int i = 0; i < OFTEN; i++) {
            tx.get(tx.create(some.get(i % some.size())));
          }
        }
      }
    }
  }

  @AfterAll
  static void unload() throws IOException {
    loader.close();
  }

  private void forEachCase(BiConsumer<Family, Random> property) {
    for (Family family : families) {
      for (int round = 0; round < ROUNDS; round++) {
        try {
          property.accept(family, new Random(family.seed() * 1_000_003L + round * 7919L));
        } catch (AssertionError | RuntimeException e) {
          throw new AssertionError("Round %d of%n%s".formatted(round, family.source()), e);
        }
      }
    }
  }

  private static Ref<Object> as(Ref<?> ref, Class<?> type) {
    @SuppressWarnings("unchecked") // The generated classes have no name at compile time.
    Ref<Object> typed = (Ref<Object>) ref.as(type);
    return typed;
  }

  private static Object read(Keelson client, Ref<?> ref, Class<?> type) {
    return client.read(tx -> tx.get(as(ref, type)));
  }

  private Ref<Object> create(Version version, Random random) {
    Object value = new Values(random).of(version.plain());
    return writer.update(tx -> tx.create(value));
  }

  /** Writes in one of the ways that there are, and says whether that was committed. */
  private boolean write(Ref<?> ref, Object value, Random random) {
    Ref<Object> typed = as(ref, value.getClass());
    try {
      if (random.nextBoolean()) {
        writer.write(tx -> tx.put(typed, value));
      } else {
        try (var tx = writer.begin()) {
          tx.overwrite(typed, value);
          tx.commit();
        }
      }
      committed++;
      return true;
    } catch (WrongTypeException e) {
      return false;
    }
  }

  private void assertBothRead(Ref<?> ref, Class<?> type, Object expected) {
    assertThat(Values.plain(read(writer, ref, type))).isEqualTo(expected);
    assertThat(Values.plain(read(reader, ref, type))).isEqualTo(expected);
  }

  @Test
  void whatACurrentToolWritesIsWhatEveryClientReads() {
    forEachCase(
        (family, random) -> {
          Version version = family.newer();
          Ref<Object> ref = create(random.nextBoolean() ? family.older() : version, random);
          for (int edit = 0; edit < 2; edit++) {
            Object value = new Values(random).edit(read(writer, ref, version.busy()));
            assertThat(write(ref, value, random)).isTrue();
            assertBothRead(ref, version.busy(), Values.plain(value));
            assertBothRead(ref, version.plain(), Values.plain(value));
          }
        });
  }

  @Test
  void whatIsCreatedIsWhatEveryClientReads() {
    forEachCase(
        (family, random) -> {
          Version version = random.nextBoolean() ? family.older() : family.newer();
          Object value = new Values(random).of(version.busy());
          Ref<Object> ref = writer.update(tx -> tx.create(value));
          assertBothRead(ref, version.busy(), Values.plain(value));
          assertBothRead(ref, version.plain(), Values.plain(value));
        });
  }

  @Test
  void anAbortLeavesNoTrace() {
    forEachCase(
        (family, random) -> {
          Class<?> type = (random.nextBoolean() ? family.older() : family.newer()).busy();
          Ref<Object> ref = as(create(family.newer(), random), type);
          Object before = Values.plain(read(reader, ref, type));
          try (var tx = writer.begin()) {
            Object value = tx.get(ref);
            Values.emptyWhatCanBeChanged(value);
            Values.emptyWhatCanBeChanged(tx.get(ref));
            if (random.nextBoolean()) {
              tx.put(ref, new Values(random).edit(value));
              Values.emptyWhatCanBeChanged(tx.get(ref));
            }
          } catch (WrongTypeException e) {
            // That aborts it too.
          }
          assertBothRead(ref, type, before);
          assertThat(Values.plain(writer.offline().get(ref))).isEqualTo(before);
          write(ref, read(writer, ref, type), random);
          assertBothRead(ref, type, before);
        });
    assertThat(committed).isGreaterThan(FAMILIES * ROUNDS / 3);
  }
}
