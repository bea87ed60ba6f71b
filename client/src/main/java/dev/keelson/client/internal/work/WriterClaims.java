package dev.keelson.client.internal.work;

import dev.keelson.client.Claim;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.txn.ClientClaims;
import dev.keelson.protocol.ObjectSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The claims that the library takes on the heads of alternatives. All of one name's sessions on an
 * alternative share a claim, so a session releases it only on a condition.
 */
public final class WriterClaims {
  private static final Duration LIFE = Duration.ofDays(30);
  private static final String PREFIX = "alternative ";
  private static final Pattern NAME = Pattern.compile(PREFIX + "([1-9]\\d{0,17})");

  private final ClientClaims claims;
  private final Cache cache;

  public WriterClaims(ClientClaims claims, Cache cache) {
    this.claims = claims;
    this.cache = cache;
  }

  /** Whether the library took it. An application may call its own claim "alternative 2". */
  public boolean includes(Claim claim) {
    return headOf(claim) != 0
        && Arrays.stream(claims.objectsOf(claim.number())).allMatch(id -> id == headOf(claim));
  }

  /** Takes or renews the claim, and returns its holder's name. */
  String take(long head) {
    return claims.take(cache, PREFIX + head, LIFE, ObjectSet.of(head)).holder();
  }

  /** See {@link ClientClaims#releaseIf}. */
  void releaseIf(long head, BooleanSupplier isUnused) {
    claims.releaseIf(cache, PREFIX + head, isUnused);
  }

  /**
   * Releases this name's claims that are broken, or have outlived their alternatives. A broken one
   * would fail every commit of the name that looks at the list of alternatives.
   */
  void releaseLeftOvers(LongPredicate isGone) {
    for (Claim claim : claims.list(true)) {
      long head = headOf(claim);
      BooleanSupplier isLeftOver =
          () -> claim.brokenBy().isPresent() ? !holds(claim.holder(), head) : isGone.test(head);
      if (includes(claim) && isLeftOver.getAsBoolean()) {
        releaseIf(head, isLeftOver);
      }
    }
  }

  private boolean holds(String holder, long head) {
    return claims.on(head).filter(standing -> standing.holder().equals(holder)).isPresent();
  }

  /** The id in a claim's name, or 0 if it is not named as the library's are. */
  private static long headOf(Claim claim) {
    Matcher name = NAME.matcher(claim.name());
    return name.matches() && claim.size() == 1 ? Long.parseLong(name.group(1)) : 0;
  }
}
