package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.SiteMachine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Workstation;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Workstations read more large values at once than their site node has memory for. */
final class SiteMemoryTest {
  private static final long ROUND_TRIP = 40 * MILLIS;
  private static final int MEMORY_BYTES = 8 << 20;

  private final Scene scene =
      new Scene(Conditions.CALM, Tuning.forHeap(1 << 29), cluster -> cluster.found(1, 1, 1));
  private final SiteMachine site = scene.cluster.addSiteMachine("site-far", MEMORY_BYTES);
  private final User headOffice = scene.connect(scene.leader());
  private final List<byte[]> meshes = Stream.generate(this::randomMesh).limit(24).toList();
  private final long[] ids =
      meshes.stream()
          .mapToLong(mesh -> headOffice.<Long>call(db -> db.update(tx -> tx.create(mesh))))
          .toArray();
  private List<User> frozenByFirstValue = List.of();
  private long answeredBytes;
  private long mostCachedBytes;

  SiteMemoryTest() {
    scene.order(scene.leader(), new Request.Admin.AddSite(site.address()));
    scene.cluster.moveAway(site.host(), ROUND_TRIP);
    site.start();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onSiteAnswer(Workstation workstation, Request request, Answer answer) {
            mostCachedBytes = Math.max(mostCachedBytes, site.report().memoryBytes());
            if (answer.reply() instanceof Reply.Pages reply) {
              reply.pages().stream()
                  .flatMap(page -> page.versions().stream())
                  .forEach(version -> answeredBytes += version.bytes().length);
            }
            if (answeredBytes > 0) {
              frozenByFirstValue.forEach(user -> user.workstation.program().freeze());
              frozenByFirstValue = List.of();
            }
          }
        });
  }

  @Test
  void aPageThatIsInUseKeepsNoMoreValuesThanFit() {
    assertThat(startRead(engineer()).get()).containsExactlyElementsOf(meshes);

    assertThat(mostCachedBytes).isLessThanOrEqualTo(MEMORY_BYTES + Limits.FETCH_BYTES);
  }

  @Test
  void answersDoNotPileUpForWorkstationsThatTakeNone() {
    List<User> office = Stream.generate(this::engineer).limit(3).toList();
    var reads = office.stream().map(this::startRead).toList();
    frozenByFirstValue = office;

    scene.world.run(2 * SECONDS);

    assertThat(answeredBytes).isLessThanOrEqualTo(20 << 20);
    office.forEach(user -> user.workstation.program().thaw());
    reads.forEach(read -> assertThat(read.get()).containsExactlyElementsOf(meshes));
  }

  @Test
  void aWorkstationThatTakesNoAnswersHoldsUpNoColleague() {
    User ann = engineer();
    User bob = engineer();
    var _ = startRead(ann);
    frozenByFirstValue = List.of(ann);
    scene.await("first value", () -> answeredBytes > 0);
    List<Reply> direct = scene.repliesTo(Request.Fetch.class, bob.workstation::equals);

    assertThat(startRead(bob).get()).containsExactlyElementsOf(meshes);

    assertThat(direct).isEmpty();
  }

  private Supplier<List<byte @Nullable []>> startRead(User user) {
    return user.start(db -> db.read(view -> view.getMany(ids)));
  }

  private User engineer() {
    int before = site.report().workstations();
    User user = scene.connect(scene.leader(), options -> options.withCacheBytes(256 << 20));
    scene.cluster.moveAway(user.workstation, ROUND_TRIP);
    scene.await("use of the site node", () -> site.report().workstations() > before);
    return user;
  }

  private byte[] randomMesh() {
    byte[] mesh = new byte[1 << 20];
    scene.world.random().nextBytes(mesh);
    return mesh;
  }
}
