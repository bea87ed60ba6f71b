package dev.keelson.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WireTest {
  private static final List<Call> CALLS =
      List.of(
          new Call(1, new Request.Open(Long.MAX_VALUE, -1, 0)),
          new Call(
              2, new Request.Heartbeat(7, new Reply.Stamp(1, 2), new long[] {Long.MIN_VALUE, 3})),
          new Call(3, new Request.Fetch(9, List.of(new PageQuery(Ids.pageOf(3, 5), -1, 0, true)))),
          new Call(
              4,
              new Request.Commit(
                  new TxId(5, 1, 2),
                  8,
                  ObjectSet.of(130, 131, 1L << 45),
                  List.of(new Write(130, Write.Kind.PUT, new byte[] {1, 2})),
                  0,
                  5,
                  new long[] {1})),
          new Call(5, new Request.Admin.AddNode(4, "kiel:7400", "dock-ø")));

  @Test
  void callsSurviveTheRoundTrip() {
    for (Call call : CALLS) {
      assertThat(Wire.CALL.decode(Wire.CALL.encode(call)))
          .usingRecursiveComparison()
          .isEqualTo(call);
    }
  }

  @Test
  void anAnswerMayLackItsChanges() {
    assertThat(Wire.ANSWER.decode(Wire.ANSWER.encode(new Answer(3, null, Reply.DONE))))
        .isEqualTo(new Answer(3, null, Reply.DONE));
  }

  @Test
  void damagedFramesAreDecodedOrRefusedAndNothingElse() {
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int trial = 0; trial < 200_000; trial++) {
      byte[] bytes = Wire.CALL.encode(CALLS.get(random.nextInt(CALLS.size())));
      bytes =
          Arrays.copyOf(
              bytes, random.nextInt(4) == 0 ? random.nextInt(1, bytes.length + 8) : bytes.length);
      for (int flips = random.nextInt(1, 5); flips > 0; flips--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        byte[] again = Wire.CALL.encode(Wire.CALL.decode(bytes));
        assertThat(Wire.CALL.encode(Wire.CALL.decode(again))).isEqualTo(again);
      } catch (MalformedException e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(10_000, 190_000);
  }

  @Test
  void aCountCannotClaimMoreThanTheFrameHolds() {
    Output out = new Output();
    out.writeVarLong(1);
    out.writeByte(Request.Forget.class.getAnnotation(Tag.class).value());
    out.writeVarLong(Integer.MAX_VALUE);
    assertThatThrownBy(() -> Wire.CALL.decode(out.toArray()))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void anotherVersionIsNamed() {
    byte[] magic = Arrays.copyOf(Wire.preamble(), Wire.MAGIC_BYTES);
    magic[Wire.MAGIC_BYTES - 1] = 6;
    assertThatThrownBy(() -> Wire.checkMagic(magic))
        .hasMessageContainingAll(
            "version 6", "0.4.0 or earlier", "start them with the new release");
  }

  @Test
  void aScatteredReadSetTakesAboutThreeBytesAPage() {
    long[] ids = new SplittableRandom(2).longs(1100, 128, 20_000_000).toArray();
    byte[] bytes = Wire.CALL.encode(new Call(1, new Request.Watch(ObjectSet.of(ids))));
    assertThat(bytes.length).isLessThan(3400);
    LongStream.Builder decoded = LongStream.builder();
    ((Request.Watch) Wire.CALL.decode(bytes).request()).objects().forEach(decoded);
    assertThat(decoded.build().toArray())
        .isEqualTo(Arrays.stream(ids).sorted().distinct().toArray());
  }
}
