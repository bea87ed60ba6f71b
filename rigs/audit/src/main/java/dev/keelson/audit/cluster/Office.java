package dev.keelson.audit.cluster;

import dev.keelson.audit.load.Designer;
import dev.keelson.audit.load.Desk;
import dev.keelson.audit.load.Workstation;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The workstations' processes. */
public final class Office {
  private final Cluster cluster;
  private final double calm;
  private final int hastySeconds;
  private final Map<Desk, Integer> lives = new ConcurrentHashMap<>();
  final List<Desk> desks;

  public Office(Cluster cluster, boolean hasSite, double calm, int hastySeconds) {
    this.cluster = cluster;
    this.calm = calm;
    this.hastySeconds = hastySeconds;
    desks =
        Stream.of(Desk.values())
            .filter(desk -> desk != Desk.CROWD && (hasSite || !desk.isFar()))
            .toList();
  }

  public void open() throws IOException, InterruptedException {
    for (Desk desk : Stream.concat(desks.stream(), Stream.of(Desk.CROWD)).toList()) {
      cluster.must("credentials", "issue", "--name", desk.label(), "--role", "writer");
    }
    desks.forEach(this::start);
  }

  /** A designer that crashes is started again. */
  Process start(Desk desk) {
    try {
      Process process =
          cluster.processes.start(
              desk.label(),
              desk == Desk.CROWD ? 1024 : 512,
              Workstation.class,
              cluster.folder.toString(),
              desk.name(),
              lives.merge(desk, 1, Integer::sum).toString(),
              String.join(",", cluster.addresses()),
              Double.toString(calm),
              Integer.toString(hastySeconds));
      var _ =
          process
              .onExit()
              .thenRun(
                  () -> {
                    if (process.exitValue() == Designer.CRASHED) {
                      start(desk);
                    }
                  });
      return process;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the load, gives the watches time to hear the last of it, and lets the processes exit. */
  public void close() throws IOException, InterruptedException {
    Files.createFile(cluster.folder.resolve(Workstation.STOP));
    long deadline = System.nanoTime() + 90 * Span.SECOND;
    for (Desk desk : desks) {
      while (!Files.exists(cluster.folder.resolve(desk.label() + Workstation.STOPPED_SUFFIX))) {
        if (System.nanoTime() > deadline) {
          throw new IllegalStateException(desk.label() + " does not stop");
        }
        Thread.sleep(100);
      }
    }
    Thread.sleep(4000);
    Files.createFile(cluster.folder.resolve(Workstation.QUIET));
    for (Desk desk : desks) {
      Process process = cluster.processes.get(desk.label());
      cluster.tape.require(
          process.waitFor(30, TimeUnit.SECONDS) && process.exitValue() == 0,
          Rule.RUN_COMPLETES,
          desk.label() + " does not close");
    }
  }
}
