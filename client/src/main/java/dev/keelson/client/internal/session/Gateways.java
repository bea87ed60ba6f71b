package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that a client knows, which it tries in turn from a random start. */
final class Gateways {
  private static final long FIRST_PAUSE_NANOS = 10_000_000;
  private static final long LONGEST_PAUSE_NANOS = 400_000_000;

  private final Platform platform;
  private final List<String> given;
  private final List<String> order = new ArrayList<>();
  private final Set<String> unreached = new HashSet<>();
  private int next;
  private int failures;
  private boolean drawn;

  /** The gateway that sent the client away, until it has reached another. */
  private @Nullable String fled;

  private @Nullable String current;

  /** The last gateway whose connection ended unasked. */
  private @Nullable String failed;

  Gateways(Platform platform, List<String> given) {
    this.platform = platform;
    this.given = given;
    arrange(List.of(), null);
  }

  String next() {
    next %= order.size();
    current = order.get(next++);
    return current;
  }

  /**
   * Whether to leave the first gateway that answers for one drawn from the whole cluster. Otherwise
   * the few nodes that every workstation is given would serve them all. One address is a choice.
   */
  boolean prefersAnother(String address, List<String> learned) {
    if (drawn || given.size() == 1 || learned.size() <= given.size()) {
      return false;
    }
    drawn = true;
    arrange(learned, null);
    return !order.getFirst().equals(address);
  }

  /**
   * Makes this gateway the next to be tried, unless the client was given its choice, or was sent
   * there before and did not get in.
   */
  boolean follow(String address) {
    if (given.size() == 1 || !unreached.add(address)) {
      return false;
    }
    order.remove(address);
    order.addFirst(address);
    next = 0;
    return true;
  }

  /**
   * Makes that gateway the next to be tried, unless the client has just come back to this one for
   * want of any other. It comes back after two failures, since a slow gateway is better than none.
   */
  boolean flee(String from, String to) {
    if (from.equals(fled)) {
      fled = null;
      return false;
    }
    fled = from;
    order.removeAll(List.of(from, to));
    // The gateway may not know yet what the client has just found out about that node.
    order.add(to.equals(failed) ? order.size() : 0, to);
    order.add(Math.min(2, order.size()), from);
    next = 0;
    return true;
  }

  /** Notes a session's start. Its gateway will be the last to be tried again. */
  void onOpened(String address, List<String> learned) {
    failures = 0;
    unreached.remove(address);
    fled = address.equals(fled) ? fled : null;
    drawn = true;
    arrange(learned, address);
  }

  /** Notes a connection's end, and returns how long to wait before the next. */
  long onFailed() {
    failed = Objects.equals(current, fled) ? failed : current;
    int rounds = Math.min(failures++ / order.size(), 10);
    return Math.floorMod(
        platform.randomLong(), Math.min(FIRST_PAUSE_NANOS << rounds, LONGEST_PAUSE_NANOS));
  }

  boolean allHaveFailed() {
    return failures >= order.size();
  }

  private void arrange(List<String> learned, @Nullable String last) {
    order.clear();
    for (String address : Stream.concat(given.stream(), learned.stream()).distinct().toList()) {
      if (!address.equals(last)) {
        order.add(Math.floorMod(platform.randomLong(), order.size() + 1), address);
      }
    }
    if (last != null) {
      order.add(last);
    }
    next = 0;
  }
}
