package dev.keelson.audit.power;

import dev.keelson.audit.load.Chance;
import dev.keelson.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A volatile disk, and the process that uses it. */
final class Machine {
  final int slot;
  final Path root;
  final VolatileDisk disk;
  private final Trial trial;
  private final Mains mains;
  final Path log;
  private @Nullable Process process;

  Machine(Trial trial, Mains mains, int slot, Path root) throws IOException {
    this.trial = trial;
    this.mains = mains;
    this.slot = slot;
    this.root = root;
    log = Path.of(root + ".log");
    disk = new VolatileDisk(root, root.resolveSibling("notes-" + slot), trial);
    disk.forgetNotes();
  }

  Path data() {
    return root.resolve("data");
  }

  boolean wasStarted() {
    return process != null;
  }

  boolean isUp() {
    return process != null && process.isAlive();
  }

  String lastWords() throws IOException {
    List<String> lines = Files.readAllLines(log);
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 12), lines.size()));
  }

  Process start(List<String> arguments, int heapMegabytes) throws IOException {
    return start(Main.class, arguments, heapMegabytes);
  }

  Process start(Class<?> main, List<String> arguments, int heapMegabytes) throws IOException {
    ProcessBuilder builder =
        trial
            .java(main, arguments, heapMegabytes)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    builder
        .environment()
        .putAll(
            Map.of(
                "LD_PRELOAD",
                trial.library.toString(),
                "CUT_ROOT",
                root.toString(),
                "CUT_NOTES",
                disk.notes().toString(),
                "CUT_SWITCH",
                mains.file.toString(),
                "CUT_SLOT",
                Integer.toString(slot)));
    mains.freeze(slot, false);
    process = builder.start();
    return process;
  }

  /** Only the process dies. What it had not synced is still at risk. */
  void kill() {
    if (process != null) {
      mains.freeze(slot, true);
      if (!mains.isOff()) {
        Chance.sleep(150); // For the call under way.
      }
      process.destroyForcibly().onExit().join();
      process = null;
    }
  }
}
