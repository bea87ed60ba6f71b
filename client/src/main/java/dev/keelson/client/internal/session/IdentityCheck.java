package dev.keelson.client.internal.session;

import dev.keelson.protocol.Reply;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the database that answers at an address is the client's. Another one may stand at
 * a node's address, and commits sent there would be lost. A rehearsed restore never gets this far:
 * its nodes open no session that did not ask for one.
 *
 * <p>A client that has had a session follows another database only once it has tried every node
 * that it knew, and a majority of them have answered as that database. It never follows one that is
 * empty, which may be about to receive a restore.
 *
 * <p>Before its first session a client knows only the addresses that it was given. It takes the
 * database of its cache file, or one that lists or answers at a majority of those addresses. With
 * no cache file and no majority, it takes the only database that answers, since its list may be
 * outdated.
 */
final class IdentityCheck {
  private final Set<String> given;

  /** The members at the last session's start. Empty before the first. */
  private Set<String> members = Set.of();

  /** Since the last session, the database that last answered at each address. */
  private final Map<String, Long> answers = new HashMap<>();

  /** Since the last session, the addresses that have answered or failed. */
  private final Set<String> tried = new HashSet<>();

  /** By address, the restored database that has said there that the client is revoked. */
  private final Map<String, Long> revokedBy = new HashMap<>();

  /** The last address that offered a first session to a client with no cache file. */
  private @Nullable String offering;

  IdentityCheck(List<String> given) {
    this.given = new HashSet<>(given);
  }

  /**
   * Why no session may open with the database at this address, or null if one may.
   *
   * @param own the identity of the database that the cache holds, or 0
   * @param listed the members of the database that has answered, its mirrors included
   */
  @Nullable String objection(
      long own, String address, long identity, List<String> listed, long commitNumber) {
    if (identity == own) {
      return null;
    }
    if (members.isEmpty() && answers.isEmpty()) {
      tried.clear(); // Those nodes were not asked whose they are.
    }
    tried.add(address);
    answers.put(address, identity);
    offering = own == 0 ? address : null;
    return members.isEmpty()
        ? objectionAtStart(own, identity, listed)
        : objectionToMoving(identity, commitNumber);
  }

  void onRevoked(String address, Reply.Revoked notice) {
    if (!notice.restoredAt().isEmpty() && !notice.databases().isEmpty()) {
      revokedBy.put(address, notice.databases().getFirst());
    }
  }

  /** Whether the notice is from a restore that the client would start with, were it not revoked. */
  boolean wouldStartWith(Reply.Revoked notice) {
    return !notice.databases().isEmpty()
        && hasMostGiven(notice.restoredAt(), addressesOf(notice.databases().getFirst(), revokedBy));
  }

  /** Whether a database lists most of the client's addresses, or has answered at most of them. */
  private boolean hasMostGiven(List<String> listed, List<String> answeredAt) {
    return isMajority(listed, given) || isMajority(answeredAt, given);
  }

  /** Whether to ask each node for its identity, which one without a quorum can still tell. */
  boolean wantsIdentities() {
    return members.isEmpty() && !answers.isEmpty();
  }

  /** The given addresses that have neither answered nor failed. */
  List<String> untried() {
    return given.stream().filter(address -> !tried.contains(address)).sorted().toList();
  }

  /** An address that was left until the others had been asked, once none has another database. */
  @Nullable String unrivalledOffer() {
    return isUnrivalled() ? offering : null;
  }

  /** Notes a node's identity, which is 0 while its disk is empty. */
  void onIdentified(String address, long identity) {
    if (identity != 0) {
      answers.put(address, identity);
    }
  }

  /** Notes a connection that ended with no session. */
  void onTried(String address) {
    tried.add(address);
  }

  void onOpened(List<String> listed) {
    members = new HashSet<>(listed);
    answers.clear();
    tried.clear();
  }

  private @Nullable String objectionAtStart(long own, long identity, List<String> listed) {
    if (hasMostGiven(listed, addressesOf(identity, answers))) {
      return null;
    }
    return own == 0 && isUnrivalled()
        ? null
        : "it holds another database than %s. Give the addresses of one cluster's nodes"
            .formatted(own == 0 ? "the other addresses do" : "the cache file does");
  }

  private boolean isUnrivalled() {
    return tried.containsAll(given) && Set.copyOf(answers.values()).size() == 1;
  }

  private @Nullable String objectionToMoving(long identity, long commitNumber) {
    if (commitNumber == 0) {
      return "it holds another database, which is empty. Restore a backup, or connect anew";
    }
    return tried.containsAll(members) && isMajority(addressesOf(identity, answers), members)
        ? null
        : "it holds another database, which has not replaced a majority of this one's nodes."
            + " To use it, connect anew";
  }

  private static List<String> addressesOf(long identity, Map<String, Long> answers) {
    return answers.keySet().stream()
        .filter(address -> answers.getOrDefault(address, 0L) == identity)
        .toList();
  }

  private static boolean isMajority(Collection<String> some, Set<String> all) {
    return 2 * all.stream().filter(some::contains).count() > all.size();
  }
}
