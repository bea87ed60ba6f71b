package dev.keelson.server.node.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.keelson.server.node.disk.LostCapacity.Peaks;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.Space;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the peaks of {@link LostCapacity} across restarts, since a disk may be filled while its
 * node is down. It is only a hint: a file that is missing, damaged or of a disk or limit of another
 * size is ignored.
 *
 * <p>It is one line of numbers: the folder's total room, the two peaks, and a hash of those three.
 */
final class CapacityFile {
  private static final Logger LOG = LoggerFactory.getLogger(CapacityFile.class);

  private final Path file;
  private Peaks saved = Peaks.NONE;

  CapacityFile(DiskReads reads, Path folder, long totalBytes) {
    file = folder.resolve("capacity");
    try {
      String line = new String(reads.readAll(file), US_ASCII);
      long[] numbers = Arrays.stream(line.strip().split(" ")).mapToLong(Long::parseLong).toArray();
      if (numbers.length > 2) {
        Peaks found = new Peaks(numbers[1], numbers[2]);
        saved = line.equals(lineOf(found, totalBytes)) ? found : Peaks.NONE;
      }
    } catch (IOException | NumberFormatException e) {
      LOG.debug("The folder's earlier capacity is not known", e);
    }
  }

  Peaks saved() {
    return saved;
  }

  /** Writes only once a peak has risen by half a margin. */
  void save(Peaks peaks, long totalBytes) {
    long step = Space.marginBytes(totalBytes) / 2;
    if (peaks.capacityBytes() > saved.capacityBytes() + step
        || peaks.sumBytes() > saved.sumBytes() + step) {
      try {
        DurableFiles.replace(file, lineOf(peaks, totalBytes).getBytes(US_ASCII));
        saved = peaks;
      } catch (IOException e) {
        LOG.debug("The folder's capacity will be saved later", e);
      }
    }
  }

  private static String lineOf(Peaks peaks, long totalBytes) {
    String numbers = totalBytes + " " + peaks.capacityBytes() + " " + peaks.sumBytes();
    return numbers + " " + numbers.hashCode() + "\n";
  }
}
