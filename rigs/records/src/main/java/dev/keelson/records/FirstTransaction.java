package dev.keelson.records;

import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.records.Model.Part;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** How long a new JVM takes to connect and read 100 scattered parts, with a cache file and not. */
final class FirstTransaction {
  private static final int READS = 100;
  private static final int ROUNDS = 10;
  private static final String NO_FILE = "-";

  private FirstTransaction() {}

  static void time(Ship ship, Path file) throws IOException {
    new Ship(ship.options().withCacheFile(file), ship.ids(), ship.partBytes())
        .connectFull()
        .close();
    double[] millis =
        Race.medians(
            ROUNDS,
            round -> inNewJvm(ship, file.toString(), round),
            round -> inNewJvm(ship, NO_FILE, round));
    System.out.printf(
        "first transaction on a cache file of %,d MB %,.0f ms, on none %,.0f ms %5.1fx%n",
        Files.size(file) / 1_000_000, millis[0], millis[1], millis[0] / millis[1]);
  }

  private static double inNewJvm(Ship ship, String file, int round) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(FirstTransaction.class.getName());
    command.add(ship.options().addresses().getFirst());
    command.addAll(List.of(Long.toString(ship.options().cacheBytes()), file));
    for (Ref<Part> part : ship.draw(Part.class, ship.ids().length, READS, round)) {
      command.add(Long.toString(part.id()));
    }
    try {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      return Double.parseDouble(
          new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Is given an address, the cache's size, its file and the ids. Prints milliseconds. */
  public static void main(String[] args) {
    long start = System.nanoTime();
    ClientOptions options =
        ClientOptions.of(args[0])
            .withCacheBytes(Long.parseLong(args[1]))
            .withCacheFile(args[2].equals(NO_FILE) ? null : Path.of(args[2]));
    try (Keelson db = Keelson.connect(options)) {
      List<Ref<Part>> parts =
          Arrays.stream(args).skip(3).map(id -> Ref.of(Part.class, Long.parseLong(id))).toList();
      db.read(tx -> parts.stream().map(tx::get).toList());
      System.out.println((System.nanoTime() - start) / 1e6);
    }
  }
}
