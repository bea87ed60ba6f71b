package dev.keelson.server.wire;

import dev.keelson.protocol.ObjectSet;
import org.jspecify.annotations.Nullable;

/**
 * Objects that only clients with one name may change.
 *
 * @param number unique in the database. A claim keeps it while it is renewed.
 * @param expiryMillis on the log's clock
 * @param brokenBy the admin who broke it. It then keeps out only its own holder, until that
 *     releases it, takes it again or lets it expire.
 */
public record Claim(
    long number,
    String holder,
    String name,
    long expiryMillis,
    ObjectSet objects,
    @Nullable String brokenBy) {
  public boolean stands() {
    return brokenBy == null;
  }
}
