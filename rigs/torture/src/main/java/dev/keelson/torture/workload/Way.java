package dev.keelson.torture.workload;

import java.util.random.RandomGenerator;

/** The calls through which a body can be committed. */
enum Way {
  /** {@code update} or {@code write}, which run it again after a conflict. */
  UPDATE,
  /** {@code begin} and {@code commit}. */
  BEGIN,
  /** An editing session's edit, and its {@code save}. */
  SAVE;

  static Way draw(RandomGenerator random) {
    return values()[random.nextInt(values().length)];
  }
}
