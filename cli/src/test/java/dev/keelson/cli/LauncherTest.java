package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher in a small checkout, with scripts in the places of Maven and Java. */
class LauncherTest {
  @TempDir Path scratch;
  Path checkout;

  @BeforeEach
  void makeCheckout() throws IOException {
    checkout = scratch.resolve("a checkout");
    script(checkout.resolve("keelson"), Files.readString(Path.of("../keelson")));
    for (String file :
        List.of(
            "pom.xml",
            "cli/pom.xml",
            "rigs/bench/pom.xml",
            "rigs/bench/src/main/Bench.java",
            "cli/src/main/resources/dev/keelson/cli/jvm.options")) {
      script(checkout.resolve(file), "");
    }
    script(
        scratch.resolve("new/bin/mvn"),
        """
        #!/bin/sh
        echo built >>../builds
        for module in cli rigs/bench rigs/torture rigs/peers; do
          mkdir -p $module/target
          touch $module/target/keelson-${module#*/}.jar
          echo "$PWD/pom.xml" >$module/target/classpath
        done
        """);
    jdk("old", "17.0.1");
    jdk("new", "25");
  }

  @Test
  void passesOverAnOldJavaAndKeepsArgumentsWhole() throws Exception {
    assertThat(finish(launch("status", "two words", "*")))
        .startsWith("java 25")
        .endsWith("dev.keelson.cli.Main", "status", "two words", "*");
    assertThat(finish(launch("node")))
        .contains("@" + checkout.toRealPath() + "/target/lib/node.options");
    assertThat(checkout.resolve("target/lib")).isDirectoryNotContaining("glob:**bench*");
    assertThat(finish(launch("demo"))).endsWith("dev.keelson.bench.BenchMain", "demo");
    assertThat(finish(launch("bench", "--store=ignite")))
        .contains(checkout.toRealPath() + "/target/lib-peers/*");
  }

  @Test
  void anArchiveThatWasUnpackedOverAnotherRunsOnlyItsOwnJars() throws Exception {
    Files.delete(checkout.resolve("pom.xml"));
    script(checkout.resolve("lib/keelson-cli-0.4.0.jar"), "");
    script(checkout.resolve("lib/0.5.0/keelson-cli-0.5.0.jar"), "");
    script(checkout.resolve("lib/release.txt"), "0.6.0\n");
    assertThat(finish(launch("status")))
        .containsSequence("-cp", checkout.toRealPath() + "/lib/0.6.0/*");
  }

  @Test
  void javaGetsUtf8WhereThereIsNoLocale() throws Exception {
    script(scratch.resolve("new/bin/java"), "#!/bin/sh\necho \"$LC_ALL\"\n");
    assertThat(finish(launch("status"))).containsExactly("C.UTF-8");
  }

  @Test
  void buildsOnceForEachStateOfTheSources() throws Exception {
    for (Process concurrent : List.of(launch("status"), launch("status"), launch("build"))) {
      finish(concurrent);
    }
    Path source = checkout.resolve("cli/pom.xml");
    Files.setLastModifiedTime(source, FileTime.fromMillis(Long.MAX_VALUE / 1_000_000));
    finish(launch("status"));
    assertThat(Files.readAllLines(scratch.resolve("builds"))).hasSize(1);

    Files.writeString(source, "changed");
    finish(launch("status"));
    assertThat(Files.readAllLines(scratch.resolve("builds"))).hasSize(2);

    Files.writeString(checkout.resolve("rigs/bench/src/main/Bench.java"), "changed");
    finish(launch("status"));
    assertThat(Files.readAllLines(scratch.resolve("builds"))).hasSize(3);
  }

  @Test
  void theWrapperInstallsNoMavenWithTheWrongChecksum() throws Exception {
    Path mirror = scratch.resolve("mirror");
    script(
        mirror.resolve("org/apache/maven/apache-maven/3.9.11/apache-maven-3.9.11-bin.tar.gz"),
        "not Maven");
    script(scratch.resolve("new/bin/curl"), "#!/bin/sh\ncat \"$2\"\n");
    ProcessBuilder builder = new ProcessBuilder("../mvnw", "--version");
    builder.environment().put("PATH", scratch.resolve("new/bin") + ":" + System.getenv("PATH"));
    builder.environment().put("HOME", scratch.toString());
    builder.environment().put("MVNW_REPOURL", mirror.toString());
    Process wrapper = builder.start();

    assertThat(wrapper.errorReader().lines()).anyMatch(line -> line.contains("wrong checksum"));
    assertThat(wrapper.waitFor()).isOne();
    assertThat(scratch.resolve(".m2/wrapper")).isEmptyDirectory();
  }

  private Process launch(String... arguments) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(checkout.resolve("keelson").toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().clear();
    builder.environment().put("JAVA_HOME", scratch.resolve("old").toString());
    builder.environment().put("PATH", scratch.resolve("new/bin") + ":" + System.getenv("PATH"));
    return builder.start();
  }

  private static List<String> finish(Process process) throws InterruptedException {
    List<String> out = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s", process.errorReader().lines().toList()).isZero();
    return out;
  }

  private void jdk(String name, String version) throws IOException {
    script(scratch.resolve(name + "/release"), "JAVA_VERSION=\"" + version + "\"\n");
    script(scratch.resolve(name + "/bin/javac"), "");
    script(
        scratch.resolve(name + "/bin/java"),
        "#!/bin/sh\nprintf '%s\\n' 'java " + version + "' \"$@\"\n");
  }

  private static void script(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
