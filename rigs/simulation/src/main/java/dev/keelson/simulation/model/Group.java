package dev.keelson.simulation.model;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * One state of the model. Messages are implicit: a campaign's request for votes and every prefix of
 * its winner's log stay in flight for ever, to any run of any replica, and the votes and
 * acknowledgements once given may be counted at any later time.
 *
 * <p>All that concerns a replica is kept with it, so that states which differ only in the names of
 * replicas have one fingerprint.
 */
final class Group {
  /** What a replica's disk holds. */
  record Disk(int term, int log) {
    static final Disk EMPTY = new Disk(0, Log.EMPTY);
  }

  /**
   * An attempt to lead, and the leadership if it succeeds.
   *
   * @param log the candidate's, then the leader's in memory
   * @param opening the index of the marker that opens the term, or 0 while it has not been won
   * @param changes a bit for each index at which it appended a change of the voters
   */
  record Campaign(int term, int log, int opening, int commit, int changes) {
    boolean won() {
      return opening != 0;
    }
  }

  /**
   * One replica's part in one campaign.
   *
   * @param firstFresh the index of the first entry appended since this run started
   * @param acks four bits for each index: what is acknowledged on condition that it is committed
   */
  record Part(Vote vote, Boot boot, int firstFresh, int acks) {
    static final Part NONE = new Part(Vote.NONE, Boot.AS_AT_START, 0, 0);

    /** Adds an acknowledgement that counts once the index {@code after} is committed. */
    Part acknowledge(int index, int after) {
      return withAck(after, Math.max(index, ack(after)));
    }

    /** Drops what no longer matters once this index is committed. */
    Part committed(int commit) {
      int counted = counted(commit);
      Part part = withAck(0, counted > commit ? counted : 0);
      for (int after = 1; after <= commit; after++) {
        part = part.withAck(after, 0);
      }
      return part;
    }

    int counted(int commit) {
      int best = 0;
      for (int after = 0; after <= commit; after++) {
        best = Math.max(best, ack(after));
      }
      return best;
    }

    private int ack(int after) {
      return (acks >>> (4 * after)) & 15;
    }

    private Part withAck(int after, int index) {
      return new Part(vote, boot, firstFresh, acks ^ ((ack(after) ^ index) << (4 * after)));
    }
  }

  /** What a vote is good for. */
  record Vote(boolean majority, boolean reform) {
    static final Vote NONE = new Vote(false, false);
  }

  /** How a replica's present run relates to a campaign. */
  enum Boot {
    AS_AT_START,
    LATER,
    /** It voted, and the campaign has not been won yet. */
    VOTED,
    /** It voted, and the campaign was won by re-forming. */
    REFORMED
  }

  /** A replica. Changed only between {@link Group#edit} and the next fingerprint. */
  static final class Replica {
    Disk disk = Disk.EMPTY;
    boolean admitted;

    /** It lost data and has not been admitted since. The replica itself cannot tell. */
    boolean damaged;

    /** The sets of voters that it is in. Only replicas of one role can swap names. */
    int role;

    /** The changes of the voters that it knows to be committed. This is not on its disk. */
    int noted;

    /** The campaign that this run is fighting or leading, or 0. */
    int campaign;

    /** A campaign of an earlier run whose votes may still arrive, or 0. */
    int abandoned;

    /** By campaign number. */
    Part[] parts = {};

    private Replica copy() {
      Replica other = new Replica();
      other.disk = disk;
      other.admitted = admitted;
      other.damaged = damaged;
      other.role = role;
      other.noted = noted;
      other.campaign = campaign;
      other.abandoned = abandoned;
      other.parts = parts.clone();
      return other;
    }

    @SuppressWarnings("EnumOrdinal") // Nothing outlives the search.
    private long fingerprint() {
      long hash = mix(pack(disk.term, campaign, abandoned, bits(admitted, damaged)), disk.log);
      hash = mix(hash, pack(0, 0, role, noted));
      for (Part part : parts) {
        int vote = bits(part.vote.majority, part.vote.reform);
        hash = mix(hash, pack(vote, part.boot.ordinal(), part.firstFresh, part.acks));
      }
      return hash;
    }
  }

  final Replica[] replicas;

  /** By number, from 1. */
  final Campaign[] campaigns;

  int lastCampaign;
  int entries;
  int restarts;

  /** A group whose first replica leads term 1, with one entry committed everywhere. */
  Group(Bounds bounds) {
    int log = Log.append(Log.EMPTY, 1);
    campaigns = new Campaign[bounds.campaigns() + 2];
    campaigns[1] = new Campaign(1, log, 1, 1, 0);
    lastCampaign = 1;
    replicas = new Replica[bounds.replicas()];
    for (int i = 0; i < replicas.length; i++) {
      replicas[i] = new Replica();
      replicas[i].disk = new Disk(1, log);
      replicas[i].admitted = true;
      replicas[i].role = bounds.role(i);
      replicas[i].parts = new Part[campaigns.length];
      Arrays.fill(replicas[i].parts, Part.NONE);
    }
    replicas[0].campaign = 1;
  }

  Group(Group other) {
    replicas = other.replicas.clone();
    campaigns = other.campaigns.clone();
    lastCampaign = other.lastCampaign;
    entries = other.entries;
    restarts = other.restarts;
  }

  /** A replica that no other state shares. */
  Replica edit(int replica) {
    replicas[replica] = replicas[replica].copy();
    return replicas[replica];
  }

  int count(Predicate<Replica> which) {
    int count = 0;
    for (Replica replica : replicas) {
      count += which.test(replica) ? 1 : 0;
    }
    return count;
  }

  /** The same among the voters after this many changes. */
  int count(int changes, Predicate<Replica> which) {
    int count = 0;
    for (Replica replica : replicas) {
      count += ((replica.role >> changes) & 1) != 0 && which.test(replica) ? 1 : 0;
    }
    return count;
  }

  /** How many changes of the voters a log holds. */
  int changesIn(int log) {
    int changes = 0;
    for (int index = Log.length(log); index > 0; index--) {
      changes += (campaigns[Log.entry(log, index)].changes >> index) & 1;
    }
    return changes;
  }

  int committedChanges(Campaign campaign) {
    return changesIn(Log.prefix(campaign.log, campaign.commit));
  }

  /** Orders logs as an election does: by the last entry's term, then by length. */
  int recency(int log) {
    int length = Log.length(log);
    return length == 0 ? 0 : campaigns[Log.entry(log, length)].term * 16 + length;
  }

  long fingerprint() {
    long hash = 0;
    for (Replica replica : replicas) {
      hash += replica.fingerprint();
    }
    for (int number = 1; number <= lastCampaign; number++) {
      Campaign c = campaigns[number];
      hash = mix(hash, pack(c.term, c.opening, c.commit, c.log) | (long) c.changes << 56);
    }
    return mix(hash, pack(0, 0, entries, restarts));
  }

  private static int bits(boolean first, boolean second) {
    return (first ? 1 : 0) + (second ? 2 : 0);
  }

  /** Three small numbers and a large one. */
  private static long pack(long a, long b, long c, int large) {
    return (a << 48) | (b << 40) | (c << 32) | Integer.toUnsignedLong(large);
  }

  private static long mix(long hash, long value) {
    return HashCommon.murmurHash3(HashCommon.mix(hash + 1) ^ value);
  }
}
