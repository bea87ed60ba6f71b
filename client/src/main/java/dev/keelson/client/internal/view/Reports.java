package dev.keelson.client.internal.view;

import dev.keelson.client.internal.heap.Account;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Shares out the memory for the values that listeners are given. One call of a listener gets a part
 * of it, so that a few which block hold up no others. A watch that finds no room waits.
 */
final class Reports {
  private static final int CALLS_THAT_FIT = 4;

  final Account account;

  /** The bytes that each waiting watch needs, in the order of waiting. Needs the client's lock. */
  private final Map<Watcher, Long> waiting = new LinkedHashMap<>();

  Reports(Account account) {
    this.account = account;
  }

  long bytesOfOneCall() {
    return account.limit() / CALLS_THAT_FIT;
  }

  void await(Watcher watcher, long bytes) {
    waiting.put(watcher, bytes);
  }

  /** Resumes as many waiting watches as will now fit. Every round ends with this. */
  void wake() {
    long promised = 0;
    for (var all = waiting.entrySet().iterator(); all.hasNext(); all.remove()) {
      Map.Entry<Watcher, Long> next = all.next();
      if (!account.fitsAfter(promised, next.getValue())) {
        return;
      }
      promised += next.getKey().resume() ? next.getValue() : 0;
    }
  }
}
