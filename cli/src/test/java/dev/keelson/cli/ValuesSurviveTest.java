package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.RandomValues.Target;
import dev.keelson.cli.RandomValues.Value;
import dev.keelson.client.LimitExceededException;
import dev.keelson.objects.Blob;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.protocol.Limits;
import dev.keelson.testkit.TestDatabase;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Any value that commits survives reading, export and import, and backup and restore. */
class ValuesSurviveTest {
  record Holder(Value value) {}

  record Assembly(Map<String, Integer> parts) {}

  record Chain(Chain next, BigDecimal exact, Ref<Target> target, Blob blob, double real) {}

  record Large(List<BigDecimal> decimals, List<Ref<Target>> targets, Blob padding) {}

  private static final Root<Ref<Target>> TARGET = Root.of("target", Target.class);
  private static final int DEEPEST = 999;

  @TempDir Path folder;
  @AutoClose final TestDatabase database = TestDatabase.start();
  final Keelson db = Keelson.of(database.connect());
  final Ref<Target> target = db.update(tx -> tx.root(TARGET, () -> tx.create(new Target("t"))));

  @Test
  void randomValues() {
    assertSurvive(
        Holder.class,
        to ->
            IntStream.range(0, 1500)
                .mapToObj(i -> new Holder(new RandomValues(i, to).next(3)))
                .toList(),
        1300,
        Function.identity());
  }

  @Test
  void manySimilarMapKeys() {
    List<Assembly> assemblies = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      Map<String, Integer> parts = new LinkedHashMap<>();
      for (int part = 0; part < 40; part++) {
        StringBuilder key = new StringBuilder("assembly/top");
        for (int level = 0, rest = i * 40 + part; level < 6; level++, rest /= 7) {
          key.append("/00").append(rest % 7);
        }
        parts.put(key.toString(), part);
      }
      assemblies.add(new Assembly(parts));
    }
    assertSurvive(Assembly.class, _ -> assemblies, 2000, Function.identity());
  }

  @Test
  void valuesAtTheNestingLimit() {
    assertSurvive(
        Chain.class,
        to -> List.of(chain(DEEPEST, to), chain(DEEPEST - 1, to)),
        2,
        ValuesSurviveTest::links);
  }

  @Test
  void valuesPastTheNestingLimitAreRefused() {
    for (int depth : new int[] {DEEPEST + 1, 200_000}) {
      assertThatThrownBy(() -> db.write(tx -> tx.create(chain(depth, target))))
          .isInstanceOf(LimitExceededException.class)
          .hasMessageContaining("999 deep");
    }
  }

  @Test
  void anObjectAtTheSizeLimitDoesNotOutgrowItOnImport() {
    var decimals = Collections.nCopies(1000, new BigDecimal("0.1"));
    Blob padding = Blob.of(new byte[Limits.OBJECT_BYTES - 4100]);
    Ref<Target> shortId = Ref.of(Target.class, 200);
    assertSurvive(
        Large.class,
        _ ->
            List.of(
                new Large(decimals, List.of(), padding),
                new Large(List.of(), Collections.nCopies(700, shortId), padding)),
        1,
        Function.identity());
  }

  private static Chain chain(int depth, Ref<Target> target) {
    Chain chain = null;
    for (int i = 0; i < depth; i++) {
      chain = new Chain(chain, new BigDecimal("1.50"), target, Blob.of(new byte[1]), Double.NaN);
    }
    return chain;
  }

  /** A record's own equals would overflow the stack. */
  private static List<Chain> links(Chain chain) {
    List<Chain> links = new ArrayList<>();
    for (Chain at = chain; at != null; at = at.next()) {
      links.add(new Chain(null, at.exact(), at.target(), at.blob(), at.real()));
    }
    return links;
  }

  /** Stores the values that are accepted, and finds them again here and in two copies. */
  private <T> void assertSurvive(
      Class<T> type,
      Function<Ref<Target>, List<T>> values,
      int atLeast,
      Function<T, ?> comparable) {
    Root<Index<Integer, T>> all = Root.ofIndex("all", Integer.class, type);
    List<T> offered = values.apply(target);
    Map<Integer, Ref<T>> accepted = new LinkedHashMap<>();
    db.write(
        tx -> {
          accepted.clear();
          for (int i = 0; i < offered.size(); i++) {
            try {
              accepted.put(i, tx.create(offered.get(i)));
            } catch (IllegalArgumentException | LimitExceededException refused) {
              assertThat(refused).hasMessageFindingMatch("surrogate|empty Optional|reference");
            }
          }
          tx.root(all, () -> tx.createIndex(Integer.class, type)).putAll(tx, accepted);
        });
    assertThat(accepted).hasSizeGreaterThanOrEqualTo(atLeast);

    Path export = folder.resolve("export.jsonl");
    Path backup = folder.resolve("backup");
    assertThat(keelson("export", export, at(database)).err()).doesNotContain("plain bytes");
    keelson("backup", backup, at(database)).succeeds();
    try (TestDatabase imported = TestDatabase.start();
        TestDatabase restored = TestDatabase.start()) {
      keelson("import", export, at(imported)).succeeds();
      keelson("restore", backup, at(restored)).succeeds();
      for (TestDatabase copy : List.of(database, imported, restored)) {
        try (var view =
            Keelson.of(copy.connect(copy.options().withRehearsal(copy == restored))).snapshot()) {
          List<T> expected = values.apply(view.root(TARGET));
          Predicate<Map.Entry<Integer, Ref<T>>> differs =
              entry ->
                  !comparable
                      .apply(view.get(entry.getValue()))
                      .equals(comparable.apply(expected.get(entry.getKey())));
          assertThat(view.root(all).entries(view)).hasSize(accepted.size()).noneMatch(differs);
        }
      }
      // Only what is read whole can be deleted, however the import has spelled its numbers.
      Keelson.of(imported.connect())
          .write(tx -> tx.root(all).entries(tx).forEach(entry -> tx.delete(entry.getValue())));
    }
  }

  private static String at(TestDatabase database) {
    return "--cluster=" + database.addresses().getFirst();
  }
}
