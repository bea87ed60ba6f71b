package dev.keelson.simulation.model;

/**
 * A log packed into an int, four bits an entry. An entry is the number, from 1, of the campaign
 * whose winner appended it; with its index that names it. In hexadecimal, the newest comes first.
 */
final class Log {
  static final int CAPACITY = 7;
  static final int EMPTY = 0;

  private Log() {}

  static int length(int log) {
    return (35 - Integer.numberOfLeadingZeros(log)) / 4;
  }

  static int append(int log, int campaign) {
    return log | (campaign << (4 * length(log)));
  }

  static int entry(int log, int index) {
    return (log >>> (4 * (index - 1))) & 15;
  }

  static int prefix(int log, int length) {
    return log & ((1 << (4 * length)) - 1);
  }

  static boolean startsWith(int log, int prefix) {
    return prefix(log, length(prefix)) == prefix;
  }
}
