package dev.keelson.audit.power;

import dev.keelson.audit.load.Chance;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Cuts before, during and after an operator's commands, on three loaded nodes. */
final class OperatorScenes {
  private static final int OPERATORS_SLOT = 31;

  private final Trial trial;
  private final int rounds;
  private final Room room;
  private final Load load;

  OperatorScenes(Trial trial, int rounds) throws IOException {
    this.trial = trial;
    this.rounds = rounds;
    room = new Room(trial, 3);
    room.up();
    load = new Load(trial, room.options(), Load.Weight.STAGED);
    Chance.sleep(4000);
  }

  /** One node stays dark after the cut, and the operator vouches for the others. */
  void vouch() throws IOException, InterruptedException {
    for (int round = 0; round < rounds && trial.wrongs.isEmpty(); round++) {
      cutSoon();
      List<Machine> back = new ArrayList<>(room.nodes);
      trial.say("node " + back.remove(trial.random.nextInt(3)).slot + " stays dark");
      room.quickenDisks();
      for (Machine node : back) {
        room.start(node);
      }
      for (Machine node : back) {
        Trial.within(30_000, () -> listens(room.addresses.get(room.nodes.indexOf(node))));
      }
      room.must("vouch", Integer.toString(back.get(0).slot), Integer.toString(back.get(1).slot));
      load.check(room.options(), false);
      room.up();
      load.check(room.options(), true);
    }
    end();
  }

  private static boolean listens(String address) {
    try (var _ =
        new Socket(
            InetAddress.ofLiteral("127.0.0.1"),
            Integer.parseInt(address.replaceFirst(".*:", "")))) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * The disks as the cut left them are salvaged: two must give all that was acknowledged, and one a
   * true earlier state.
   */
  void salvage() throws IOException, InterruptedException {
    Path ofOne = room.folder.resolve("one.backup");
    Path ofTwo = room.folder.resolve("two.backup");
    for (int round = 0; round < rounds && trial.wrongs.isEmpty(); round++) {
      cutSoon();
      long acknowledged = load.lastAcknowledged();
      List<String> disks =
          new ArrayList<>(room.nodes.stream().map(node -> node.data().toString()).toList());
      Collections.shuffle(disks, trial.random);
      room.succeed(List.of("salvage", "--out", ofOne.toString(), disks.get(0)));
      room.succeed(List.of("salvage", "--out", ofTwo.toString(), disks.get(0), disks.get(1)));
      room.up();
      load.check(room.options(), true);
      load.checkBackup(ofOne, 0);
      load.checkBackup(ofTwo, acknowledged);
      Files.delete(ofOne);
      Files.delete(ofTwo);
    }
    end();
  }

  /** Cuts while replicas move to a new node, and away from a drained one. */
  void moves() throws IOException, InterruptedException {
    String address = trial.nextAddress();
    Process adding = room.inBackground("add-node", address, "--folder", room.folder.toString());
    if (!Trial.within(30_000, () -> Files.exists(room.folder.resolve("node-4/keelson.toml")))) {
      throw new IOException("add-node made no folder");
    }
    Chance.sleep(1500);
    room.add(4, address);
    cutThrice();
    adding.destroyForcibly();
    load.check(room.options(), true);

    Machine leaving = trial.pick(room.nodes.subList(0, 3));
    try (Admin admin = Admin.connect(room.options())) {
      admin.drainNode(leaving.slot);
    }
    room.leaving = leaving;
    cutThrice();
    room.addresses.remove(room.nodes.indexOf(leaving));
    room.must("drain-node", Integer.toString(leaving.slot), "--folder", room.folder.toString());
    leaving.kill();
    room.nodes.remove(leaving);
    room.cutAt("*", 1000);
    room.up();
    load.check(room.options(), true);
    end();
  }

  /** The power goes the moment that a command says it is done, also on the machine that runs it. */
  void commands() throws IOException, InterruptedException {
    Path files = Files.createDirectory(room.folder.resolve("files"));
    revoke(files.resolve("ann"));
    load.check(room.options(), true);
    load.end();

    Machine operators = new Machine(trial, room.mains, OPERATORS_SLOT, files);
    Path backup = files.resolve("ship.backup");
    room.mains.arm("* write *partial", trial.random.nextInt(8, 16), operators.slot);
    operators.start(room.command("backup", backup.toString()), 256);
    Trial.within(20_000, () -> room.mains.isOff() || !operators.isUp());
    room.cut(operators);
    room.up();
    if (!Files.exists(backup)) {
      writeAndCut(operators, "backup", backup);
    }
    writeAndCut(operators, "export", files.resolve("ship.jsonl"));
    room.nodes.forEach(Machine::kill);
    restore(backup);
    room.end();
  }

  private void revoke(Path credentials) throws IOException {
    room.succeed(
        List.of(
            "credentials",
            "issue",
            "--name",
            "ann",
            "--role",
            "writer",
            "--folder",
            room.folder.toString(),
            "--out",
            credentials.toString()));
    room.shuffleDisks();
    try (Admin admin = Admin.connect(room.options())) {
      admin.revoke("ann");
      room.mains.off();
    }
    room.cut();
    room.up();
    try (Database db = Database.connect(room.options().withCredentials(credentials))) {
      db.read(View::roots);
      trial.require(false, "a revoked name is let in");
    } catch (AccessDeniedException e) {
      trial.say("the revocation has lasted");
    }
  }

  private void writeAndCut(Machine operators, String verb, Path file)
      throws IOException, InterruptedException {
    List<String> command = room.command(verb, file.toString());
    if (operators.start(command, 256).waitFor() != 0) {
      // A partial file whose first sector was lost is not recognised, and the message says to
      // remove it.
      if (!operators.lastWords().contains("is in the way")) {
        throw new IOException(verb + " fails after the cut: " + operators.lastWords());
      }
      Files.delete(Path.of(file + ".partial"));
      operators.start(command, 256).waitFor();
    }
    byte[] whole = Files.readAllBytes(file);
    operators.disk.lose(VolatileDisk.Loss.ALL);
    trial.count("cuts", 1);
    trial.require(
        Files.exists(file) && Arrays.equals(whole, Files.readAllBytes(file)),
        "the file of " + verb + " is lost");
  }

  private void restore(Path backup) throws IOException, InterruptedException {
    Room restored = new Room(trial, 3, "--authority-from", room.folder.toString());
    restored.startEmpty();
    for (int i = 0; i < 2; i++) {
      restored.shuffleDisks();
      Process restoring = restored.inBackground("restore", backup.toString());
      restored.mains.arm("keelson-log sync *", trial.random.nextInt(10, 70), 0);
      restored.cutWithin(10_000);
      restoring.destroyForcibly().waitFor();
      restored.startEmpty();
    }
    restored.must("restore", backup.toString());
    restored.cut();
    restored.up();
    load.check(restored.options().withRehearsal(true), false);
    restored.must("promote", "--unreached-are-gone");
    restored.cut();
    restored.up();
    load.check(restored.options(), false);
    restored.end();
  }

  private void cutSoon() throws IOException {
    room.shuffleDisks();
    Chance.sleep(trial.random.nextInt(500, 2500));
    room.cutAt(trial.pick(NodeScenes.ALL_CALLS), 6000);
  }

  private void cutThrice() throws IOException {
    for (int i = 0; i < 3; i++) {
      room.shuffleDisks();
      room.start();
      room.cutAt(trial.pick(NodeScenes.STORE_CALLS), trial.random.nextInt(4000, 8000));
    }
    room.up();
  }

  private void end() throws IOException, InterruptedException {
    load.end();
    room.end();
  }
}
