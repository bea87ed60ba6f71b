package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that a client knows, which it tries in turn from a random start. */
final class KnownGateways {
  private static final long FIRST_PAUSE_NANOS = 10_000_000;
  static final long LONGEST_PAUSE_NANOS = 400_000_000;
  private static final long DENIED_PAUSE_NANOS = 1_000_000_000;
  private static final long LONGEST_DENIED_NANOS = 30_000_000_000L;
  private static final long FIRST_STAY_NANOS = 4_000_000_000L;
  private static final long LONGEST_STAY_NANOS = 60_000_000_000L;

  private final Platform platform;
  private final List<String> given;
  private List<String> order = new ArrayList<>();
  private int next;

  /** The second site's nodes, which are not tried in turn even if they were given. */
  private List<String> mirrors = List.of();

  private int nextMirror;

  // Since the last session: connections that ended, those that were denied, and long pauses.
  private int failures;
  private int denials;
  private int backoffs;

  private boolean drawn;
  private boolean declinesReferrals;
  private long stayNanos;
  private long stayUntilNanos;

  KnownGateways(Platform platform, List<String> given) {
    this.platform = platform;
    this.given = given;
    declinesReferrals = given.size() == 1;
    stayUntilNanos = platform.nanoTime();
    arrange(List.of(), null);
  }

  void startAt(String address) {
    drawn = true;
    order.remove(address);
    order.addFirst(address);
  }

  void declineReferrals() {
    declinesReferrals = true;
  }

  void turnTo(String address) {
    next = Math.max(0, order.indexOf(address));
  }

  List<String> all() {
    return List.copyOf(order);
  }

  String next() {
    next %= order.size();
    return order.get(next++);
  }

  /** One of the second site, in turn; or null if there is none. */
  @Nullable String nextMirror() {
    return mirrors.isEmpty() ? null : mirrors.get(Math.floorMod(nextMirror++, mirrors.size()));
  }

  /** Takes effect with the next list of gateways. */
  void setMirrors(List<String> addresses) {
    if (!addresses.equals(mirrors)) {
      mirrors = addresses;
      nextMirror = (int) platform.randomLong();
    }
  }

  /** The sites have changed roles, and this address has offered a session. */
  void onOtherSiteServing(String address, List<String> learned) {
    failures = 0;
    arrange(learned, null);
    turnTo(address);
  }

  /** The next in turn that is none of these, or null if there is no other. */
  @Nullable String nextBut(String... passedOver) {
    return Stream.generate(this::next)
        .limit(order.size())
        .filter(address -> !List.of(passedOver).contains(address))
        .findFirst()
        .orElse(null);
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
   * Whether to follow a referral now. Each move costs a check of the cache, so a workstation then
   * stays a while, and twice as long each time that it soon moves again. A client that was given
   * one address has made its choice.
   */
  boolean takesReferral(boolean isUrgent) {
    boolean takes = !declinesReferrals && (isUrgent || platform.nanoTime() - stayUntilNanos >= 0);
    if (takes) {
      long now = platform.nanoTime();
      boolean hadSettled = now - stayUntilNanos > LONGEST_STAY_NANOS;
      stayNanos = Math.clamp(hadSettled ? 0 : 2 * stayNanos, FIRST_STAY_NANOS, LONGEST_STAY_NANOS);
      stayUntilNanos = now + stayNanos;
    }
    return takes;
  }

  /** Notes a session's start. Its gateway will be the last to be tried again. */
  void onOpened(String address, List<String> learned) {
    failures = 0;
    denials = 0;
    backoffs = 0;
    drawn = true;
    arrange(learned, address);
  }

  /** Notes a connection's end, and returns how long to wait before the next. */
  long onFailed(boolean denied) {
    int rounds = Math.min(failures++ / order.size(), 10);
    denials += denied ? 1 : 0;
    // One node's refusal may be its own fault. That of most will not pass soon.
    if (denied && allHaveFailed() && 2 * denials > failures) {
      long pause = Math.min(DENIED_PAUSE_NANOS << Math.min(backoffs++, 10), LONGEST_DENIED_NANOS);
      return pause - Math.floorMod(platform.randomLong(), pause / 2);
    }
    return Math.floorMod(
        platform.randomLong(), Math.min(FIRST_PAUSE_NANOS << rounds, LONGEST_PAUSE_NANOS));
  }

  boolean allHaveFailed() {
    return failures >= order.size();
  }

  private void arrange(List<String> learned, @Nullable String last) {
    List<String> shuffled = new ArrayList<>();
    for (String address : Stream.concat(given.stream(), learned.stream()).distinct().toList()) {
      if (!address.equals(last) && !mirrors.contains(address)) {
        shuffled.add(Math.floorMod(platform.randomLong(), shuffled.size() + 1), address);
      }
    }
    if (last != null && !mirrors.contains(last)) {
      shuffled.add(last);
    }
    order = shuffled;
    next = 0;
  }
}
