package dev.keelson.audit.power;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code keelson audit power} command. */
@Command(
    name = "power",
    description =
        "Cut the power of all nodes at chosen calls. Needs gcc. Exits with 1 if anything is lost.",
    showDefaultValues = true,
    sortOptions = false)
public final class PowerCuts implements Callable<Integer> {
  enum Scene {
    FOUNDING,
    SMALL,
    HEAVY,
    ONE,
    WIPED,
    FOUR,
    SIX,
    BULK,
    VOUCH,
    SALVAGE,
    MOVES,
    COMMANDS,
    SESSION
  }

  @Parameters(
      index = "0",
      paramLabel = "FOLDER",
      description = "A new folder. It keeps the disks and logs of a scene that fails.")
  Path folder = Path.of("");

  @Parameters(index = "1..*", arity = "0..*", paramLabel = "SCENE", description = "Those to run.")
  List<Scene> scenes = List.of(Scene.values());

  @Option(names = "--port", description = "The first of " + Trial.PORTS + " ports.")
  int port = 7900;

  @Option(names = "--rounds", description = "Rounds of cuts in a scene.")
  int rounds = 3;

  @Option(
      names = "--seed",
      description = "Fixes the choice of cuts, but not the load or the timing.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(
      names = "--break-fsync",
      paramLabel = "WHERE",
      description = "ALL or FOLDERS. The run must then fail.")
  Mains.BrokenFsync brokenFsync = Mains.BrokenFsync.NONE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Trial trial = new Trial(Files.createDirectory(folder).toRealPath(), seed, port, brokenFsync);
    trial.say("seed " + seed);
    for (Scene scene : scenes) {
      if (trial.wrongs.isEmpty()) {
        trial.say("scene " + scene);
        try {
          play(scene, trial);
        } catch (IOException | RuntimeException e) {
          trial.require(false, scene + ": " + e + " " + Arrays.toString(e.getStackTrace()));
        }
      }
    }
    System.out.println("Reached: " + trial.counts);
    System.out.println(trial.wrongs.isEmpty() ? "PASS" : "FAIL");
    return trial.wrongs.isEmpty() ? 0 : 1;
  }

  private void play(Scene scene, Trial trial) throws IOException, InterruptedException {
    NodeScenes nodes = new NodeScenes(trial, rounds);
    switch (scene) {
      case FOUNDING -> nodes.founding();
      case SMALL -> nodes.underLoad(3, Load.Weight.LIGHT, false);
      case HEAVY -> nodes.underLoad(3, Load.Weight.STAGED, false);
      case ONE -> nodes.underLoad(1, Load.Weight.STAGED, false);
      case WIPED -> nodes.underLoad(3, Load.Weight.STAGED, true);
      case FOUR -> nodes.underLoad(4, Load.Weight.STAGED, true);
      case SIX -> nodes.underLoad(6, Load.Weight.STAGED, true);
      case BULK -> nodes.bulk();
      case VOUCH -> new OperatorScenes(trial, rounds).vouch();
      case SALVAGE -> new OperatorScenes(trial, rounds).salvage();
      case MOVES -> new OperatorScenes(trial, rounds).moves();
      case COMMANDS -> new OperatorScenes(trial, rounds).commands();
      case SESSION -> SessionScene.play(trial, rounds);
    }
  }
}
