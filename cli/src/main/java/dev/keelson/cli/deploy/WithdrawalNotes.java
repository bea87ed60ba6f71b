package dev.keelson.cli.deploy;

import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Areas.Withdrawal;
import dev.keelson.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rights that were taken away, as a cluster's folder notes them beside the revoked names. They
 * outlast the nodes. A line has an area, a group, the last serial that it applies to, and a right.
 * It replaces earlier ones. One that ends in "again" is of a grant, and has that grant's serial.
 */
public final class WithdrawalNotes {
  private static final String AGAIN = " again";

  private record Line(Withdrawal note, boolean isGrant) {
    List<String> key() {
      return List.of(note.area(), note.left().group());
    }
  }

  private WithdrawalNotes() {}

  /** The folders of these databases that the given one or the credentials lead to. */
  public static List<ClusterFolder> foldersOf(
      List<Long> databases, ClusterFolder given, @Nullable Path credentials) throws IOException {
    if (credentials == null) {
      return List.of(); // Without TLS there are no groups.
    }
    List<ClusterFolder> near = new ArrayList<>(given.withForerunners());
    near.addAll(ClusterFolder.around(credentials).withForerunners());
    List<ClusterFolder> found = new ArrayList<>();
    for (ClusterFolder one : near) {
      if (one.isReadable() && databases.contains(one.database())) {
        found.add(one);
      }
    }
    return found;
  }

  public static List<Withdrawal> in(ClusterFolder folder) throws IOException {
    Map<List<String>, Withdrawal> last = new LinkedHashMap<>();
    linesIn(folder).forEach(line -> last.put(line.key(), line.note));
    return List.copyOf(last.values());
  }

  /** The rights that were granted again, less what has been taken away since. */
  public static List<Request.Admin.Grant> grantedAgainIn(ClusterFolder folder) throws IOException {
    Map<List<String>, Request.Admin.Grant> grants = new LinkedHashMap<>();
    for (Line line : linesIn(folder)) {
      Withdrawal note = line.note;
      Request.Admin.Grant earlier = grants.get(line.key());
      if (line.isGrant) {
        grants.put(line.key(), grantOf(note, note.throughSerial()));
      } else if (earlier != null && note.lowers(earlier.area(), earlier.grant())) {
        grants.put(line.key(), grantOf(note, earlier.grant().serial()));
      }
    }
    return List.copyOf(grants.values());
  }

  private static Request.Admin.Grant grantOf(Withdrawal note, long serial) {
    return new Request.Admin.Grant(
        note.area(), new Areas.Grant(note.left().group(), note.left().right(), serial));
  }

  private static List<Line> linesIn(ClusterFolder folder) throws IOException {
    List<Line> lines = new ArrayList<>();
    for (String line : ClusterFolder.lines(folder.withdrawalsFile())) {
      String[] words = line.split(" ", -1);
      if (line.matches("\\S+ \\S+ \\d{1,18} (NONE|READ|WRITE)(" + AGAIN + ")?")) {
        var left = new Areas.Grant(words[1], Areas.Right.valueOf(words[3]));
        var note = new Withdrawal(words[0], left, Long.parseLong(words[2]));
        lines.add(new Line(note, line.endsWith(AGAIN)));
      } else if (!line.isBlank()) {
        throw new IOException(folder.withdrawalsFile() + " has a damaged line: " + line);
      }
    }
    return lines;
  }

  public static boolean mention(ClusterFolder folder, String area, String group)
      throws IOException {
    return in(folder).stream()
        .anyMatch(one -> one.area().equals(area) && one.left().group().equals(group));
  }

  /** Notes a change that is made now, as far as this connection knows the database. */
  public static void add(List<ClusterFolder> folders, Withdrawal change, AdminClient admin)
      throws IOException {
    long commit = admin.database().history().newest();
    long serial =
        admin.describe().scope().areas().named(change.area()).orElseThrow().serialAt(commit);
    for (ClusterFolder folder : folders) {
      add(folder, new Withdrawal(change.area(), change.left(), serial));
    }
  }

  public static void add(ClusterFolder folder, Withdrawal withdrawal) throws IOException {
    if (!in(folder).contains(withdrawal)) {
      append(folder, withdrawal, "");
    }
  }

  /** Notes a grant that a live database has just made, for a standby that may miss it. */
  public static void addGrant(List<ClusterFolder> folders, String area, Areas.Grant grant)
      throws IOException {
    for (ClusterFolder folder : folders) {
      append(folder, new Withdrawal(area, grant, grant.serial()), AGAIN);
    }
  }

  private static void append(ClusterFolder folder, Withdrawal note, String end) throws IOException {
    Areas.Grant left = note.left();
    PrivateFiles.append(
        folder.withdrawalsFile(),
        List.of(
            "%s %s %s %s%s"
                .formatted(note.area(), left.group(), note.throughSerial(), left.right(), end)));
  }
}
