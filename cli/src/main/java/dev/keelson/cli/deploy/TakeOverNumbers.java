package dev.keelson.cli.deploy;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The commit numbers from which take-overs went on, as a cluster's folder notes them. An earlier
 * backup does not know of them, and its restore must go past them.
 */
public final class TakeOverNumbers {
  /** It ends in a full stop, so that a torn one is passed over. */
  private static final Pattern LINE =
      Pattern.compile("database (\\p{XDigit}{16}) commit (\\p{XDigit}{1,16})\\.");

  private TakeOverNumbers() {}

  public static void note(ClusterFolder folder, long database, long resumedAt) throws IOException {
    String line = "database %016x commit %x.".formatted(database, resumedAt);
    for (ClusterFolder one : folder.withForerunners()) {
      if (one.isWritable() && !ClusterFolder.lines(one.takeOversFile()).contains(line)) {
        PrivateFiles.append(one.takeOversFile(), List.of(line));
      }
    }
  }

  /** The highest that these folders and their forerunners note of any other database, or 0. */
  public static long highestBeside(long database, List<ClusterFolder> folders) throws IOException {
    long highest = 0;
    for (ClusterFolder folder : folders) {
      for (String line : folder.sharedLines(ClusterFolder::takeOversFile)) {
        for (Matcher found = LINE.matcher(line); found.find(); ) {
          if (HexFormat.fromHexDigitsToLong(found.group(1)) != database) {
            highest = Math.max(highest, HexFormat.fromHexDigitsToLong(found.group(2)));
          }
        }
      }
    }
    return highest;
  }
}
