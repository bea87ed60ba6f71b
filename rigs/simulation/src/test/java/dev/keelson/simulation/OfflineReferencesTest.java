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
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An offline display never shows an edit's reference without its target. */
class OfflineReferencesTest {
  record Plan(Blob data) {}

  record Article(String code) {}

  record Fitting(Ref<Article> article) {}

  private final Scene scene = new Scene();
  private final User colleague = scene.connect(scene.leader());
  private final Random random = new Random(1);

  @Test
  void aTargetThatIsNewerThanTheViewIsRefusedAndTheViewStays(@TempDir Path folder) {
    Ref<Plan> plan = as(colleague, db -> db.update(tx -> tx.createApart(newPlan())));
    Ref<Article> first = as(colleague, db -> db.update(tx -> tx.createApart(new Article("old"))));
    Ref<Fitting> fitting = as(colleague, db -> db.update(tx -> tx.createApart(new Fitting(first))));
    User laptop =
        scene.connect(scene.leader(), options -> options.withCacheFile(folder.resolve("cache")));
    as(laptop, db -> db.read(view -> List.of(view.get(plan), view.get(first), view.get(fitting))));
    ObjectEditingSession session = as(laptop, Keelson::edit);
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

    Consumer<ObjectTransaction> use = tx -> tx.modify(fitting, _ -> new Fitting(added));
    assertThatThrownBy(() -> laptop.call(_ -> session.write("use", use)))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("newer than the offline view");

    assertThat(laptop.<Fitting>call(_ -> session.offline().get(fitting)).article).isEqualTo(first);
    assertThat(laptop.<Plan>call(_ -> session.offline().get(plan))).isNotNull();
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
