package dev.keelson.objects;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An application's virtual threads cannot freeze the client, even with one carrier. */
class VirtualThreadsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "21, writersShareAClientThatHasACacheFile",
    "21, writersMayHoldMonitors",
    "21, threadsThatComputeHoldUpNoOthers",
    "current, threadsThatComputeHoldUpNoOthers",
    "current, anyNumberOfClientsWorkWhileThreadsCompute",
  })
  void theClientGoesOn(String java, String scenario) throws Exception {
    String home =
        java.equals("21") ? System.getenv("JAVA_21_HOME") : System.getProperty("java.home");
    assumeTrue(home != null, "Set JAVA_21_HOME to a JDK 21");
    Programs.run(
        home,
        "src/test/resources/OnVirtualThreads.java",
        scenario,
        folder,
        "-Djdk.virtualThreadScheduler.parallelism=1");
  }
}
