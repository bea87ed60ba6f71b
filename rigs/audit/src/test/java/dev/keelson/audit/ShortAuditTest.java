package dev.keelson.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.keelson.audit.check.Checker;
import dev.keelson.audit.check.Verdict;
import dev.keelson.audit.cluster.Jvm;
import dev.keelson.audit.record.Tape;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The scene {@code three} with four faults, held to every rule. Other tests share the cores, so the
 * load is light and every client has the default timeout. A failed run keeps its record and logs.
 */
@Timeout(400)
class ShortAuditTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void thePromisesHoldWhileNodesAreKilledFrozenAndCutOff()
      throws IOException, InterruptedException {
    Path record = folder.resolve("record");
    recordInto(record);

    Verdict verdict = Checker.check(Tape.readAll(record));
    var printed = new ByteArrayOutputStream();
    verdict.print(new PrintStream(printed, true, StandardCharsets.UTF_8));
    String report = printed.toString(StandardCharsets.UTF_8);
    assertThat(verdict.isClean()).as("The record in %s%n%s", record, report).isTrue();
    assertThat(report)
        .contains("faults=4", "read_Ok", "update_Ok", "begin_Ok", "save_Ok", "undo_Ok", "as_of_Ok");
  }

  private void recordInto(Path record) throws IOException, InterruptedException {
    File output = folder.resolve("record.txt").toFile();
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx1500m",
            "-XX:TieredStopAtLevel=1",
            AuditMain.class.getName(),
            "record",
            "three",
            record.toString(),
            "--faults=kill,freeze,isolate,kill_all",
            "--seed=1",
            "--calm=3",
            "--hasty=30",
            "--port=0");
    builder.environment().put("CLASSPATH", Jvm.THIS_RELEASE);
    Process audit = builder.redirectErrorStream(true).redirectOutput(output).start();
    try {
      assertThat(audit.waitFor()).as(() -> contentOf(output)).isZero();
    } finally {
      audit.destroy();
    }
  }
}
