package dev.keelson.client.internal.ahead;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReferencesTest {
  private static final long PAGE = Ids.pageOf(2, 3_000_000_000L);
  private static final long A = Ids.of(PAGE + 5, 1);
  private static final long B = Ids.of(PAGE - 70_000, 0);

  private final References references = new References();

  @BeforeEach
  void seeAPage() {
    references.learn(PAGE);
  }

  @Test
  void findsIdsInEitherByteOrderAtAnyOffset() {
    for (ByteOrder order : List.of(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN)) {
      for (int offset = 0; offset < 20; offset++) {
        ByteBuffer value = ByteBuffer.allocate(offset + 16).order(order).position(offset);
        assertThat(find(value.putLong(A).putLong(B).array())).containsExactly(A, B);
      }
    }
  }

  @Test
  void takesNeitherNoiseNorSmallNumbersForIds() {
    byte[] noise = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(noise);
    ByteBuffer numbers = ByteBuffer.allocate(80_000);
    for (long n = 0; numbers.hasRemaining(); n += 997) {
      numbers.putLong(n);
    }
    assertThat(find(noise)).isEmpty();
    assertThat(find(numbers.array())).isEmpty();
  }

  @Test
  void findsATypedObjectsReferencesOfAnyWidthInAnyShard() {
    String references = "d82718f0" + "d827191234" + "d8271a12345678" + "d8271b0012345678abcdef";
    byte[] value = HexFormat.of().parseHex("d94b458301" + references);
    assertThat(find(value)).containsExactly(0xf0L, 0x1234L, 0x12345678L, 0x12345678abcdefL);
  }

  @Test
  void looksOnlyWithinItsRange() {
    byte[] plain = ByteBuffer.allocate(16).putLong(A).putLong(B).array();
    byte[] typed = HexFormat.of().parseHex("d94b4583d8271a12345678");
    List<Long> found = new ArrayList<>();
    references.find(plain, 1, 15, found::add);
    for (int end = 0; end < typed.length; end++) {
      references.find(typed, 0, end, found::add);
    }
    assertThat(found).isEmpty();
  }

  private List<Long> find(byte[] value) {
    List<Long> found = new ArrayList<>();
    references.find(value, 0, value.length, found::add);
    return found;
  }
}
