package dev.keelson.cli.deploy;

import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Areas.Withdrawal;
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
 * It replaces earlier ones.
 */
public final class WithdrawalNotes {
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
    for (String line : ClusterFolder.lines(folder.withdrawalsFile())) {
      String[] words = line.split(" ", -1);
      if (line.matches("\\S+ \\S+ \\d{1,18} (NONE|READ|WRITE)")) {
        var left = new Areas.Grant(words[1], Areas.Right.valueOf(words[3]));
        last.put(
            List.of(words[0], words[1]), new Withdrawal(words[0], left, Long.parseLong(words[2])));
      } else if (!line.isBlank()) {
        throw new IOException(folder.withdrawalsFile() + " has a damaged line: " + line);
      }
    }
    return List.copyOf(last.values());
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
      Areas.Grant left = withdrawal.left();
      PrivateFiles.append(
          folder.withdrawalsFile(),
          List.of(
              "%s %s %s %s"
                  .formatted(
                      withdrawal.area(), left.group(), withdrawal.throughSerial(), left.right())));
    }
  }
}
