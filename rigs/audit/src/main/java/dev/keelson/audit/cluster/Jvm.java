package dev.keelson.audit.cluster;

import dev.keelson.server.node.WallClock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts the JVMs of a run, which all end with this one. */
public final class Jvm {
  public static final String THIS_RELEASE = System.getProperty("java.class.path");

  static {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
  }

  private Jvm() {}

  /**
   * It resolves names only from the hosts file, and takes errors of its clock from that file's
   * folder.
   */
  public static ProcessBuilder builder(
      String classPath, int heapMegabytes, Path hosts, Class<?> main, List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx" + heapMegabytes + "m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-XX:ActiveProcessorCount=4",
                "-XX:-UsePerfData",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djdk.net.hosts.file=" + hosts,
                "-D" + WallClock.PROPERTY + "=" + hosts.getParent(),
                "-cp",
                classPath,
                main.getName()));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("KEELSON_"));
    return builder;
  }
}
