package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.objects.Document;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** 0.5.0's import took a field {@code @table} that names no table for an ordinary one. */
class ForeignTableFieldTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void anExportWithSuchAFieldCanBeImported(@TempDir Path folder) {
    Path file = folder.resolve("ship.jsonl");
    byte[] row =
        new Document("Row", JsonNodeFactory.instance.objectNode().put("@table", "PARTS")).encode();
    try (TestDatabase source = TestDatabase.start();
        TestDatabase target = TestDatabase.start()) {
      source.connect().write(tx -> tx.setRoot("row", tx.create(row)));
      keelson("export", file, "--cluster", source.addresses().getFirst()).succeeds();

      keelson("import", file, "--cluster", target.addresses().getFirst()).succeeds();
    }
  }
}
