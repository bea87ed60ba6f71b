package dev.keelson.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class SuccessionTest {
  private static final List<String> NODES = List.of("a:1", "b:1", "c:1");
  private static final long NONE = 0;
  private static final long OWN = 7;
  private static final long OTHER = 8;

  private final Succession succession = new Succession(NODES);

  @Test
  void aMinorityOfTheKnownNodesIsNeverFollowedEvenIfTheRestAreDown() {
    succession.onOpened(NODES);
    NODES.forEach(succession::onTried);
    assertThat(succession.objection(OWN, "c:1", OTHER, NODES, 5)).contains("majority");
    assertThat(succession.objection(OWN, "c:1", OTHER, NODES, 5)).contains("majority");
  }

  @Test
  void aMajorityIsFollowedOnceTheRestHaveBeenTried() {
    succession.onOpened(NODES);
    assertThat(succession.objection(OWN, "a:1", OTHER, NODES, 5)).isNotNull();
    assertThat(succession.objection(OWN, "b:1", OTHER, NODES, 5)).isNotNull();
    succession.onTried("c:1");
    assertThat(succession.objection(OWN, "a:1", OTHER, NODES, 5)).isNull();
  }

  @Test
  void twoOtherDatabasesDoNotAddUpToAMajority() {
    succession.onOpened(NODES);
    succession.onTried("c:1");
    assertThat(succession.objection(OWN, "a:1", OTHER, NODES, 5)).isNotNull();
    assertThat(succession.objection(OWN, "b:1", OTHER + 1, NODES, 5)).isNotNull();
  }

  @Test
  void anEmptyDatabaseIsNeverFollowed() {
    succession.onOpened(NODES);
    NODES.forEach(
        node -> assertThat(succession.objection(OWN, node, OTHER, NODES, 0)).contains("empty"));
  }

  @Test
  void aNewClientTakesTheDatabaseThatListsMostOfItsAddresses() {
    assertThat(succession.objection(NONE, "c:1", OTHER, List.of("c:1"), 5)).isNotNull();
    assertThat(succession.objection(NONE, "a:1", OWN, NODES, 5)).isNull();
  }

  @Test
  void aNewClientGoesBackToTheNodeThatServesOnceAllWereAskedAndNoneIsARival() {
    assertThat(succession.objection(NONE, "c:1", OWN, List.of("c:1"), 5)).isNotNull();
    succession.onTried("a:1");
    assertThat(succession.unrivalledOffer()).isNull();
    succession.onTried("b:1");
    assertThat(succession.unrivalledOffer()).isEqualTo("c:1");
    succession.onIdentified("b:1", OTHER);
    assertThat(succession.unrivalledOffer()).isNull();
  }

  @Test
  void aNewClientTakesTheOnlyDatabaseThatAnswersUnlessItsCacheFileHasAnother() {
    assertThat(succession.objection(NONE, "c:1", OTHER, List.of("c:1"), 5)).isNotNull();
    succession.onTried("a:1");
    succession.onTried("b:1");
    assertThat(succession.objection(OWN, "c:1", OTHER, List.of("c:1"), 5)).contains("cache file");
    assertThat(succession.objection(NONE, "c:1", OTHER, List.of("c:1"), 5)).isNull();
  }
}
