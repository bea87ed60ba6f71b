package dev.keelson.audit.power;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** The switch that all machines of one room share: {@code struct board} of cut.c. */
final class Mains {
  // Offsets in the board.
  private static final int OFF = 0;
  private static final int COUNTDOWN = 8;
  private static final int BROKEN_FSYNC = 16;
  private static final int ONLY_SLOT = 24;
  private static final int PATTERN = 32;
  private static final int LAST_CALL = 256;
  private static final int SLOTS = 512;

  // Offsets in a machine's slot.
  private static final int FROZEN = 8;
  private static final int LOG_MICROS = 16;
  private static final int OTHER_MICROS = 24;
  private static final int SLOT_BYTES = 32;

  /** Where fsync does nothing, to show that the check notices. */
  enum BrokenFsync {
    NONE,
    ALL,
    FOLDERS
  }

  final Path file;
  private final MappedByteBuffer board;

  Mains(Path file, BrokenFsync broken) throws IOException {
    this.file = file;
    try (var channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      board = channel.map(FileChannel.MapMode.READ_WRITE, 0, 4096);
    }
    board
        .order(ByteOrder.nativeOrder())
        .putLong(
            BROKEN_FSYNC,
            switch (broken) {
              case NONE -> 0;
              case ALL -> 1;
              case FOLDERS -> 2;
            });
  }

  /** The power goes just before the count-th call that matches, on one machine or (0) on any. */
  void arm(String pattern, int count, int slot) {
    board
        .putLong(COUNTDOWN, 0)
        .put(PATTERN, Arrays.copyOf(pattern.getBytes(StandardCharsets.UTF_8), SLOTS - PATTERN))
        .putLong(ONLY_SLOT, slot)
        .putLong(COUNTDOWN, count);
  }

  boolean isOff() {
    VarHandle.fullFence();
    return board.getLong(OFF) != 0;
  }

  void off() {
    board.putLong(OFF, 1).putLong(COUNTDOWN, 0);
  }

  void on() {
    board.putLong(OFF, 0).put(LAST_CALL, new byte[SLOTS - LAST_CALL]);
  }

  String lastCall() {
    byte[] bytes = new byte[SLOTS - LAST_CALL];
    board.get(LAST_CALL, bytes);
    return new String(bytes, StandardCharsets.UTF_8).trim();
  }

  void freeze(int slot, boolean frozen) {
    board.putLong(SLOTS + SLOT_BYTES * slot + FROZEN, frozen ? 1 : 0);
  }

  void fsyncTakes(int slot, long logMicros, long otherMicros) {
    board
        .putLong(SLOTS + SLOT_BYTES * slot + LOG_MICROS, logMicros)
        .putLong(SLOTS + SLOT_BYTES * slot + OTHER_MICROS, otherMicros);
  }
}
