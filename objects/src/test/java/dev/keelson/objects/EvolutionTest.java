package dev.keelson.objects;

import static dev.keelson.objects.ObjectCodecTest.decode;
import static dev.keelson.objects.ObjectCodecTest.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** An old and a new tool share objects. */
class EvolutionTest {
  @StoredAs("Clamp")
  record OldClamp(@Key String tag, int at) {}

  record Clamp(String tag, long at, String maker) {}

  @StoredAs("Pipe")
  record OldPipe(
      String name,
      OldClamp first,
      List<OldClamp> list,
      Set<OldClamp> set,
      Map<String, Optional<OldClamp>> map) {}

  record Pipe(
      @StoredAs("name") String title,
      Clamp first,
      List<Clamp> list,
      Set<Clamp> set,
      Map<String, Optional<Clamp>> map,
      double bore,
      Optional<String> coating,
      List<String> notes) {}

  private static final Clamp A = new Clamp("a", 1, "Ada");
  private static final Clamp B = new Clamp("b", 2, "Bo");
  private static final Clamp C = new Clamp("c", 3, "Cy");
  private static final Clamp OTHER_A = new Clamp("a", 1, "Al");
  private static final Pipe PIPE =
      new Pipe(
          "P1",
          A,
          List.of(A, B, C),
          Set.of(A, OTHER_A, B),
          Map.of("x", Optional.of(A), "y", Optional.of(B)),
          0.2,
          Optional.of("zinc"),
          List.of("checked"));

  private static Pipe afterOldTool(UnaryOperator<OldPipe> edit) {
    byte[] stored = encode(PIPE);
    OldPipe edited = edit.apply(decode(OldPipe.class, stored));
    ObjectCodec<OldPipe> codec = ObjectCodec.of(OldPipe.class);
    return decode(Pipe.class, codec.encodeOver(codec.write(edited), stored, removed -> {}));
  }

  private static List<Clamp> listAfterOldToolWrites(OldClamp... list) {
    return afterOldTool(p -> new OldPipe(p.name(), p.first(), List.of(list), p.set(), p.map()))
        .list();
  }

  @Test
  void addedFieldsReadAsEmpty() {
    var old = new OldPipe("P1", new OldClamp("a", 1), List.of(), Set.of(), Map.of());
    assertThat(decode(Pipe.class, encode(old)))
        .isEqualTo(
            new Pipe(
                "P1",
                new Clamp("a", 1, null),
                List.of(),
                Set.of(),
                Map.of(),
                0,
                Optional.empty(),
                List.of()));
  }

  @Test
  void anUnchangedRewriteLosesNothing() {
    assertThat(afterOldTool(pipe -> pipe)).isEqualTo(PIPE);
  }

  @Test
  void editsKeepUnknownFieldsAtEveryDepth() {
    var moved = new OldClamp("b", 9);
    Pipe pipe =
        afterOldTool(
            p ->
                new OldPipe(
                    "P2",
                    new OldClamp("a", 5),
                    p.list(),
                    Set.of(new OldClamp("a", 1), moved),
                    Map.of("y", Optional.of(moved))));
    var kept = new Clamp("b", 9, "Bo");
    assertThat(pipe)
        .isEqualTo(
            new Pipe(
                "P2",
                new Clamp("a", 5, "Ada"),
                PIPE.list(),
                Set.of(A, OTHER_A, kept),
                Map.of("y", Optional.of(kept)),
                0.2,
                PIPE.coating(),
                PIPE.notes()));
  }

  @Test
  void unknownFieldsFollowElementsThatMove() {
    assertThat(
            listAfterOldToolWrites(
                new OldClamp("c", 3),
                new OldClamp("new", 0),
                new OldClamp("a", 1),
                new OldClamp("b", 7)))
        .containsExactly(C, new Clamp("new", 0, null), A, new Clamp("b", 7, "Bo"));
  }

  @Test
  void aRemovedElementTakesItsUnknownFieldsAlong() {
    assertThat(listAfterOldToolWrites(new OldClamp("b", 2), new OldClamp("c", 4)))
        .containsExactly(B, new Clamp("c", 4, "Cy"));
  }

  @Test
  void anElementThatMayBeRenamedOrReplacedIsRefused() {
    assertThatThrownBy(
            () ->
                listAfterOldToolWrites(
                    new OldClamp("a", 1), new OldClamp("z", 2), new OldClamp("c", 3)))
        .isInstanceOf(WrongTypeException.class)
        .hasMessageContaining("list.maker");
  }

  @Test
  void aNumberThatNoLongerFitsIsAnErrorAndNotTruncated() {
    byte[] stored = encode(new Clamp("a", 1L << 40, ""));
    assertThatThrownBy(() -> decode(OldClamp.class, stored))
        .isInstanceOf(WrongTypeException.class)
        .hasMessage("field at: expected int but found 1099511627776");
  }
}
