package dev.keelson.server.wire;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Since;
import org.jspecify.annotations.Nullable;

/**
 * Objects that only clients with one name and group may change.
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
    @Nullable String brokenBy,
    @Since(FormatVersion.V0_8) String group) {
  private static final String BEFORE_NAME = ", as \"";

  /** One whose holder is in no group. */
  public Claim(
      long number,
      String holder,
      String name,
      long expiryMillis,
      ObjectSet objects,
      @Nullable String brokenBy) {
    this(number, holder, name, expiryMillis, objects, brokenBy, "");
  }

  public Owner owner() {
    return new Owner(holder, group);
  }

  public boolean stands() {
    return brokenBy == null;
  }

  /** The refusal of another client's change to one of its objects. */
  public Reply.Refused refusalFor(long id) {
    return new Reply.Refused(
        Reply.Reason.LOCKED,
        "Object %s is claimed by %s%s%s\" (claim %s)"
            .formatted(id, holder, BEFORE_NAME, name, number));
  }

  /** Such a refusal, for a client that may not know the claim's name. Any other stays as it is. */
  public static Reply.Refused withoutName(Reply.Refused refusal) {
    int name = refusal.message().indexOf(BEFORE_NAME);
    return refusal.reason() == Reply.Reason.LOCKED && name >= 0
        ? new Reply.Refused(refusal.reason(), refusal.message().substring(0, name))
        : refusal;
  }
}
