package dev.keelson.simulation.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.model.DeferralModel.Omission;
import dev.keelson.simulation.model.DeferralModel.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Searches every three transactions over two objects. */
class DeferralModelTest {
  private static final int OBJECTS = 2;

  @Test
  void everyRunSeesAStateOfTheFinalOrder() {
    assertThat(violation(Omission.NONE)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void eachRuleIsNeeded(Omission omission) {
    assertThat(violation(omission)).isPresent();
  }

  private static Optional<String> violation(Omission omission) {
    return workloads().stream()
        .map(shapes -> new DeferralModel(OBJECTS, shapes, omission).search())
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Transactions differ only in their shapes, so each combination is taken in one order. */
  private static List<List<Shape>> workloads() {
    List<Shape> shapes = new ArrayList<>();
    for (int reads = 0; reads < 1 << OBJECTS; reads++) {
      for (int writes = 1; writes < 1 << OBJECTS; writes++) {
        shapes.add(new Shape(reads, writes));
      }
    }
    List<List<Shape>> workloads = new ArrayList<>();
    for (int first = 0; first < shapes.size(); first++) {
      for (int second = first; second < shapes.size(); second++) {
        for (int third = second; third < shapes.size(); third++) {
          workloads.add(List.of(shapes.get(first), shapes.get(second), shapes.get(third)));
        }
      }
    }
    return workloads;
  }
}
