package dev.keelson.server.node.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * TCP also sends a packet again when its acknowledgement is merely late, as on a busy machine. The
 * receiver then reports a duplicate. Linux counts those reports for the machine as a whole.
 */
final class NeedlessResends {
  private final Path folder;
  private long resends;
  private long duplicates;

  /** The folder is {@code /proc/net}. */
  NeedlessResends(Path folder) {
    this.folder = folder;
  }

  /** Their share of the machine's resends since the last call, or 1 if that is not known. */
  double share() {
    long resendsBefore = resends;
    long duplicatesBefore = duplicates;
    try {
      resends = counter("snmp", "RetransSegs");
      duplicates = counter("netstat", "TCPDSACKRecv");
    } catch (IOException unknown) {
      return 1;
    }
    return Math.min(
        1, (double) (duplicates - duplicatesBefore) / Math.max(1, resends - resendsBefore));
  }

  /** Each line of names is followed by a line of values. */
  private long counter(String file, String name) throws IOException {
    List<String> lines = Files.readAllLines(folder.resolve(file));
    for (int i = 0; i + 1 < lines.size(); i += 2) {
      int column = List.of(lines.get(i).split(" ", -1)).indexOf(name);
      if (column >= 0) {
        return Long.parseLong(lines.get(i + 1).split(" ", -1)[column]);
      }
    }
    throw new IOException(file + " has no " + name);
  }
}
