package dev.keelson.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DifferenceTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void joinedStepsLeadFromEachVersionOnTheWay() {
    List<byte[]> versions = new ArrayList<>(List.of(bytes(400)));
    ByteArrayOutputStream steps = new ByteArrayOutputStream();
    for (int number = 0; number < 50; number++) {
      byte[] next = Arrays.copyOf(versions.getLast(), 400 + random.nextInt(3));
      next[random.nextInt(400)]++;
      byte[] step = Difference.between(number, versions.getLast(), next);
      steps.writeBytes(step);
      versions.add(next);
    }
    for (int number = 0; number < 50; number++) {
      byte[] held = versions.get(number).clone();
      assertThat(Difference.apply(number, held, steps.toByteArray())).isEqualTo(versions.getLast());
      assertThat(held).isEqualTo(versions.get(number));
    }
  }

  @Test
  void aStepAppliesOnlyToItsOwnBase() {
    byte[] base = bytes(400);
    byte[] step = Difference.between(7, base, Arrays.copyOf(base, 401));
    assertThat(Difference.apply(8, base, step)).isNull();
    assertThat(Difference.apply(7, bytes(400), step)).isNull();
    assertThat(Difference.apply(7, bytes(3), step)).isNull();
    assertThat(Difference.apply(7, base, Difference.NONE)).isNull();
  }

  @Test
  void oneChangedFieldTakesTwoDozenBytesAndARewrittenValueHasNoDifference() {
    byte[] base = bytes(400);
    byte[] value = base.clone();
    System.arraycopy(bytes(8), 0, value, 200, 8);
    assertThat(Difference.between(1_000_000, base, value)).isNotEmpty().hasSizeLessThan(28);
    assertThat(Difference.between(1_000_000, base, bytes(400))).isEmpty();
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
