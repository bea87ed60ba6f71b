package dev.keelson.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StageAssemblerTest {
  private final List<Write> writes =
      LongStream.range(64, 73)
          .mapToObj(id -> new Write(id, Write.Kind.PUT, new byte[100 << 10]))
          .toList();
  private final Staged whole = new Staged(7, 0, 1000, writes);
  private final List<StagePiece> pieces = StagePiece.cut(whole);
  private final StageAssembler assembler = new StageAssembler();

  @Test
  void aLogWithAllThePiecesYieldsTheWrites() {
    assertThat(pieces).hasSize(3);
    assertThat(replay(0, 1, 2)).containsExactly(whole);
    assertThat(assembler.bytes()).isZero();
  }

  @Test
  void aLogThatLacksAPieceYieldsNothing() {
    assertThat(replay(1, 2)).isEmpty();
    assertThat(replay(0, 2)).isEmpty();
    assertThat(replay(0, 1)).isEmpty();
  }

  @Test
  void piecesThatACheckpointLogsAgainCountOnce() {
    assertThat(replay(0, 1, 0, 1, 1, 2)).containsExactly(whole);
  }

  @Test
  void aPieceOfAnotherShardDoesNotContinueThisOne() {
    replay(0, 1);
    StagePiece other = StagePiece.cut(new Staged(7, 1, 1000, writes)).getLast();
    assertThat(assembler.add(other, _ -> {})).isFalse();
  }

  private List<Staged> replay(int... order) {
    List<Staged> staged = new ArrayList<>();
    IntStream.of(order)
        .forEach(i -> assembler.replay(new WalRecord.StagedPiece(pieces.get(i)), staged::add));
    return staged;
  }
}
