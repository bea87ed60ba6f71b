package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.objects.Document;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** 0.5.0's import took a field {@code @table} that names no table for an ordinary one. */
class ForeignTableFieldTest {
  @Test
  void anExportWithSuchAFieldCanBeImported(@TempDir Path folder) {
    Path file = folder.resolve("ship.jsonl");
    byte[] row =
        new Document("Row", JsonNodeFactory.instance.objectNode().put("@table", "PARTS")).encode();
    try (TestDatabase source = TestDatabase.start();
        TestDatabase target = TestDatabase.start()) {
      source.connect().write(tx -> tx.setRoot("row", tx.create(row)));
      keelson("export", file, "--cluster", source.addresses().getFirst()).succeeds();

      keelson("import", file, "--cluster", target.addresses().getFirst()).succeeds();
      assertThat(target.connect().<byte[]>read(view -> view.get(view.root("row").orElseThrow())))
          .isEqualTo(row);
    }
  }
}
