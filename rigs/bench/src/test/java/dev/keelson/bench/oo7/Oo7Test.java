package dev.keelson.bench.oo7;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.oo7.Schema.AtomicPart;
import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Root;
import dev.keelson.testkit.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class Oo7Test {
  private static final Size TINY = new Size(4, 20, 3, 2000, 10_000);

  @AutoClose private final TestDatabase database = TestDatabase.start();
  private final ClientOptions options =
      ClientOptions.of(database.addresses().toArray(String[]::new));

  @Test
  void theMediumTraversalsHaveThePublishedCounts() {
    var model = new Model(Size.MEDIUM, 1);
    assertThat(model.traverse(Traversal.Kind.T1).parts()).isEqualTo(437_400);
    assertThat(model.traverse(Traversal.Kind.T6).parts()).isEqualTo(2187);
  }

  @Test
  void everyOperationMatchesTheModel() {
    var oo7 = new Oo7(options, TINY, 1, "oo7");
    oo7.run(_ -> {});
    assertThat(oo7.json())
        .contains("\"correct\":true", "\"t1_parts\":540", "\"t1_hot_fetch_waits\":0")
        .contains("t2b_fifth_ms", "q1_cold_ms", "insert_hot_ms", "delete_cold_ms");
  }

  @Test
  void oneWrongPartLeavesTheRunWithoutFigures() {
    var oo7 = new Oo7(options, TINY, 1, "oo7");
    try (Keelson db = Keelson.connect(options)) {
      db.write(
          tx -> {
            Schema.Module module = tx.get(tx.root(Root.of("oo7", Schema.Module.class)));
            tx.modify(module.byId().get(tx, 7).orElseThrow(), AtomicPart::swapped);
          });
    }
    oo7.run(_ -> {});
    assertThat(oo7.json()).contains("\"correct\":false", "The audit gave").doesNotContain("_ms");
  }
}
