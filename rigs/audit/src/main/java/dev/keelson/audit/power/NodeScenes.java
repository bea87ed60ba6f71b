package dev.keelson.audit.power;

import dev.keelson.audit.cluster.Folders;
import dev.keelson.audit.load.Chance;
import dev.keelson.client.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Cuts that strike nodes at their ordinary work. */
record NodeScenes(Trial trial, int rounds) {
  /** Calls of a node at which the power goes, as "THREAD CALL PATH". */
  private static final List<String> LOG_CALLS =
      List.of("keelson-log write *", "keelson-log sync *");

  static final List<String> STORE_CALLS =
      List.of(
          "keelson-check* write *table*",
          "keelson-check* sync *table*",
          "keelson-check* syncfolder */store",
          "keelson-check* sync *checkpoint.new",
          "keelson-check* rename *checkpoint",
          "* write *manifest*",
          "* sync *manifest*",
          "* sync */history/*",
          "* syncfolder */history",
          "* unlink *",
          "* rename *table*",
          "keelson-merge* sync *table*",
          "keelson-merge* rename *checkpoint",
          "keelson-merge* syncfolder *");

  static final List<String> ALL_CALLS =
      Stream.of(
              LOG_CALLS,
              List.of(
                  "keelson-log-sup* sync *",
                  "keelson-log-sup* rename *",
                  "keelson-log-sup* syncfolder *"),
              STORE_CALLS)
          .flatMap(List::stream)
          .toList();

  /**
   * With {@code wipes}, a node may also lose its disk in the cut or get an older one back, and the
   * next cut may find it refilling.
   */
  void underLoad(int nodes, Load.Weight weight, boolean wipes)
      throws IOException, InterruptedException {
    Random random = trial.random;
    Room room = new Room(trial, nodes);
    room.up();
    Load load = new Load(trial, room.options(), weight);
    for (int round = 0; round < rounds && trial.wrongs.isEmpty(); round++) {
      room.shuffleDisks();
      Chance.sleep(random.nextInt(500, 2500));
      Machine victim = trial.pick(room.nodes);
      if (random.nextInt(4) == 0) {
        trial.say("node " + victim.slot + " crashes first");
        victim.kill();
        Chance.sleep(random.nextInt(3000));
        if (random.nextBoolean()) {
          room.start();
        }
      }
      room.cutAt(trial.pick(weight == Load.Weight.LIGHT ? LOG_CALLS : ALL_CALLS), 12_000);
      if (wipes && random.nextInt(3) > 0) {
        loseOrRollBack(victim);
      }
      while (random.nextInt(wipes ? 2 : 3) == 0) { // Again, while the nodes recover or refill.
        room.mains.arm(
            random.nextBoolean() ? "*" : trial.pick(ALL_CALLS),
            1 + random.nextInt(random.nextBoolean() ? 4 : 40),
            random.nextBoolean() ? victim.slot : 0);
        room.start();
        room.cutWithin(random.nextInt(3000, 7000));
      }
      room.up();
      load.check(room.options(), true);
    }
    load.end();
    room.end();
  }

  private void loseOrRollBack(Machine node) throws IOException {
    Path older = node.root.resolveSibling("older-" + node.slot);
    if (Files.exists(older)) {
      trial.say("node " + node.slot + " has its disk rolled back");
      Folders.delete(node.data());
      Files.move(older, node.data());
    } else {
      trial.say("node " + node.slot + " has lost its disk");
      Files.move(node.data(), older);
    }
  }

  /**
   * Commits of up to 48 MiB, which travel in pieces and are logged again by a checkpoint. Little
   * history, to spare the disk.
   */
  void bulk() throws IOException, InterruptedException {
    Room room = new Room(trial, 3);
    room.heapMegabytes = 512;
    for (Machine node : room.nodes) {
      Files.writeString(
          node.root.resolve("keelson.toml"),
          "history_disk_percent = 1\ndisk_limit_bytes = 1_200_000_000\n",
          StandardOpenOption.APPEND);
    }
    room.up();
    Load load = new Load(trial, room.options(), Load.Weight.BULK);
    for (int round = 0; round < rounds && trial.wrongs.isEmpty(); round++) {
      room.nodes.forEach(
          node ->
              room.mains.fsyncTakes(node.slot, 2000, trial.pick(List.of(2000, 30_000, 60_000))));
      Chance.sleep(trial.random.nextInt(2000, 4000));
      room.cutAt(
          trial.random.nextInt(3) == 0 ? "keelson-log sync *" : "keelson-check* rename *checkpoint",
          12_000);
      room.up();
      load.check(room.options(), false);
    }
    load.end();
    room.end();
  }

  /** Cuts during the first start, again and again, and right after the first commit. */
  void founding() throws IOException {
    Random random = trial.random;
    for (int round = 0; round < rounds && trial.wrongs.isEmpty(); round++) {
      Room room = new Room(trial, round % 2 == 0 ? 3 : 1);
      for (int i = 0; i < 3; i++) {
        room.mains.arm(
            random.nextBoolean() ? "* [crum]*" : "* syncfolder *",
            1 + random.nextInt(12),
            random.nextInt(2));
        room.start();
        room.cutWithin(3500);
      }
      room.up();
      byte[] value = {42};
      long id;
      try (Database db = Database.connect(room.options())) {
        id = db.update(tx -> tx.create(value));
        room.cut();
      }
      room.up();
      try (Database db = Database.connect(room.options())) {
        trial.require(
            db.read(view -> Arrays.equals(view.get(id), value)), "the first commit is lost");
      }
      trial.require(
          !Files.exists(room.nodes.getFirst().root.resolve("found-once.json")),
          "found-once.json is back");
      room.end();
    }
  }
}
