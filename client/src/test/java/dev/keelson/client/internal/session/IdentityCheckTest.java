package dev.keelson.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class IdentityCheckTest {
  private static final List<String> NODES = List.of("a:1", "b:1", "c:1");
  private static final long NONE = 0;
  private static final long OWN = 7;
  private static final long OTHER = 8;

  private final IdentityCheck identityCheck = new IdentityCheck(NODES);

  @Test
  void aMinorityOfTheKnownNodesIsNeverFollowedEvenIfTheRestAreDown() {
    identityCheck.onOpened(NODES);
    NODES.forEach(identityCheck::onTried);
    assertThat(identityCheck.objection(OWN, "c:1", OTHER, NODES, 5)).contains("majority");
    assertThat(identityCheck.objection(OWN, "c:1", OTHER, NODES, 5)).contains("majority");
  }

  @Test
  void aMajorityIsFollowedOnceTheRestHaveBeenTried() {
    identityCheck.onOpened(NODES);
    assertThat(identityCheck.objection(OWN, "a:1", OTHER, NODES, 5)).isNotNull();
    assertThat(identityCheck.objection(OWN, "b:1", OTHER, NODES, 5)).isNotNull();
    identityCheck.onTried("c:1");
    assertThat(identityCheck.objection(OWN, "a:1", OTHER, NODES, 5)).isNull();
  }

  @Test
  void twoOtherDatabasesDoNotAddUpToAMajority() {
    identityCheck.onOpened(NODES);
    identityCheck.onTried("c:1");
    assertThat(identityCheck.objection(OWN, "a:1", OTHER, NODES, 5)).isNotNull();
    assertThat(identityCheck.objection(OWN, "b:1", OTHER + 1, NODES, 5)).isNotNull();
  }

  @Test
  void anEmptyDatabaseIsNeverFollowed() {
    identityCheck.onOpened(NODES);
    NODES.forEach(
        node -> assertThat(identityCheck.objection(OWN, node, OTHER, NODES, 0)).contains("empty"));
  }

  @Test
  void aNewClientTakesTheDatabaseThatListsMostOfItsAddresses() {
    assertThat(identityCheck.objection(NONE, "c:1", OTHER, List.of("c:1"), 5)).isNotNull();
    assertThat(identityCheck.objection(NONE, "a:1", OWN, NODES, 5)).isNull();
  }

  @Test
  void aNewClientGoesBackToTheNodeThatServesOnceAllWereAskedAndNoneIsARival() {
    assertThat(identityCheck.objection(NONE, "c:1", OWN, List.of("c:1"), 5)).isNotNull();
    identityCheck.onTried("a:1");
    assertThat(identityCheck.unrivalledOffer()).isNull();
    identityCheck.onTried("b:1");
    assertThat(identityCheck.unrivalledOffer()).isEqualTo("c:1");
    identityCheck.onIdentified("b:1", OTHER);
    assertThat(identityCheck.unrivalledOffer()).isNull();
  }

  @Test
  void aNewClientTakesTheOnlyDatabaseThatAnswersUnlessItsCacheFileHasAnother() {
    assertThat(identityCheck.objection(NONE, "c:1", OTHER, List.of("c:1"), 5)).isNotNull();
    identityCheck.onTried("a:1");
    identityCheck.onTried("b:1");
    assertThat(identityCheck.objection(OWN, "c:1", OTHER, List.of("c:1"), 5))
        .contains("cache file");
    assertThat(identityCheck.objection(NONE, "c:1", OTHER, List.of("c:1"), 5)).isNull();
  }
}
