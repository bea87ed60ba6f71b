package dev.keelson.server.ledger;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Since;
import dev.keelson.protocol.TxId;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Owner;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The client incarnations that the sequencer has issued, each with its lanes' last outcomes. */
public final class ClientOutcomes {
  /** For a request that names an incarnation which was issued under another name. */
  public static final Reply.Refused NOT_THE_OWNER =
      new Reply.Refused(Reply.Reason.DENIED, "That belongs to another client");

  // Past either bound, the client that has gone longest without a commit is forgotten. One that
  // holds locks is never forgotten, and is counted apart. While groups have over half of the room,
  // it is one of theirs.

  /**
   * By lane, the last sequence number and its commit number, or 0 if it was fenced.
   *
   * @param endedLock the highest number among its locks that were released or have expired
   */
  public record Image(
      long client,
      String name,
      long[] sequences,
      long[] numbers,
      long endedLock,
      @Since(FormatVersion.V0_7) String group,
      @Since(FormatVersion.V0_7) String key) {}

  private static final class Client {
    final long id;
    final String name;
    final String group;
    final String key;

    /** For each lane, its last sequence number and that one's commit number. */
    long[] outcomes = {};

    long endedLock;
    boolean holdsLocks;

    Client(long id, String name, String group, String key) {
      this.id = id;
      this.group = group;
      this.key = key;
      this.name = name;
    }

    int lanes() {
      return outcomes.length / 2;
    }

    /** Its part of the checksum. */
    long checksum() {
      long sum = checksumOfHead();
      for (int lane = 0; lane < lanes(); lane++) {
        sum += checksumOf(lane);
      }
      return sum;
    }

    long checksumOfHead() {
      return mix(mix(id, name.hashCode()), endedLock);
    }

    long checksumOf(int lane) {
      long sequence = outcomes[2 * lane];
      return sequence == 0 ? 0 : mix(mix(mix(id, lane), sequence), outcomes[2 * lane + 1]);
    }

    boolean isInGroup() {
      return !group.isEmpty();
    }

    Owner account() {
      return Locks.accountOf(new Owner(name, group));
    }

    int lanesAsHolder() {
      return Math.max(lanes(), SequencerLimits.LANES_OF_ANY_HOLDER);
    }

    /** Each lane's sequence number, or with 1 its commit number. */
    long[] column(int column) {
      long[] values = new long[lanes()];
      Arrays.setAll(values, lane -> outcomes[2 * lane + column]);
      return values;
    }
  }

  private final Long2ObjectLinkedOpenHashMap<Client> byRecentUse =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The sum of the clients' checksums, kept up to date since adding them up takes too long. */
  private long checksum;

  /** The clients that hold no locks. After a registration, {@code counted <= MAX_CLIENTS}. */
  private int counted;

  /** The sum of those clients' lanes, which {@code MAX_LANES} bounds in the same way. */
  private int lanes;

  /** The groups' part of those two. */
  private int countedInGroups;

  private int lanesInGroups;

  /** The sum of {@code lanesAsHolder()} over the other clients that are in no group. */
  private long holdersLanes;

  /** The same for those in groups, which take none of that room. */
  private long holdersLanesInGroups;

  /** Those sums by {@link Locks#accountOf}. No value is 0. */
  private final Map<Owner, Long> holdersLanesByAccount = new HashMap<>();

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private long loaded;

  ClientOutcomes(List<Image> images) {
    for (Image image : images) {
      Client client = new Client(image.client, image.name, image.group, image.key);
      client.outcomes = new long[2 * image.sequences.length];
      Arrays.setAll(client.outcomes, i -> (i % 2 == 0 ? image.sequences : image.numbers)[i / 2]);
      client.endedLock = image.endedLock;
      count(client, 1);
      checksum += client.checksum();
      byRecentUse.put(image.client, client);
    }
  }

  ClientOutcomes(ClientOutcomes other) {
    checksum = other.checksum;
    other.byRecentUse.forEach(
        (id, known) -> {
          Client client = new Client(known.id, known.name, known.group, known.key);
          client.outcomes = known.outcomes.clone();
          client.endedLock = known.endedLock;
          client.holdsLocks = known.holdsLocks;
          count(client, 1);
          byRecentUse.put((long) id, client);
        });
  }

  /** The name under which the incarnation was issued, or null if it is not remembered. */
  public @Nullable String nameOf(long client) {
    return byRecentUse.get(client) instanceof Client known ? known.name : null;
  }

  /** Whose incarnation it is. The name is empty if it is not remembered. */
  public Owner ownerOf(long client) {
    return byRecentUse.get(client) instanceof Client known
        ? new Owner(known.name, known.group)
        : new Owner("", "");
  }

  /** The group of each name. It is empty if the name's incarnations are not all of one group. */
  Map<String, String> groupsByName() {
    Map<String, String> groups = new HashMap<>();
    byRecentUse
        .values()
        .forEach(client -> groups.merge(client.name, client.group, (a, b) -> a.equals(b) ? a : ""));
    return groups;
  }

  /** The group of the certificate with which it was issued, or empty. */
  String groupOf(long client) {
    return byRecentUse.get(client) instanceof Client known ? known.group : "";
  }

  /** The name of that certificate's key, or empty. */
  String keyOf(long client) {
    return byRecentUse.get(client) instanceof Client known ? known.key : "";
  }

  /** What became of the transaction, or null if it may still commit. */
  public @Nullable Reply outcome(TxId id) {
    Client client = byRecentUse.get(id.client());
    if (client == null) {
      return new Reply.Unknown();
    }
    long last = id.lane() < client.lanes() ? client.outcomes[2 * id.lane()] : 0;
    if (id.sequence() != last) {
      return id.sequence() > last ? null : new Reply.Unknown();
    }
    long number = client.outcomes[2 * id.lane() + 1];
    return number == 0 ? new Reply.Fenced() : new Reply.Committed(number);
  }

  /** Why the client cannot use this id's lane now, or null. */
  public Reply.@Nullable Refused checkRoomFor(TxId id) {
    return byRecentUse.get(id.client()) instanceof Client known && known.holdsLocks
        ? checkRoom(known, id.lane() + 1 - known.lanesAsHolder())
        : null;
  }

  /** Why the client cannot begin to hold locks now, or null. */
  Reply.@Nullable Refused checkRoomForHolder(long client) {
    return byRecentUse.get(client) instanceof Client known && !known.holdsLocks
        ? checkRoom(known, known.lanesAsHolder())
        : null;
  }

  private Reply.@Nullable Refused checkRoom(Client client, int moreLanes) {
    long ofAll = client.isInGroup() ? holdersLanesInGroups : holdersLanes;
    long ofName = holdersLanesByAccount.getOrDefault(client.account(), 0L);
    return moreLanes > 0
            && (ofAll + moreLanes > SequencerLimits.MAX_HOLDERS_LANES
                || ofName + moreLanes > SequencerLimits.MAX_HOLDERS_LANES_PER_NAME)
        ? new Reply.Refused(
            Reply.Reason.LIMIT, "Too many clients hold locks, or they commit too much at once")
        : null;
  }

  /** Whether a request for this lock may be a late copy, from before the lock ended. */
  public boolean mayHaveEnded(long client, long lock) {
    return byRecentUse.get(client) instanceof Client known && lock <= known.endedLock;
  }

  public static boolean isWellFormed(TxId id) {
    return id.lane() >= 0 && id.lane() < Limits.LANES && id.sequence() > 0;
  }

  void register(Command.Register command, FormatVersion version) {
    long client = command.client();
    Client fresh = new Client(client, command.name(), command.group(), command.key());
    checksum += fresh.checksum();
    byRecentUse.put(client, fresh);
    count(fresh, 1);
    forgetOldest(version);
  }

  void setHoldsLocks(long client, boolean holds) {
    if (byRecentUse.get(client) instanceof Client known) {
      count(known, -1);
      known.holdsLocks = holds;
      count(known, 1);
    }
  }

  void onLockEnded(long client, long lock) {
    if (byRecentUse.get(client) instanceof Client known) {
      checksum -= known.checksumOfHead();
      known.endedLock = Math.max(known.endedLock, lock);
      checksum += known.checksumOfHead();
    }
  }

  /** Records a transaction's outcome: its commit number, or 0 if it was fenced. */
  void settle(TxId id, long number, FormatVersion version) {
    Client client = Objects.requireNonNull(byRecentUse.getAndMoveToLast(id.client()));
    if (id.lane() >= client.lanes()) {
      count(client, -1);
      client.outcomes = Arrays.copyOf(client.outcomes, 2 * (id.lane() + 1));
      count(client, 1);
      forgetOldest(version);
    }
    CoreContext.check(
        id.sequence() > client.outcomes[2 * id.lane()], "a transaction is decided once");
    checksum -= client.checksumOf(id.lane());
    client.outcomes[2 * id.lane()] = id.sequence();
    client.outcomes[2 * id.lane() + 1] = number;
    checksum += client.checksumOf(id.lane());
  }

  /** Makes it quicker to look at this client next. */
  void expect(long client) {
    if (byRecentUse.get(client) instanceof Client known) {
      loaded += known.outcomes.length;
    }
  }

  /** Of all that the image holds, but for its order. All releases must agree on it. */
  long checksum() {
    return checksum;
  }

  private static long mix(long hash, long value) {
    long product = (Long.rotateLeft(hash, 29) ^ value) * 0x9E3779B97F4A7C15L;
    return product ^ product >>> 32;
  }

  List<Image> image() {
    List<Image> images = new ArrayList<>(byRecentUse.size());
    byRecentUse.forEach(
        (id, client) ->
            images.add(
                new Image(
                    id,
                    client.name,
                    client.column(0),
                    client.column(1),
                    client.endedLock,
                    client.group,
                    client.key)));
    return images;
  }

  private void forgetOldest(FormatVersion version) {
    if (isFull()) {
      if (version.includes(FormatVersion.V0_8)) {
        forgetOldest(Client::isInGroup, this::isFullOfGroups);
      }
      forgetOldest(_ -> true, this::isFull);
    }
  }

  private void forgetOldest(Predicate<Client> among, BooleanSupplier goesOn) {
    for (var oldest = byRecentUse.values().iterator(); goesOn.getAsBoolean(); ) {
      Client client = oldest.next();
      if (!client.holdsLocks && among.test(client)) {
        count(client, -1);
        checksum -= client.checksum();
        oldest.remove();
      }
    }
  }

  private boolean isFull() {
    return counted > SequencerLimits.MAX_CLIENTS || lanes > SequencerLimits.MAX_LANES;
  }

  private boolean isFullOfGroups() {
    return (counted > SequencerLimits.MAX_CLIENTS
            && countedInGroups > SequencerLimits.MAX_CLIENTS / 2)
        || (lanes > SequencerLimits.MAX_LANES && lanesInGroups > SequencerLimits.MAX_LANES / 2);
  }

  private void count(Client client, int sign) {
    if (client.holdsLocks) {
      long added = (long) sign * client.lanesAsHolder();
      if (client.isInGroup()) {
        holdersLanesInGroups += added;
      } else {
        holdersLanes += added;
      }
      holdersLanesByAccount.merge(
          client.account(), added, (held, more) -> held + more == 0 ? null : held + more);
    } else {
      counted += sign;
      lanes += sign * client.lanes();
      if (client.isInGroup()) {
        countedInGroups += sign;
        lanesInGroups += sign * client.lanes();
      }
    }
  }
}
