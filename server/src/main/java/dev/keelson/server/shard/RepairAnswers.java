package dev.keelson.server.shard;

import dev.keelson.protocol.Version;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What peers have said to a replica that asked for missed writes. A peer withholds a version of
 * which it has only a successor. Taking that for the answer leaves a gap in the history, and if
 * every replica did so, commits would be lost of which each version is on some disk.
 */
final class RepairAnswers {
  private RepairAnswers() {}

  static boolean lacksVersions(ReadResult answer) {
    return answer.versions().stream().anyMatch(version -> version.kind() == Version.Kind.WITHHELD);
  }

  /** The best of two answers for each version that both have come to. */
  static ReadResult merge(ReadResult one, ReadResult other) {
    List<Version> first = one.versions();
    List<Version> second = other.versions();
    List<Version> best =
        IntStream.range(0, Math.min(first.size(), second.size()))
            .mapToObj(i -> earlier(first.get(i), second.get(i)))
            .toList();
    return new ReadResult(one.call(), one.status(), best, 0);
  }

  /** That is the version itself, or else the successor that leaves the shorter gap. */
  private static Version earlier(Version one, Version other) {
    return other.number() < one.number() ? other : one;
  }
}
