package dev.keelson.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.ManualHost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final long ID = Ids.of(2, 5);

  private final ManualHost host = new ManualHost();
  private final List<Stored> pictures = new ArrayList<>(List.of(new Stored()));
  private final History history =
      new History(
          host.context(new Tuning(1, 1, 1 << 20, 100, 64, 1, 1, 1, 1, 1, 1, 1, 1)),
          pictures.getFirst());

  @Test
  void everySnapshotReadsItsOwnVersionAcrossCheckpoints() {
    writeVersions(1, 12);
    Generation unsaved = history.cut(Map.of(0, 12L));
    history.add(ID, 13, true, new byte[0]);
    assertThat(LongStream.rangeClosed(1, 13).map(snapshot -> read(snapshot).number()))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 13).boxed().toList());
    store(unsaved);
    assertThat(read(0)).isNull();
    assertThat(read(7).bytes()).containsExactly(7);
    assertThat(read(13).kind()).isEqualTo(Version.Kind.DELETED);
  }

  @Test
  void aPinKeepsOnlyItsOwnGenerationAndTheRestAreCollected() {
    writeVersions(1, 20);
    host.now += 1000;
    history.collect(List.of(7L), Long.MAX_VALUE);
    assertThat(read(7).bytes()).containsExactly(7);
    assertThat(history.at(0, 2)).isNull();
    assertThat(history.at(0, 13)).isNull();
    assertThat(pictures.stream().map(picture -> picture.released))
        .containsExactly(true, false, true, true, false);

    History.Picture inUse = history.at(0, 7);
    history.collect(List.of(), Long.MAX_VALUE);
    assertThat(history.at(0, 7)).isNull();
    assertThat(pictures.get(1).released).isFalse();
    inUse.close();
    assertThat(pictures.get(1).released).isTrue();
  }

  @Test
  void pinsPastTheCapLastAsLongAsAnUnpinnedSnapshotWould() {
    history.startShard(0, 0);
    for (long number = 1; number <= 12; number++) {
      history.add(ID, number, false, new byte[240 << 10]);
      store(history.cut(Map.of(0, number)));
    }
    history.collect(LongStream.rangeClosed(1, 11).boxed().toList(), Long.MAX_VALUE);
    assertThat(history.bytes()).isLessThanOrEqualTo(2 << 20);
    for (long kept : new long[] {1, 5, 11}) {
      assertThat(read(kept).number()).isEqualTo(kept);
    }
    assertThat(history.at(0, 8)).isNull();
  }

  @Test
  void aGenerationThatEndedDuringACopyServesOnlyWhatCameBeforeIt() {
    writeVersions(1, 3);
    store(history.cut(Map.of(0, 9L)));
    history.add(ID, 8, false, new byte[] {8});
    history.onCopied(0, 3);
    store(history.cut(Map.of(0, 12L)));
    assertThat(read(9).number()).isEqualTo(8);

    host.now += 1000;
    history.collect(List.of(2L), Long.MAX_VALUE);
    assertThat(read(2).number()).isEqualTo(2);
    assertThat(history.at(0, 9)).isNull();
  }

  /** Writes one version a commit, with a checkpoint after every fifth. */
  private void writeVersions(long first, long last) {
    history.startShard(0, first - 1);
    for (long number = first; number <= last; number++) {
      history.add(ID, number, false, new byte[] {(byte) number});
      if (number % 5 == 0) {
        store(history.cut(Map.of(0, number)));
      }
    }
  }

  private void store(Generation generation) {
    Stored next = new Stored();
    next.objects.putAll(pictures.getLast().objects);
    generation.forEachNewest(
        _ -> true,
        (id, number, bytes, offset, length) -> {
          next.objects.put(
              id, Version.value(id, number, Arrays.copyOfRange(bytes, offset, offset + length)));
          return true;
        });
    pictures.add(next);
    history.onStored(next);
  }

  private Version read(long snapshot) {
    History.Picture picture = history.at(0, snapshot);
    Version version = picture.page(Ids.page(ID)).readOne(ID, snapshot);
    picture.close();
    return version;
  }

  private static final class Stored implements StoredObjects {
    final TreeMap<Long, Version> objects = new TreeMap<>();
    boolean released;

    @Override
    public void scan(long fromId, long toId, ObjectVisitor visitor) {
      assertThat(released).isFalse();
      objects
          .subMap(fromId, toId)
          .forEach((id, v) -> visitor.visit(id, v.number(), v.bytes(), 0, v.bytes().length));
    }

    @Override
    public void release() {
      released = true;
    }
  }
}
