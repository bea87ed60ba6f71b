package dev.keelson.audit.power;

import dev.keelson.audit.load.Chance;
import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Root;
import dev.keelson.objects.Sum;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/**
 * A workstation loses its power while it works on a session in a file, with a cache file. Each edit
 * adds 1 to a sum.
 */
public final class SessionScene {
  private static final Root<Sum> EDITS = Root.ofSum("edits");
  private static final int WORKSTATIONS_SLOT = 30;
  private static final int CUTS_A_ROUND = 8;
  private static final String FOUND = "found ";
  private static final String MADE = "made ";

  private SessionScene() {}

  static void play(Trial trial, int rounds) throws IOException {
    Room room = new Room(trial, 1);
    room.up();
    try (Keelson db = Keelson.connect(room.options())) {
      db.write(tx -> tx.setRoot(EDITS, tx.createSum()));
    }
    Mains mains = new Mains(room.folder.resolve("workstation-mains"), trial.brokenFsync);
    Machine workstation =
        new Machine(
            trial,
            mains,
            WORKSTATIONS_SLOT,
            Files.createDirectory(room.folder.resolve("workstation")));
    for (int cut = 0; cut < rounds * CUTS_A_ROUND; cut++) {
      String call =
          trial.pick(
              List.of(
                  "*",
                  "* write *work*",
                  "* sync *work*",
                  "* sync *work*",
                  "* rename *",
                  "* syncfolder *",
                  "* *cache*"));
      mains.arm(call, 1 + trial.random.nextInt(trial.pick(List.of(3, 30))), 0);
      workstation.start(
          SessionScene.class,
          List.of(
              workstation.root.toString(),
              room.addresses.getFirst(),
              room.folder.resolve("admin").toString()),
          256);
      Trial.within(6000, () -> mains.isOff() || !workstation.isUp());
      if (!workstation.isUp()) {
        throw new IOException("The workstation has stopped by itself: " + workstation.lastWords());
      }
      trial.say("cut at [" + mains.lastCall() + "]");
      trial.count("cuts of a workstation", 1);
      mains.off();
      Chance.sleep(50); // For the call under way.
      workstation.kill();
      workstation.disk.lose(trial.pick(List.of(VolatileDisk.Loss.values())));
      mains.on();
    }
    check(trial, Files.readAllLines(workstation.log));
    room.end();
  }

  /** The edit that a cut interrupted may be there too. */
  private static void check(Trial trial, List<String> printed) {
    long made = 0;
    for (String line : printed) {
      if (line.startsWith(MADE)) {
        made++;
        trial.count("edits", 1);
      } else if (line.startsWith(FOUND)) {
        long found = Long.parseLong(line.substring(FOUND.length()));
        trial.require(
            found == made || found == made + 1,
            "the session shows %d edits, after %d had returned".formatted(found, made));
        made = found;
      }
    }
    trial.require(made > 0, "the workstation made no edit");
  }

  /** The workstation. Takes its folder, a node's address and its credentials. */
  public static void main(String[] arguments) {
    Path folder = Path.of(arguments[0]);
    Keelson db =
        Keelson.connect(
            ClientOptions.of(arguments[1])
                .withCredentials(Path.of(arguments[2]))
                .withCacheFile(folder.resolve("ship.cache")));
    Sum edits = db.read(view -> view.root(EDITS));
    Random random = new Random();
    while (true) {
      try (ObjectEditingSession session = db.edit(folder.resolve("day.work"))) {
        System.out.println(FOUND + session.<Long>read(edits::get));
        for (int i = random.nextInt(10); i >= 0; i--) {
          session.write(
              "edit",
              tx -> {
                edits.add(tx, 1);
                tx.raw().create(new byte[random.nextInt(3000)]);
              });
          System.out.println(MADE);
          if (random.nextInt(3) == 0) {
            session.save();
          }
        }
      }
    }
  }
}
