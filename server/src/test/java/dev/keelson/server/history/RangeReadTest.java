package dev.keelson.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.ManualHost;
import dev.keelson.server.wire.PeerMessage.RangeAt;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeReadTest {
  private static final byte[] SMALL = new byte[100];
  private static final byte[] LARGE = new byte[400_000];

  private record Stored(NavigableMap<Long, Version> objects) implements StoredObjects {
    @Override
    public void scan(long fromId, long toId, ObjectVisitor visitor) {
      for (Version one : objects.subMap(fromId, toId).values()) {
        int length = isDeleted(one) ? ObjectVisitor.DELETED : one.bytes().length;
        if (!visitor.visit(one.id(), one.number(), one.bytes(), 0, length)) {
          return;
        }
      }
    }

    @Override
    public void release() {}
  }

  private final SplittableRandom random = new SplittableRandom(3);

  @ParameterizedTest
  @CsvSource({"-1, 20", "0, 20", "1, 20", "-1, 9000", "0, 9000", "1, 9000"})
  void theAnswersTogetherHoldEachWantedVersionOnce(long since, int recentVersions) {
    NavigableMap<Long, Version> model = new TreeMap<>();
    for (int i = 0; i < 9000; i++) {
      Version version = anyVersion(1);
      model.put(version.id(), version);
    }
    History history =
        new History(
            new ManualHost().context(Tuning.forHeap(1 << 30)),
            new Stored(new TreeMap<>(model)),
            HistoryImage.EMPTY);
    for (int i = 0; i < recentVersions; i++) {
      Version version = anyVersion(2);
      model.put(version.id(), version);
      history.add(version.id(), 2, isDeleted(version), version.bytes());
      history.add(version.id() + 1, 3, false, SMALL); // After the snapshot.
    }

    List<Version> got = new ArrayList<>();
    long nextId = 0;
    do {
      ReadResult result =
          new RangeRead(0, new RangeAt(2, nextId, since), history.newest()).gather(1);
      assertThat(result.nextId() == 0 || result.nextId() > nextId).as("progress").isTrue();
      assertThat(result.versions().stream().mapToLong(one -> one.bytes().length).sum())
          .isLessThan(3 << 20);
      got.addAll(result.versions());
      nextId = result.nextId();
    } while (nextId != 0);

    List<Version> wanted = new ArrayList<>(model.headMap(Ids.firstOf(1)).values());
    wanted.removeIf(one -> one.number() <= since || (since < 0 && isDeleted(one)));
    assertThat(describe(got)).isEqualTo(describe(wanted));
  }

  private Version anyVersion(long number) {
    long page = random.nextLong(3) * 5_000_000_000L + random.nextInt(2000);
    long id = Ids.of(Ids.pageOf(random.nextInt(10) / 9, page), random.nextInt(4));
    return random.nextInt(4) == 0
        ? Version.deleted(id, number)
        : Version.value(id, number, random.nextInt(100) == 0 ? LARGE : SMALL);
  }

  private static boolean isDeleted(Version version) {
    return version.kind() == Version.Kind.DELETED;
  }

  private static List<String> describe(List<Version> versions) {
    return versions.stream()
        .map(one -> one.id() + "@" + one.number() + " " + one.kind() + " " + one.bytes().length)
        .toList();
  }
}
