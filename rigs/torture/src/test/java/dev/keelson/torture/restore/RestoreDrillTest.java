package dev.keelson.torture.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.testkit.TestDatabase;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreDrillTest {
  @Test
  void clientsThatStayUpFollowTheRestoreAndNotItsRehearsal(@TempDir Path folder) throws Exception {
    assertThat(RestoreDrill.run(folder, 1, new PrintWriter(Writer.nullWriter()))).isEmpty();
  }

  @Test
  void theAuditNoticesEachKindOfViolation() {
    List<String> violations = new ArrayList<>();
    Register register = new Register(violations::add);
    try (TestDatabase test = TestDatabase.start()) {
      Database database = test.connect();
      long[] ids = new long[4];
      for (int i = 0; i < ids.length; i++) {
        long serial = register.tick();
        ids[i] = database.update(tx -> tx.create(Register.valueOf(serial)));
        register.onCreated(ids[i], serial);
        register.onAcknowledged(ids[i]);
      }
      register.audit(database);
      assertThat(violations).isEmpty();

      register.onCreated(ids[0], register.tick());
      database.write(tx -> tx.delete(ids[1]));
      database.write(tx -> tx.put(ids[2], Register.valueOf(-1)));
      register.onDiscarded(ids[3]);
      register.audit(database);
      assertThat(violations)
          .hasSize(4)
          .anyMatch(text -> text.contains(ids[0] + " was given out twice"))
          .anyMatch(text -> text.contains(ids[1] + " was acknowledged, and is lost"))
          .anyMatch(text -> text.contains(ids[2] + " leads to a stranger"))
          .anyMatch(text -> text.contains(ids[3] + " exists"));
    }
  }
}
