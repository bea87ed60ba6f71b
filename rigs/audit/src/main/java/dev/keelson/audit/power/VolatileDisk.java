package dev.keelson.audit.power;

import dev.keelson.audit.cluster.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** A folder whose unsynced changes can be taken back, from the notes that cut.c keeps. */
record VolatileDisk(Path root, Path notes, Trial trial) {
  /**
   * What becomes of changes that no fsync covered. SOME decides for each sector, length and name by
   * itself.
   */
  enum Loss {
    ALL,
    SOME,
    NONE
  }

  /** {@code struct undo} of cut.c. */
  private record Undo(
      long kind, long sequence, long offset, long length, long oldSize, byte[] old) {
    static final int HEAD_BYTES = 48;
    static final int TRUNCATION = 1;
    static final int SYNC = 2;
  }

  private static final int SECTOR = 512;

  void forgetNotes() throws IOException {
    Folders.delete(notes);
    Files.createDirectories(notes.resolve("data"));
    Files.createDirectories(notes.resolve("keep"));
  }

  /** Takes back what was not durable. The process must be dead. */
  void lose(Loss loss) throws IOException {
    if (loss != Loss.NONE) {
      loseNames(loss);
      try (var files = Files.walk(root)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Path undos = notes.resolve("data/" + Files.getAttribute(file, "unix:ino"));
          if (Files.exists(undos)) {
            loseBytes(file, unsynced(undos), loss);
          }
        }
      }
    }
    forgetNotes();
  }

  /** A note is of a Creation, a Rename, an Unlink, or the Sync of a folder. */
  private void loseNames(Loss loss) throws IOException {
    Path names = notes.resolve("names");
    Map<Path, Long> synced = new HashMap<>();
    Set<Path> needed = new HashSet<>(); // Names on which a later change that lasts depends.
    for (String line :
        Files.exists(names) ? Files.readAllLines(names).reversed() : List.<String>of()) {
      String[] words = line.split("\t", -1);
      long sequence = Long.parseLong(words[1]);
      Path path = Path.of(words[2]);
      Path from = Path.of(words[words.length - 1]);
      Path kept = notes.resolve("keep/" + sequence);
      if (words[0].equals("S")) {
        synced.merge(path, sequence, Math::max);
      } else if (sequence < synced.getOrDefault(path.getParent(), 0L)
          || needed.contains(path)
          || needed.contains(from)
          || (loss == Loss.SOME && trial.random.nextBoolean())) {
        needed.addAll(List.of(path, from));
      } else {
        trial.count("names taken back", 1);
        if (words[0].equals("C")) {
          Folders.delete(path);
        }
        if (words[0].equals("R") && Files.exists(path)) {
          Files.move(path, from);
        }
        if (Files.exists(kept) && Files.exists(path.getParent())) {
          Files.move(kept, path);
        }
      }
    }
  }

  private static List<Undo> unsynced(Path file) throws IOException {
    List<Undo> undos = new ArrayList<>();
    ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.nativeOrder());
    while (in.remaining() >= Undo.HEAD_BYTES) {
      Undo undo =
          new Undo(
              in.getLong(),
              in.getLong(),
              in.getLong(),
              in.getLong(),
              in.getLong(),
              new byte[(int) in.getLong()]);
      if (in.remaining() < undo.old.length) {
        break; // It was killed before the change itself.
      }
      in.get(undo.old);
      if (undo.kind == Undo.SYNC) {
        undos.removeIf(earlier -> earlier.sequence < undo.sequence);
      } else {
        undos.add(undo);
      }
    }
    return undos;
  }

  private void loseBytes(Path path, List<Undo> undos, Loss loss) throws IOException {
    Random random = trial.random;
    int count = undos.size();
    trial.count("writes at risk", count);
    int changesInLength = loss == Loss.ALL ? 0 : random.nextInt(count + 1);
    double share = trial.pick(List.of(0.02, 0.5, 0.5, 0.95));
    Map<Long, Integer> changesInSector = new HashMap<>();
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long length = changesInLength < count ? undos.get(changesInLength).oldSize : file.length();
      for (int i = count - 1; i >= 0; i--) {
        Undo undo = undos.get(i);
        byte[] old = Arrays.copyOf(undo.old, (int) undo.length);
        for (long at = undo.offset, end; at < undo.offset + undo.length; at = end) {
          end = Math.min(undo.offset + undo.length, (at / SECTOR + 1) * SECTOR);
          int lasting =
              undo.kind == Undo.TRUNCATION
                  ? changesInLength
                  : changesInSector.computeIfAbsent(
                      at / SECTOR,
                      _ ->
                          loss == Loss.ALL
                              ? 0
                              : random.nextDouble() < share ? random.nextInt(count) : count);
          if (i >= lasting) {
            file.seek(at);
            file.write(old, (int) (at - undo.offset), (int) (end - at));
          }
        }
      }
      file.setLength(length);
    }
  }
}
