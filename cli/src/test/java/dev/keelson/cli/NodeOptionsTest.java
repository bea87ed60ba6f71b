package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.local.NodeProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a JVM makes of a node's options, beside those of its machine. */
class NodeOptionsTest {
  @Test
  void aSmallMachineGetsG1() throws Exception {
    assertThat(flagsWith("-XX:ActiveProcessorCount=1")).containsPattern("UseG1GC += true");
  }

  @Test
  void aCollectorThatTheMachineNamesIsUsed() throws Exception {
    assertThat(flagsWith("-XX:+UseParallelGC")).containsPattern("UseParallelGC += true");
    assertThat(flagsWith("-XX:+UseZGC")).containsPattern("UseZGC += true");
  }

  @Test
  void aLargeMachineKeepsCompressedPointers() throws Exception {
    assertThat(flagsWith("-XX:MaxRAM=64g")).containsPattern("UseCompressedOops += true");
  }

  private static String flagsWith(String toolOptions) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(NodeProcess.options("node.options"));
    command.addAll(List.of("-XX:+PrintFlagsFinal", "-version"));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("JAVA_TOOL_OPTIONS", toolOptions);
    Process java = builder.start();
    String output = java.inputReader().readAllAsString();
    assertThat(java.waitFor()).as(output).isZero();
    return output;
  }
}
