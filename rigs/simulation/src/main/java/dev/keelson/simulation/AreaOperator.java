package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.LockedException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.Client;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Areas.Right;
import dev.keelson.protocol.Ids;
import dev.keelson.simulation.AreaModel.Ship;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates areas, and grants and withdraws rights, with the calls and the notes of {@code keelson
 * area}. It tells the {@link AreaModel} what it asks for, and audits the database against that.
 */
final class AreaOperator {
  private final World world;
  private final Cluster cluster;
  private final TwoSites sites;
  private final AreaModel model;

  /** Those of the cluster's folder, by area and grantee. */
  private final Map<List<String>, Areas.Withdrawal> notes = new LinkedHashMap<>();

  /** One that is noted, and that the cluster has not answered. */
  private Areas.@Nullable Withdrawal unanswered;

  private Workstation workstation;
  private boolean isWorking;
  private boolean isResting = true;

  AreaOperator(Cluster cluster, TwoSites sites, AreaModel model) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.sites = sites;
    this.model = model;
    workstation = cluster.addWorkstation();
  }

  void found() {
    call(
        () -> {
          launch(AreaModel.OUTSIDE);
          for (int i = 0; i < 2; i++) {
            launch(world.pick(AreaModel.AREAS));
          }
          return 0;
        });
  }

  void start() {
    isWorking = true;
    isResting = false;
    long pauseMicros = world.spread(200 * MILLIS, 3 * SECONDS);
    workstation.start(
        "operator",
        () -> {
          while (isWorking) {
            command();
            workstation.sleep(world.spread(MILLIS, pauseMicros));
          }
          isResting = true;
        });
  }

  /** Lets the last command finish. */
  void stop() {
    isWorking = false;
    world.await(
        Cluster.PATIENCE_MICROS, () -> isResting, () -> "a command hangs. " + cluster.describe());
  }

  /** Ends the last command wherever it is, and returns the notes. */
  List<Areas.Withdrawal> crash() {
    workstation.crash();
    workstation = cluster.addWorkstation();
    isResting = true;
    return List.copyOf(notes.values());
  }

  /** Checks the rights that a take-over has left, and finds out what it has lost. */
  void lookAround() {
    call(
        () ->
            insist(
                admin -> {
                  long commit = admin.database().history().newest();
                  Areas areas = admin.describe().scope().areas();
                  model.setShards(areas);
                  if (unanswered instanceof Areas.Withdrawal(String area, Areas.Grant left, _)) {
                    model.limit(left.group(), area, left.right(), commit);
                    unanswered = null;
                  }
                  for (String area : AreaModel.AREAS) {
                    for (String grantee : AreaModel.GRANTEES) {
                      Right right = rightIn(areas, area, grantee);
                      demand(
                          model.allows(grantee, area, right),
                          "the right of %s to %s is %s".formatted(grantee, area, right));
                      model.onSet(grantee, area, right, commit);
                    }
                  }
                  for (Ship ship : model.ships()) {
                    if (admin.database().read(view -> view.get(ship.parts().getFirst())) == null) {
                      world.trace().note("operator", "area ships lost", ship.area());
                      model.remove(ship);
                    }
                  }
                  return 0;
                }));
  }

  /** Changes each ship's objects, but for those that a group may hold. Returns the commit. */
  long stamp() {
    long now = world.nowMicros();
    try {
      return call(() -> insist(admin -> admin.database().write(tx -> stampAll(tx, now))));
    } catch (LockedException e) {
      throw new Violation("areas", "a lock or a claim has outlasted its right: " + e.getMessage());
    }
  }

  private void stampAll(Transaction tx, long micros) {
    for (Ship ship : model.ships()) {
      Stream<Long> free =
          AreaModel.GROUPS.stream()
              .filter(group -> model.lacksSince(micros, group, ship.area(), Right.WRITE))
              .map(ship.berths()::get);
      Stream.concat(ship.parts().stream(), free)
          .forEach(id -> tx.overwrite(id, AreaModel.value(ship.area(), "stamp" + micros)));
    }
  }

  /** Checks where each object lies, and who made each commit. */
  void audit(Map<String, String> groupsByName) {
    call(
        () ->
            insist(
                admin -> {
                  try (Snapshot snapshot = admin.database().snapshot()) {
                    snapshot.scan(this::checkPlace);
                  }
                  var history = admin.database().history();
                  history
                      .commitsAfter(history.oldest())
                      .forEach(one -> checkRight(one, groupsByName.getOrDefault(one.author(), "")));
                  return 0;
                }));
  }

  private void checkPlace(long id, byte[] value) {
    for (String meant :
        Ids.isRootPage(Ids.page(id)) ? List.<String>of() : AreaModel.areasIn(value)) {
      demand(
          meant.equals(model.areaOf(id)),
          "object %d is meant for %s, and lies in %s: %s"
              .formatted(id, meant, model.areaOf(id), new String(value, StandardCharsets.UTF_8)));
      world.trace().count("area objects audited", 1);
    }
  }

  private void checkRight(Commit commit, String group) {
    for (long id : group.isEmpty() ? List.<Long>of() : commit.written()) {
      demand(
          !model.lackedAt(commit.number(), group, model.areaOf(id), Right.WRITE),
          "%s has changed %s without the right: %s".formatted(group, model.areaOf(id), commit));
    }
  }

  private void command() {
    String area = world.pick(AreaModel.AREAS);
    if (model.hasShip(area)) {
      String grantee = world.chance(0.1) ? Areas.EVERYONE : world.pick(AreaModel.GROUPS);
      Right right = world.pick(List.of(Right.NONE, Right.READ, Right.WRITE, Right.WRITE));
      grant(area, new Areas.Grant(grantee, right));
    } else if (world.chance(0.3)) {
      launch(area);
    }
  }

  private void launch(String area) {
    boolean isOutside = area.equals(AreaModel.OUTSIDE);
    if (!isOutside) {
      run(
          admin -> {
            admin.createArea(area);
            model.setShards(admin.describe().scope().areas());
          });
    }
    model.add(
        retry(
            () -> {
              ClientOptions options = isOutside ? options() : options().withArea(area);
              try (Database db = Client.connect(options, workstation)) {
                return db.update(tx -> newShip(tx, area));
              }
            }));
    world.trace().note("operator", "area ships launched", area);
    for (String group : AreaModel.GROUPS) {
      if (!isOutside && world.chance(0.6)) {
        grant(area, new Areas.Grant(group, Right.WRITE));
      }
    }
  }

  private static Ship newShip(Transaction tx, String area) {
    Supplier<Long> create = () -> tx.create(AreaModel.value(area, "new"));
    Map<String, Long> berths = new TreeMap<>();
    AreaModel.GROUPS.forEach(group -> berths.put(group, create.get()));
    Ship ship = new Ship(area, Stream.generate(create).limit(3).toList(), berths);
    tx.setRoot(AreaModel.tag(area), ship.parts().getFirst());
    return ship;
  }

  /** A right is sometimes raised without the folder, which leaves an older note standing. */
  private void grant(String area, Areas.Grant grant) {
    var change = new Areas.Withdrawal(area, grant);
    boolean hasFolder = world.chance(0.6);
    run(
        admin -> {
          model.onAsking(grant.group(), area, grant.right(), admin.database().history().newest());
          boolean lowers = admin.describe().scope().areas().lack(change);
          world.trace().note("operator", lowers ? "area withdrawals" : "area grants", area, grant);
          if (lowers) {
            note(admin, change);
            unanswered = change;
          }
          admin.grant(area, grant);
          model.onSet(grant.group(), area, grant.right(), admin.database().history().newest());
          unanswered = null;
          if (lowers || (hasFolder && notes.containsKey(List.of(area, grant.group())))) {
            note(admin, change);
          }
        });
    if (!sites.second().isEmpty() && world.chance(0.3)) {
      try (AdminClient admin = AdminClient.connect(options(), workstation)) {
        if (admin.awaitSecondSite()) {
          model.onMirrored();
        }
      } catch (UnavailableException | OverloadedException e) {
        world.trace().note("operator", "area commands unconfirmed");
      }
    }
  }

  private void note(AdminClient admin, Areas.Withdrawal change) {
    long commit = admin.database().history().newest();
    long serial =
        admin.describe().scope().areas().named(change.area()).orElseThrow().serialAt(commit);
    notes.put(
        List.of(change.area(), change.left().group()),
        new Areas.Withdrawal(change.area(), change.left(), serial));
  }

  private static Right rightIn(Areas areas, String area, String grantee) {
    return areas.named(area).map(found -> found.ownRightOf(grantee)).orElse(Right.NONE);
  }

  private <T> T call(Supplier<T> task) {
    return workstation.call(task);
  }

  private void run(Consumer<AdminClient> command) {
    insist(
        admin -> {
          command.accept(admin);
          return 0;
        });
  }

  private <T> T insist(Function<AdminClient, T> command) {
    return retry(
        () -> {
          try (AdminClient admin = AdminClient.connect(options(), workstation)) {
            return command.apply(admin);
          }
        });
  }

  private <T> T retry(Supplier<T> command) {
    while (true) {
      try {
        return command.get();
      } catch (UnavailableException | OverloadedException | InDoubtException e) {
        world.trace().note("operator", "area commands repeated", String.valueOf(e.getMessage()));
        workstation.sleep(100 * MILLIS);
      }
    }
  }

  private ClientOptions options() {
    return TwoSites.optionsFor(sites.main())
        .withName("operator")
        .withCacheBytes(1 << 22)
        .withTimeout(Duration.ofSeconds(3));
  }

  private static void demand(boolean holds, String complaint) {
    if (!holds) {
      throw new Violation("areas", complaint);
    }
  }
}
