package dev.keelson.simulation.model;

import static dev.keelson.simulation.model.PullModel.BUSY;
import static dev.keelson.simulation.model.PullModel.QUIET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.model.PullModel.Omission;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PullModelTest {
  private static final List<Integer> COMMITS = List.of(BUSY | QUIET, BUSY);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noStaleOrMixedReadIsReached(boolean isUpdate) {
    PullModel model = new PullModel(COMMITS, isUpdate, Omission.NONE);
    assertThat(model.search()).isNull();
    assertThat(model.commitsAfterPulls()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void eachRuleIsNeeded(Omission omission) {
    boolean isUpdate = omission == Omission.UPDATE_ASKS_AFTER_ITS_BODY;
    assertThat(new PullModel(COMMITS, isUpdate, omission).search()).isNotNull();
  }
}
