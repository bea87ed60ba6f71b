package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.TxId;
import dev.keelson.server.core.NodeImage;
import dev.keelson.server.history.HistoryImage;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.node.disk.store.CheckpointRecord;
import dev.keelson.server.node.disk.store.LegacyCheckpointRecord;
import dev.keelson.server.node.disk.store.ManifestEdit;
import dev.keelson.server.node.disk.store.Place;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Claim;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WalRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Layouts follow from declarations, so an innocent edit can change one. Each version's are on file.
 * {@code ./keelson pin} rewrites the files of the version that is not released yet, and no others.
 */
class LayoutsTest {
  private static final Path PINS = Path.of("src/test/resources/layouts");

  @ParameterizedTest
  @EnumSource(from = "V0_6")
  void clientsMessages(FormatVersion version) throws IOException {
    assertPinned(
        "client-protocol",
        FormatVersion::clientProtocol,
        version,
        at(version, Call.class, Answer.class)
            + fixed(Hello.class)
            + at(version, CommitRecord.class));
  }

  @ParameterizedTest
  @EnumSource(from = "V0_6")
  void peersMessages(FormatVersion version) throws IOException {
    assertPinned(
        "peer-protocol",
        FormatVersion::peerProtocol,
        version,
        at(version, PeerMessage.class) + fixed(Hello.class, HistoryImage.Stretch.class));
  }

  /** The log's records of formats 3 and 4 are read as format 5's, which only has more cases. */
  @ParameterizedTest
  @EnumSource
  void storedRecords(FormatVersion version) throws IOException {
    String layouts = at(version, Feed.Image.class, NodeImage.WithHistory.class);
    if (version.includes(FormatVersion.V0_4)) {
      layouts +=
          at(version, WalRecord.class, Batch.class)
              + fixed(
                  LegacyCheckpointRecord.Format3.class,
                  LegacyCheckpointRecord.class,
                  Place.Directory.class)
              + at(version, CommitRecord.class);
    }
    if (version.includes(FormatVersion.V0_5)) {
      layouts += fixed(CheckpointRecord.class, ManifestEdit.class);
      layouts += ledgersLimits();
    }
    if (version.includes(FormatVersion.OLDEST_WRITTEN)) {
      layouts += ledgersChecksum(version);
    }
    assertPinned("data-folder", FormatVersion::folderFormat, version, layouts);
  }

  /** Two releases apply one log, so the ledger may use a new value only from a new version on. */
  private static String ledgersLimits() {
    return "Limits of the ledger\n  "
        + List.of(
            SequencerLimits.MAX_CLIENTS,
            SequencerLimits.MAX_LANES,
            SequencerLimits.MAX_EPOCHS,
            SequencerLimits.MAX_ASKED_TIMES,
            Limits.LOCK_LEASE_MILLIS)
        + "\n";
  }

  /** A release that computed another at the same cluster version would halt once it is started. */
  private static String ledgersChecksum(FormatVersion version) {
    Topology topology = new Topology(List.of(new Topology.Node(1, "a:1", "", false)), List.of(), 1);
    Ledger ledger = new Ledger(Ledger.Image.founded(7, topology));
    List.of(
            new Command.Upgrade(version.folderFormat()),
            new Command.Register(1, "ann"),
            new Command.Register(2, "bob"),
            new Command.Fence(new TxId(1, 3, 5)),
            new Command.Lock(1, 2, ObjectSet.of(128)),
            new Command.Lock(1, 1, ObjectSet.of(129)),
            new Command.Lock(2, 1, ObjectSet.of(130)),
            new Command.Lease(new long[] {1}, new long[] {1000}),
            new Command.TakeClaim(new Claim(1, "ann", "hull", 9000, ObjectSet.of(131), null)),
            new Command.Revoke("cat"))
        .forEach(ledger::apply);
    ledger.advanceTo(Limits.LOCK_LEASE_MILLIS + 1);
    return "Checksum of a ledger\n  " + ledger.checksum().getAsLong() + "\n";
  }

  /** Of types that are written in one layout whatever the version, so that Since is no help. */
  private static String fixed(Class<?>... types) {
    return at(FormatVersion.NEWEST, types);
  }

  private static String at(FormatVersion version, Class<?>... types) {
    StringBuilder layouts = new StringBuilder();
    for (Class<?> type : types) {
      String casePerLine = Codec.of(type).at(version).layout().replaceAll(", (?=\\d+=)", ",\n  ");
      layouts.append(type.getName().substring(type.getPackageName().length() + 1));
      layouts.append("\n  ").append(casePerLine).append('\n');
    }
    return layouts.toString();
  }

  private static void assertPinned(
      String kind, ToIntFunction<FormatVersion> number, FormatVersion version, String layouts)
      throws IOException {
    Path pinned = PINS.resolve(kind + "-" + number.applyAsInt(version) + ".txt");
    List<FormatVersion> sharing =
        Arrays.stream(FormatVersion.values())
            .filter(other -> number.applyAsInt(other) == number.applyAsInt(version))
            .toList();
    boolean released = sharing.stream().anyMatch(LayoutsTest::isReleased);
    if (!released && Boolean.getBoolean("keelson.pin")) {
      Files.writeString(pinned, layouts);
    }
    assertThat(pinned)
        .as(
            released
                ? "This layout is released. Mark what is new with @Since, as CONTRIBUTING.md says"
                : "If the change is meant, run `./keelson pin`")
        .hasContent(layouts);
  }

  /** A version counts as released once the build's own number has moved past it. */
  private static boolean isReleased(FormatVersion version) {
    return ReleaseNumber.parse(version.release()).isBefore(ReleaseNumber.CURRENT);
  }
}
