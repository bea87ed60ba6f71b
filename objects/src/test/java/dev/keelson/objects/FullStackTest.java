package dev.keelson.objects;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stack overflow fails only the call that meets it, even in a JVM that has just started. */
class FullStackTest {
  @TempDir Path folder;

  @Test
  void theProgramWorksWithoutAnOverflow() throws Exception {
    run("plain");
  }

  @Test
  @ExpectedToFail(
      value = "The JVM never retries a class that it failed to initialize",
      withExceptions = AssertionError.class)
  void aWriteWorksAfterTheFirstOneOverflowedItsStack() throws Exception {
    run("overflow");
  }

  /** Without the compiler, frames have the same sizes in every run. */
  private void run(String scenario) throws Exception {
    String program = FirstCallOnAFullStack.class.getName();
    Programs.run(System.getProperty("java.home"), program, scenario, folder, "-Xint");
  }
}
