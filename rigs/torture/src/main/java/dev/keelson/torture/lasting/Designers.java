package dev.keelson.torture.lasting;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.torture.lasting.Designer.Zone;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Keeps killing and restarting two {@link Designer}s, one with a file and one with an alternative.
 * Each must find every edit that it has reported, and at most the one that it was making.
 */
public final class Designers implements AutoCloseable {
  private final Path folder;
  private final String addresses;
  private final Keelson db;
  private final List<Desk> desks = new ArrayList<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private volatile boolean isEnding;

  public Designers(Path folder, List<String> addresses, long seed) {
    this.folder = folder;
    this.addresses = String.join(",", addresses);
    db =
        Keelson.connect(
            ClientOptions.of(addresses.toArray(String[]::new))
                .withName("designer")
                .withCacheBytes(16 << 20));
    for (String home : List.of(folder.resolve("designer.work").toString(), Designer.ALTERNATIVE)) {
      desks.add(new Desk(home, db.update(Zone::create), new Random(seed + desks.size())));
    }
    desks.forEach(desk -> desk.thread.start());
  }

  /** Kills them a last time, saves what they have left, and returns what went wrong. */
  public List<String> finish(PrintWriter log) throws InterruptedException {
    isEnding = true;
    for (Desk desk : desks) {
      desk.thread.join();
      try (var session =
          desk.home.equals(Designer.ALTERNATIVE)
              ? db.alternative(desk.home)
              : db.edit(Path.of(desk.home))) {
        session.save();
        desk.onCount(db.read(view -> view.get(desk.zone).count(view)));
        log.printf(
            "designer in %s: %d edits through %d kills%n", desk.home, desk.count, desk.kills);
      } catch (KeelsonException e) {
        violations.add("The work in " + desk.home + " cannot be saved: " + e);
      }
    }
    return List.copyOf(violations);
  }

  @Override
  public void close() {
    isEnding = true;
    db.close();
  }

  private final class Desk {
    final String home;
    final Ref<Zone> zone;
    final Random random;
    final Thread thread = Thread.ofPlatform().unstarted(this::supervise);
    long count;
    int kills;

    Desk(String home, Ref<Zone> zone, Random random) {
      this.home = home;
      this.zone = zone;
      this.random = random;
    }

    void onCount(long found) {
      if (found != count && found != count + 1) {
        violations.add("The work in %s has %d edits after %d".formatted(home, found, count));
      }
      count = found;
    }

    private void supervise() {
      try {
        while (!isEnding) {
          live();
        }
      } catch (IOException | InterruptedException | RuntimeException e) {
        violations.add("The designer in " + home + " cannot be run: " + e);
      }
    }

    private void live() throws IOException, InterruptedException {
      Path counts = folder.resolve("designer" + zone.id() + ".out");
      Path log = folder.resolve("designer" + zone.id() + ".log");
      ProcessBuilder builder =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx128m",
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "-Xlog:disable",
                  Designer.class.getName(),
                  home,
                  Long.toString(zone.id()),
                  Long.toString(random.nextLong()),
                  addresses)
              .redirectOutput(counts.toFile())
              .redirectError(Redirect.appendTo(log.toFile()));
      builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      Process process = builder.start();
      try {
        while (Files.size(counts) == 0 && process.isAlive() && !isEnding) {
          Thread.sleep(50);
        }
        if (process.waitFor(Duration.ofMillis(random.nextInt(3000)))) {
          violations.add("The designer in " + home + " has failed; see " + log);
        }
      } finally {
        process.destroyForcibly().waitFor();
      }
      kills++;
      Files.readAllLines(counts).forEach(line -> onCount(Long.parseLong(line)));
    }
  }
}
