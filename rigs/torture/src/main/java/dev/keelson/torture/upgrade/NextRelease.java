package dev.keelson.torture.upgrade;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.ReleaseNumber;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The release after this one, as a developer might write it: today's sources with a new version,
 * new fields in the busiest messages and stored records, a removed one, a new message and a new log
 * command.
 *
 * <p>Once its upgrade is finished, each node keeps sending the leader a beat. The leader logs it,
 * the ledger counts it, and the gauge {@link #BEATS} shows the count.
 */
public record NextRelease(String classPath) {
  public static final ReleaseNumber NUMBER =
      new ReleaseNumber(ReleaseNumber.CURRENT.major(), ReleaseNumber.CURRENT.minor() + 1, 0);
  public static final String BEATS = "beats";

  private static final String PROTOCOL = "dev.keelson.protocol.";
  private static final String WIRE = "dev.keelson.server.wire.";
  private static final String NEXT = PROTOCOL + "FormatVersion.NEXT";
  private static final String SINCE = "@" + PROTOCOL + "Since(" + NEXT + ") ";
  private static final String ADVICE =
      "@" + PROTOCOL + "Since(value = " + NEXT + ", droppable = true) ";

  /** Compiles it into a new folder, which takes a few seconds. */
  public static NextRelease build(Path folder) throws IOException {
    Sources sources = new Sources("protocol", "server");
    addVersion(sources);
    addFields(sources);
    removeField(sources);
    addBeats(sources);
    Path classes = folder.resolve("classes");
    Path release = classes.resolve("dev/keelson/protocol/release.txt");
    Files.createDirectories(release.getParent());
    Files.writeString(release, NUMBER.toString());
    sources.compile(folder.resolve("sources"), classes);
    return new NextRelease(classes + File.pathSeparator + System.getProperty("java.class.path"));
  }

  private static void addVersion(Sources sources) {
    FormatVersion last = FormatVersion.NEWEST;
    sources.insertBefore(
        ";\\s+private static final FormatVersion\\[] ALL",
        ", NEXT(\"%s\", %d, %d, %d)"
            .formatted(
                NUMBER,
                last.folderFormat() + 1,
                last.clientProtocol() + 1,
                last.peerProtocol() + 1));
  }

  private static void addFields(Sources sources) {
    for (String record :
        new String[] {
          PROTOCOL + "Call",
          PROTOCOL + "Answer",
          PROTOCOL + "CommitRecord",
          WIRE + "PeerMessage$Append",
          WIRE + "Batch",
          WIRE + "WalRecord$Entries"
        }) {
      sources.addComponent(record, ADVICE + "String trace", "\"next\"");
    }
    // This one cannot be left out, so the call is refused until the upgrade is finished.
    sources.addComponent(PROTOCOL + "Request$Admin$SetOldestClient", SINCE + "int graceDays", "7");
  }

  private static void removeField(Sources sources) {
    sources.insertBefore("long slowestCallMicros[,)]", "@" + PROTOCOL + "Until(" + NEXT + ") ");
  }

  private static void addBeats(Sources sources) {
    String tag = "@" + PROTOCOL + "Tag(250) " + SINCE;
    sources.addMember(WIRE + "PeerMessage", tag + "record Beat() implements ToSequencer {}");
    sources.addMember(WIRE + "Command", tag + "record Beat() implements Command {}");
    sources.addComponent("dev.keelson.server.ledger.Releases", SINCE + "long beats", "0");
    sources.insertBefore(
        "context.send\\(raft.leader\\(\\), PeerMessage.Running",
        "if (feed.ledger().version().includes(%s)) context.send(raft.leader(), new PeerMessage.Beat());"
            .formatted(NEXT));
    sources.insertBefore(
        "case PeerMessage.Running ", "case PeerMessage.Beat _ -> upgrades.onBeat();");
    sources.addMember(
        "dev.keelson.server.sequencer.Upgrades",
        "void onBeat() { speculative.log(new Command.Beat()); }");
    sources.insertBefore(
        "case Command.Upgrade\\(",
        "case Command.Beat _ -> releases ="
            + " new Releases(releases.folderFormat(), releases.oldestClient(), releases.beats() + 1);");
    sources.insertBefore(
        "gauges.add\\(Gauge.RESTORING",
        "gauges.add(new NodeStatus.Measure(\"%s\", ledger.releases().beats()));".formatted(BEATS));
  }
}
