package dev.keelson.bugs;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A case in a second process, which is talked to in lines. */
public final class Child {
  public final Process process;
  private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();

  public Child(Class<?> program, String... arguments) throws IOException {
    String[] command =
        Stream.concat(Stream.of("-Xmx384m", program.getName()), Stream.of(arguments))
            .toArray(String[]::new);
    process = Rig.java(Rig.FOLDER, command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    Thread.ofPlatform()
        .daemon()
        .start(() -> Rig.thrownBy(() -> process.inputReader().lines().forEach(lines::add)));
  }

  public String hear() throws InterruptedException {
    return Objects.requireNonNullElse(lines.poll(60, TimeUnit.SECONDS), "(silence)");
  }

  public String ask(String line) throws Exception {
    process.outputWriter().write(line + "\n");
    process.outputWriter().flush();
    return hear();
  }
}
