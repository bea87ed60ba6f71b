package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.cli.local.LocalCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client and typed objects work on a real Java 21, over TLS. {@code .ci/run} installs one. */
class Java21Test {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProgramOnJava21UsesTheCluster(boolean asModules) throws Exception {
    String home = System.getenv("JAVA_21_HOME");
    assumeTrue(home != null, "Set JAVA_21_HOME to a JDK 21");
    Path output = folder.resolve("output");
    try (LocalCluster cluster =
        Clusters.started(folder.resolve("cluster"), Clusters.small(1).withTls(true))) {
      Process process =
          new ProcessBuilder(
                  Path.of(home, "bin", "java").toString(),
                  asModules ? "--module-path" : "--class-path",
                  clientLibraries(),
                  asModules ? "--add-modules=keelson.objects" : "-ea",
                  "src/test/resources/OnJava21.java",
                  cluster.addresses().getFirst(),
                  String.valueOf(cluster.credentials()),
                  folder.resolve("cache").toString())
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      try {
        assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      } finally {
        process.destroyForcibly();
      }
      assertThat(Files.readAllLines(output))
          .containsExactly(
              "java 21",
              "watch 50",
              "snapshot 40",
              "index Pipe[name=bilge, bore=50]",
              "cache file 50");
      assertThat(process.exitValue()).isZero();
    }
  }

  private static String clientLibraries() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .filter(
            entry -> entry.matches(".*(jackson|jspecify|(protocol|client|objects).target)[^:;]*"))
        .collect(Collectors.joining(File.pathSeparator));
  }
}
