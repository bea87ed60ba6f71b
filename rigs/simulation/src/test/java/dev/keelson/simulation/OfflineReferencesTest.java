package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.objects.Blob;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.simulation.Scene.User;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An offline display never shows an edit's reference without its target. */
class OfflineReferencesTest {
  record Plan(Blob data) {}

  record Article(String code) {}

  record Fitting(Ref<Article> article) {}

  private static final Duration AGE = Duration.ofMinutes(1);

  private final Scene scene = new Scene();
  private final User colleague = scene.connect(scene.leader());
  private final Random random = new Random(1);

  private final Ref<Plan> plan = as(colleague, db -> db.update(tx -> tx.createApart(newPlan())));
  private final Ref<Article> first =
      as(colleague, db -> db.update(tx -> tx.createApart(new Article("old"))));
  private final Ref<Fitting> fitting =
      as(colleague, db -> db.update(tx -> tx.createApart(new Fitting(first))));

  private final User laptop;
  private final ObjectEditingSession session;

  OfflineReferencesTest(@TempDir Path folder) {
    laptop =
        scene.connect(scene.leader(), options -> options.withCacheFile(folder.resolve("cache")));
    as(laptop, db -> db.read(view -> List.of(view.get(plan), view.get(first), view.get(fitting))));
    session = as(laptop, Keelson::edit);
  }

  @Test
  void aTargetThatIsNewerThanTheViewIsRefusedAndTheViewStays() {
    Consumer<ObjectTransaction> use = useOf(readANewArticleAndLoseTheCluster());

    assertThatThrownBy(() -> laptop.call(_ -> session.write("use", use)))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("newer than the offline view");

    assertThat(laptop.<Fitting>call(_ -> session.offline().get(fitting)).article).isEqualTo(first);
    assertThat(laptop.<Plan>call(_ -> session.offline().get(plan))).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "A read does not wait for a picture that has the new object",
      withExceptions = UnavailableException.class)
  void aTargetThatWasReadJustBeforeTheCutCanBeUsed() {
    Consumer<ObjectTransaction> use = useOf(readANewArticleAndLoseTheCluster());

    laptop.call(_ -> session.write("use", use));
  }

  @Test
  @ExpectedToFail(
      value = "The edit needs no node, so it moves the view to a commit that is not whole",
      withExceptions = PlanUnreadable.class)
  void aRecentEditOfSuchATargetLeavesTheRestReadable() {
    laptop.call(_ -> session.readRecent(AGE, view -> view.get(fitting)));
    Consumer<ObjectTransaction> use = useOf(readANewArticleAndLoseTheCluster());

    laptop.call(_ -> session.writeRecent(AGE, "use", use));

    try {
      laptop.call(_ -> session.offline().get(plan));
    } catch (UnavailableException e) {
      throw new PlanUnreadable();
    }
  }

  static final class PlanUnreadable extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  /** The plan changes with it, and its new value is still to come. */
  private Ref<Article> readANewArticleAndLoseTheCluster() {
    as(colleague, db -> db.write(tx -> tx.put(plan, newPlan())));
    as(laptop, db -> db.read(view -> view.get(first)));
    scene.world.run(SECONDS / 4);
    Ref<Article> added =
        as(
            colleague,
            db ->
                db.update(
                    tx -> {
                      tx.put(plan, newPlan());
                      return tx.create(new Article("new"), first);
                    }));
    as(laptop, db -> db.read(view -> view.get(added)));
    scene.cluster.machines().forEach(machine -> machine.crash());
    while (laptop.call(Database::isOnline)) {
      scene.world.run(SECONDS);
    }
    return added;
  }

  private Consumer<ObjectTransaction> useOf(Ref<Article> article) {
    return tx -> tx.modify(fitting, _ -> new Fitting(article));
  }

  private Plan newPlan() {
    byte[] bytes = new byte[10_000];
    random.nextBytes(bytes);
    return new Plan(Blob.of(bytes));
  }

  private static <T> T as(User user, Function<Keelson, T> call) {
    return user.call(db -> call.apply(Keelson.of(db)));
  }
}
