package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.Client;
import dev.keelson.protocol.Areas.Right;
import dev.keelson.simulation.AreaModel.Ship;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Somebody of the firm or of a group, with a cache file and a session file. They try every area,
 * whatever their rights, and check each result against the {@link AreaModel}.
 */
final class AreaMember {
  private enum Step {
    READ,
    UPDATE,
    EDIT,
    SAVE,
    DISCARD,
    RESTART,
    ROOTS,
    LOG,
    SCAN,
    WATCH,
    LOCK,
    CLAIM
  }

  private final World world;
  private final TwoSites sites;
  private final AreaModel model;
  private final Workstation workstation;
  private final String name;

  /** Empty for the firm. */
  private final String group;

  private final Path cacheFile;
  private final Path workFile;
  private final Menu<Step> steps;

  /** See {@link Seat#keep}. */
  private final List<Object> kept = new ArrayList<>();

  /** The labels of the edits that the session must list. */
  private final List<String> unsaved = new ArrayList<>();

  /** By watched ship, the last version that was reported of its first part. */
  private final Map<Ship, Long> watched = new HashMap<>();

  private @Nullable Database db;
  private @Nullable EditingSession session;
  private @Nullable String home;
  private boolean isSaveInDoubt;
  private int changes;
  private boolean isWorking;
  private boolean isResting = true;

  AreaMember(
      Cluster cluster,
      TwoSites sites,
      AreaModel model,
      CacheFiles files,
      String name,
      String group) {
    this.world = cluster.world();
    this.sites = sites;
    this.model = model;
    this.name = name;
    this.group = group;
    workstation = cluster.addWorkstation();
    cacheFile = files.create();
    workFile = files.create();
    steps =
        new Menu<>(
            world,
            Step.values(),
            step ->
                switch (step) {
                  case EDIT -> 8;
                  case READ, UPDATE -> 5;
                  case SAVE -> 2;
                  default -> 1;
                });
  }

  Workstation workstation() {
    return workstation;
  }

  void start() {
    isWorking = true;
    isResting = false;
    workstation.start(
        name,
        () -> {
          while (isWorking) {
            Step step = db == null ? Step.RESTART : steps.next();
            try {
              take(step);
            } catch (KeelsonException e) {
              onRefusal(e);
            }
            checkEdits();
            workstation.sleep(world.spread(5 * MILLIS, 400 * MILLIS));
          }
          isResting = true;
        });
  }

  /** Returns whether the last step has ended. */
  boolean rest() {
    isWorking = false;
    return isResting;
  }

  /** Lets go of the files. */
  void leave() {
    workstation.crash();
    if (db != null) {
      db.close();
    }
  }

  private void take(Step step) {
    Ship ship = pickShip();
    switch (step) {
      case READ -> read(ship);
      case UPDATE -> update(draw(ship));
      case EDIT -> edit(draw(ship));
      case SAVE -> save();
      case DISCARD -> {
        if (!session().edits().isEmpty() && !isSaveInDoubt) {
          discard(world.pick(session().edits()));
        }
      }
      case RESTART -> restart();
      case ROOTS -> look("a root", () -> db().read(View::roots).keySet().stream());
      case LOG -> look("the log", this::lastMessages);
      case SCAN -> look("a scan", this::scanned);
      case WATCH -> watch(ship);
      case LOCK -> hold(ship, id -> kept.add(db().lock(id)));
      case CLAIM -> hold(ship, id -> db().claim("claim " + changes++, id));
    }
  }

  /** Mostly one that may be changed. */
  private Ship pickShip() {
    List<Ship> own = model.ships().stream().filter(ship -> has(ship.area(), Right.WRITE)).toList();
    return world.pick(own.isEmpty() || world.chance(0.3) ? model.ships() : own);
  }

  private AreaChange draw(Ship ship) {
    return AreaChange.draw(world, ship, pickShip(), !group.isEmpty(), home, name + changes++);
  }

  private void read(Ship ship) {
    long began = world.nowMicros();
    long part = world.pick(ship.parts());
    byte[] value = judge(List.of(ship.area()), Right.READ, () -> db().read(view -> view.get(part)));
    demand(
        value != null || model.mayHaveLostCommitsSince(began), "finds no part of " + ship.area());
  }

  private void update(AreaChange change) {
    note("area updates", change.label());
    judge(AreaModel.areasIn(change.label()), Right.WRITE, () -> db().write(change.body()));
  }

  private void hold(Ship ship, LongFunction<Object> call) {
    if (ship.berths().get(group) instanceof Long berth) {
      judge(List.of(ship.area()), Right.WRITE, () -> call.apply(berth));
      note("area locks and claims", ship.area());
    }
  }

  /** Makes a call that needs a right to each of these areas, and checks whether it is denied. */
  private <T extends @Nullable Object> T judge(List<String> areas, Right right, Supplier<T> call) {
    long began = world.nowMicros();
    try {
      T result = call.get();
      for (String area : areas) {
        demand(
            !model.lacksSince(began, group, area, right)
                || (result == null && model.mayHaveLostCommitsSince(began)),
            "may %s %s without the right".formatted(right, area));
      }
      return result;
    } catch (AccessDeniedException e) {
      demand(
          !areas.stream().allMatch(area -> model.hasSince(began, group, area, right)),
          "is denied the right to %s %s: %s".formatted(right, areas, e.getMessage()));
      note("area denials", areas);
      throw e;
    }
  }

  private void look(String source, Supplier<Stream<String>> texts) {
    long began = world.nowMicros();
    for (String area : texts.get().flatMap(text -> AreaModel.areasIn(text).stream()).toList()) {
      demand(
          !model.lacksSince(began, group, area, Right.READ),
          "learns of %s from %s".formatted(area, source));
    }
  }

  private Stream<String> lastMessages() {
    return messagesAfter(Math.max(db().history().oldest(), db().history().newest() - 30));
  }

  private Stream<String> messagesAfter(long after) {
    return db().history().commitsAfter(after).map(commit -> commit.message() + commit.edits());
  }

  private Stream<String> scanned() {
    List<String> areas = new ArrayList<>();
    try (Snapshot snapshot = db().snapshot()) {
      snapshot.scan((_, value) -> areas.addAll(AreaModel.areasIn(value)));
    }
    return areas.stream().map(AreaModel::tag);
  }

  private void watch(Ship ship) {
    long part = ship.parts().getFirst();
    if (!watched.containsKey(ship)) {
      db().read(view -> view.get(part));
      kept.add(db().watch(new long[] {part}, news -> watched.put(ship, news.getLast().version())));
      watched.putIfAbsent(ship, 0L);
    }
  }

  private void edit(AreaChange change) {
    resolve();
    note("area edits tried", change.label());
    session().write(change.label(), change.body());
    unsaved.add(change.label());
    note(db().isOnline() ? "area edits" : "area edits offline", change.label());
  }

  private void save() {
    resolve();
    for (var clashes = session().clashes(); !clashes.isEmpty(); clashes = session().clashes()) {
      if (clashes.getFirst().isSavedCopy() || world.chance(0.2)) {
        discard(clashes.getFirst().edit());
      } else {
        session().keepMine(clashes.getFirst());
      }
    }
    List<String> areas = AreaModel.areasIn(String.join("", unsaved));
    if (!unsaved.isEmpty()) {
      try {
        if (areas.stream().allMatch(this::mustKeepEdits)) {
          judge(areas, Right.WRITE, session()::save);
        } else {
          session().save();
        }
      } catch (InDoubtException e) {
        isSaveInDoubt = true;
        throw e;
      }
      note("area saves", unsaved);
      unsaved.clear();
    }
  }

  private void resolve() {
    if (isSaveInDoubt) {
      Outcome outcome = session().resolve();
      isSaveInDoubt = false;
      note("area saves resolved", outcome);
      if (outcome instanceof Outcome.Committed) {
        unsaved.clear();
      } else if (outcome instanceof Outcome.Unknown) {
        discardAll();
      }
    }
  }

  private void discard(EditingSession.Edit edit) {
    try {
      session().discard(edit).forEach(gone -> unsaved.remove(gone.label()));
    } catch (KeelsonException e) {
      throw violation("cannot discard \"%s\": %s".formatted(edit.label(), e));
    }
    note("area edits discarded", edit.label());
  }

  private void discardAll() {
    while (!session().edits().isEmpty()) {
      discard(session().edits().getFirst());
    }
  }

  /** An edit that resolves a clash has no label of ours. */
  private void checkEdits() {
    if (session != null && !isSaveInDoubt) {
      List<String> listed =
          session.edits().stream()
              .map(EditingSession.Edit::label)
              .filter(label -> label.startsWith("<<"))
              .toList();
      demand(listed.equals(unsaved), "lists the edits %s, and not %s".formatted(listed, unsaved));
    }
  }

  /** Ends the program and starts it again, perhaps for another area. */
  private void restart() {
    if (db != null) {
      db.close();
    }
    db = null;
    session = null;
    watched.clear();
    String area = pickShip().area();
    home = area.equals(AreaModel.OUTSIDE) || world.chance(0.6) ? null : area;
    note("area restarts", name, String.valueOf(home));
    ClientOptions options =
        TwoSites.optionsFor(Stream.concat(sites.main().stream(), sites.second().stream()).toList())
            .withName(name)
            .withCacheBytes(1 << 22)
            .withCacheFile(cacheFile)
            .withTimeout(Duration.ofMillis(world.spread(1000, 5000)));
    Database connected =
        Client.connect(home == null ? options : options.withArea(home), workstation);
    db = connected;
    session();
  }

  /**
   * With no faults and no change of rights under way, all that is granted must work and nothing
   * else.
   *
   * @param stamp a commit that has changed each ship's parts
   */
  void answerRollCall(long stamp) {
    if (db == null) {
      insist(this::restart);
    }
    for (Ship ship : model.ships()) {
      boolean mayRead = has(ship.area(), Right.READ);
      long part = ship.parts().getFirst();
      insistUnlessDenied(() -> read(ship));
      insistUnlessDenied(
          () ->
              judge(
                  List.of(ship.area()),
                  Right.WRITE,
                  () -> db().write(tx -> tx.overwrite(part, AreaModel.value(ship.area(), name)))));
      demand(mayRead || !isCached(part), "still has %s in the cache".formatted(ship.area()));
      insist(
          () ->
              demand(
                  db().read(View::roots).containsKey(AreaModel.tag(ship.area())) == mayRead,
                  "has the wrong roots for " + ship.area()));
      for (int waits = 0; watched.get(ship) instanceof Long version; waits++) {
        if (mayRead ? version >= stamp : version == Watch.Change.DENIED) {
          note(mayRead ? "area watches that went on" : "area watches denied", ship.area());
          break;
        }
        demand(
            waits < 300, "has a watch of %s that is stuck at %d".formatted(ship.area(), version));
        workstation.sleep(100 * MILLIS);
      }
    }
    insist(() -> look("the log", () -> messagesAfter(stamp - 1)));
    if (world.chance(0.6)) {
      saveWhatIsAllowed();
    }
  }

  private void saveWhatIsAllowed() {
    insist(this::session);
    insist(this::resolve);
    for (EditingSession.Edit edit : session().edits()) {
      boolean isAllowed =
          AreaModel.areasIn(edit.label()).stream()
              .allMatch(area -> mustKeepEdits(area) && has(area, Right.WRITE));
      if (!isAllowed && unsaved.contains(edit.label())) {
        discard(edit);
      }
    }
    insist(this::save);
    checkEdits();
  }

  /** That a group may not get its edits into an area that was created again is a known issue. */
  private boolean mustKeepEdits(String area) {
    return model.hasShip(area) && (group.isEmpty() || !model.wasLost(area));
  }

  private boolean isCached(long id) {
    try {
      return db().offline().get(id) != null;
    } catch (UnavailableException | AccessDeniedException e) {
      return false;
    }
  }

  private void insist(Runnable call) {
    for (int tries = 1; ; tries++) {
      try {
        call.run();
        return;
      } catch (KeelsonException e) {
        demand(tries < 10, "keeps failing without a fault: " + e);
        onRefusal(e);
        workstation.sleep(300 * MILLIS);
      }
    }
  }

  /** For a call that {@link #judge} checks. */
  private void insistUnlessDenied(Runnable call) {
    insist(
        () -> {
          try {
            call.run();
          } catch (AccessDeniedException e) {
            onRefusal(e);
          }
        });
  }

  private boolean has(String area, Right right) {
    return model.hasSince(Long.MAX_VALUE, group, area, right);
  }

  private Database db() {
    return Objects.requireNonNull(db);
  }

  private EditingSession session() {
    if (session == null) {
      try {
        session = db().edit(workFile);
      } catch (UnavailableException | OverloadedException e) {
        throw e;
      } catch (KeelsonException e) {
        throw violation("cannot open the session with %s: %s".formatted(unsaved, e));
      }
      kept.add(session);
    }
    return session;
  }

  /** After a take-over, a refusal may ask to open the session again. */
  private void onRefusal(KeelsonException refusal) {
    note("area calls refused", refusal);
    boolean asksToReopen =
        refusal instanceof DatabaseReplacedException
            || String.valueOf(refusal.getMessage()).contains("Open the session again");
    if (asksToReopen && session != null) {
      checkEdits();
      session.close();
      session = null;
    }
  }

  private void note(String what, Object... details) {
    world.trace().note(workstation, what, details);
  }

  private void demand(boolean holds, String complaint) {
    if (!holds) {
      throw violation(complaint);
    }
  }

  private Violation violation(String complaint) {
    return new Violation("areas", "%s (%s) %s".formatted(name, workstation, complaint));
  }
}
