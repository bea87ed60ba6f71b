package dev.keelson.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.MirrorState;
import dev.keelson.protocol.Request.Admin.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Mirror 4 has the only shard whole, and the others are copying it. */
class TakeOverPlanTest {
  private static final List<Integer> SITE = List.of(4, 5, 6);

  private final MirrorState whole = mirror(4, 561, true, false);

  @Test
  void itDoesNotEndBelowWhatMostMirrorsMayHaveConfirmedBeforeTheyRestarted() {
    assertThat(plan(List.of(), whole, mirror(5, 581, false, false), mirror(6, 581, false, false)))
        .isInstanceOfSatisfying(
            TakeOverPlan.Objection.class,
            objection -> assertThat(objection.why()).contains("commit 561", "[5, 6]", "--gone"));
  }

  @Test
  void theOperatorMayGiveThatUp() {
    assertThat(
            plan(List.of(5, 6), whole, mirror(5, 581, false, false), mirror(6, 581, false, false)))
        .isInstanceOf(TakeOverPlan.Ready.class);
  }

  @Test
  void aMinorityHasConfirmedNothing() {
    assertThat(plan(List.of(), whole, mirror(5, 581, false, false), mirror(6, 561, false, false)))
        .isInstanceOf(TakeOverPlan.Ready.class);
  }

  @Test
  void norHaveMirrorsThatAreMakingTheirFirstCopy() {
    assertThat(plan(List.of(), whole, mirror(5, 581, false, true), mirror(6, 581, false, true)))
        .isInstanceOf(TakeOverPlan.Ready.class);
  }

  private static TakeOverPlan plan(List<Integer> gone, MirrorState... site) {
    return TakeOverPlan.unlessMoreWasConfirmed(TakeOverPlan.of(List.of(site)), List.of(site), gone);
  }

  private static MirrorState mirror(int node, long commit, boolean isWhole, boolean hasCaughtUp) {
    return new MirrorState(
        node,
        1,
        MirrorState.Role.MIRROR,
        SITE.stream().map(id -> new Address(id, "far" + id + ":7400")).toList(),
        List.of(new MirrorState.Copies(SITE)),
        0,
        2,
        List.of(new Address(1, "yard:7400")),
        false,
        MirrorState.QUIET_MILLIS,
        500,
        new MirrorState.Held(commit, 1, commit, 0, 0, 1, new long[] {isWhole ? 1 : 0}),
        commit,
        hasCaughtUp);
  }
}
