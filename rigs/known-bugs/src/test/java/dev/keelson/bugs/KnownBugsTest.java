package dev.keelson.bugs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The manual's known issues and costs link to the programs in {@code cases}, which assert the right
 * behaviour of real processes. Every one is expected to fail. Once it passes, this test fails until
 * the issue is taken off that page. The programs in {@code fixed} must pass.
 */
class KnownBugsTest {
  private static final Path CHECKOUT = Path.of("../..").toAbsolutePath().normalize();
  private static final Path CASES = Path.of("src/test/java/dev/keelson/bugs/cases");

  static List<String> listed() throws IOException {
    return Pattern.compile("bugs/cases/(\\w+)\\.java")
        .matcher(
            Files.readString(CHECKOUT.resolve("README.md"))
                + Files.readString(CHECKOUT.resolve("docs/guarantees.md"))
                + Files.readString(CHECKOUT.resolve("docs/known-issues.md"))
                + Files.readString(CHECKOUT.resolve("docs/performance.md")))
        .results()
        .map(link -> link.group(1))
        .distinct()
        .toList();
  }

  @Test
  void theManualListsEveryCase() throws IOException {
    try (Stream<Path> files = Files.list(CASES)) {
      assertThat(files.map(file -> file.getFileName().toString().replace(".java", "")))
          .containsExactlyInAnyOrderElementsOf(listed());
    }
  }

  @ParameterizedTest(name = "{0} is expected to fail")
  @MethodSource("listed")
  @Execution(ExecutionMode.CONCURRENT)
  void failsAsExpected(String name, @TempDir Path folder) throws Exception {
    Cluster.Ran ran = run("cases." + name, folder);
    assertThat(ran.code()).as(ran.text()).isIn(Rig.WRONG, Rig.RIGHT_BY_LUCK);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ClosedSnapshotIsPinnedAgain",
        "DownloadOnACloggedLinkLosesLock",
        "ImportOfManyRoots",
        "IndexOutgrowsItsShare",
        "OriginalReturnsWithItsName",
        "OriginalReturnsWithinReach",
        "SnapshotInMemoryAlone",
        "SnapshotOnOneDisk",
        "UndoOfLargeDeletion",
        "UploadOnACloggedLinkLosesLock"
      })
  @Execution(ExecutionMode.CONCURRENT)
  void staysFixed(String name, @TempDir Path folder) throws Exception {
    Cluster.Ran ran = run("fixed." + name, folder);
    assertThat(ran.code()).as(ran.text()).isEqualTo(Rig.RIGHT);
  }

  private static Cluster.Ran run(String name, Path folder) throws Exception {
    install(folder);
    Path output = folder.resolve("output");
    Process process =
        Rig.java(folder, "-Xmx768m", "dev.keelson.bugs." + name)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    boolean hasEnded = process.waitFor(8, TimeUnit.MINUTES);
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().waitFor();
    Cluster.killAllIn(folder);
    // JUnit logs a warning for every link that it deletes itself.
    try (Stream<Path> links = Files.list(folder.resolve("lib/current"))) {
      for (Path link : links.toList()) {
        Files.delete(link);
      }
    }

    String said = Files.readString(output);
    System.out.println(name + ":\n" + said);
    assertThat(hasEnded).as(said).isTrue();
    return new Cluster.Ran(process.exitValue(), said);
  }

  /** Lays the launcher and its jars out as the archive does. */
  private static void install(Path folder) throws IOException {
    Files.copy(
        CHECKOUT.resolve("keelson"), folder.resolve("keelson"), StandardCopyOption.COPY_ATTRIBUTES);
    Path lib = Files.createDirectories(folder.resolve("lib/current"));
    Files.writeString(lib.resolveSibling("release.txt"), "current");
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (entry.endsWith(".jar")) {
        Files.createSymbolicLink(lib.resolve(Path.of(entry).getFileName()), Path.of(entry));
      }
    }
    for (String name : List.of("jvm.options", "node.options")) {
      try (InputStream options = Rig.class.getResourceAsStream("/dev/keelson/cli/" + name)) {
        Files.copy(options, lib.resolve(name));
      }
    }
    Rig.hosts(folder, "client");
    Rig.hosts(folder, "nodes");
  }
}
