package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.heap.ObjectSizes;
import dev.keelson.protocol.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The newest known version, the <i>head</i>, of each of a page's {@link #known} slots. A head is
 * current from its own number up to the page's {@link #verified} number, and is read only within
 * that range. Any other slot shows a number that is too new for every snapshot.
 *
 * <p>Heads lie {@link Packed}. A change is first a loose patch over its slot, and is packed once it
 * fits in its place, or is no longer recent. One writer at a time, under the client's lock,
 * publishes heads before the number that covers them, a patch before it marks the slot loose, and a
 * packed head before it drops the patch. Readers take no lock and look in the opposite order. Heads
 * only move forward, so a reader that races with the writer sees its own version or one that is
 * plainly too new.
 *
 * <p>Only an open view may read without the lock. While there is none, a change is written over the
 * head that it replaces, and the page makes no garbage.
 */
public final class Page {
  /** The verified number of a page whose changes arrive with every answer. */
  public static final long TRACKED = Long.MAX_VALUE;

  public static final long UNKNOWN_NUMBER = Long.MAX_VALUE;

  private static final VarHandle PATCH = MethodHandles.arrayElementVarHandle(Copy[].class);

  /** The page, the headers of its parts, and its places in the table and in eviction's queues. */
  static final int OVERHEAD_BYTES = 360;

  private static final long SLOT_ARRAY_BYTES = ObjectSizes.references(Ids.SLOTS);

  /** A page that changes gets a quarter again, to take further changes in place. */
  private static final int SPARE_PERCENT = 25;

  private static final int MAX_RECENT_PATCHES = 16;
  private static final int MAX_USES = 3;

  public final long id;
  private final ArrayPool pool;
  private volatile long verified;
  private volatile long newest;
  private volatile Packed packed = Packed.EMPTY;
  private volatile @Nullable Copy @Nullable [] patches;

  /** See {@link DecodedSlots}. */
  private volatile @Nullable Object @Nullable [] decoded;

  private long patchedSlots;
  private long withheldSlots;

  private long wantedSlots;
  private long looseBytes;
  private long decodedBytes;

  // Hints, which readers write without the lock. A lost update costs nothing that matters.
  public long lastUsed;
  public int uses;

  /** The slots that came as a guess and have not been read. */
  public long guessedSlots;

  /** Whether the {@link PullPolicy} has ended its tracking, and no fetch has begun it again. */
  boolean pulled;

  PullPolicy.@Nullable Unread unread;

  // The periods of {@link DecodedShare} in which it was last read and last decoded from, and
  // whether
  // it was decoded from in the one before that too.
  int readIn;
  int decodedIn = -1;
  boolean decodedBefore;

  /** Whether its decoded values stay as long as it does. See {@link HotValues}. */
  boolean hasHotValue;

  /** The slots that were read in this period, which ends when eviction next comes by. */
  private long readSlots;

  /** The slots that stay for another period even if they are not read in this one. */
  private long sparedSlots;

  /** The slots that arrived in this period, whose first reads earn them nothing. */
  private long arrivedSlots;

  // Kept by Eviction and CacheFile.
  long chargedBytes;
  long chargedDecodedBytes;
  Eviction.Place place = Eviction.Place.NOWHERE;
  public boolean saved;

  /**
   * The low half of the cache's clock just before it came, or first came if it has not been gone
   * for long.
   */
  int arrivedAt;

  // When {@link ReadRates} last looked at it, and what it was then.
  int lookedAt;
  short group = ReadRates.NO_GROUP;

  /** The view that last waited for it. */
  @Nullable HeldPages holder;

  /** Starts with no slot known. */
  Page(long id, long verified, ArrayPool pool) {
    this.pool = pool;
    this.id = id;
    this.verified = verified;
  }

  /** The slots that have heads. Without the lock, look at {@link #verified} before this. */
  public long known() {
    return packed.known();
  }

  public long verified() {
    return verified;
  }

  public boolean isTracked() {
    return verified == TRACKED;
  }

  /** Whether it has probably changed since it was verified. Without the lock, only a hint. */
  public boolean isPulled() {
    return pulled;
  }

  /** No head has a higher number. */
  public long newest() {
    return newest;
  }

  /** Points at the slot's head, and tells whether that is the version at the snapshot. */
  public boolean find(int slot, long snapshot, Cursor at) {
    noteRead(slot);
    return snapshot <= verified && peek(slot, at) <= snapshot;
  }

  public void noteRead(int slot) {
    if ((readSlots & 1L << slot) == 0) {
      readSlots |= 1L << slot;
    }
  }

  /** Points at the slot's head and returns its number. */
  public long peek(int slot, Cursor at) {
    while (true) {
      Packed current = packed;
      long entry = current.entry(slot);
      if (!Packed.isLoose(entry)) {
        current.point(entry, at);
        return at.number();
      }
      Copy patch = patch(slot);
      if (patch != null) { // Otherwise it has been packed since the first look.
        at.pointAt(patch);

        return at.number();
      }
    }
  }

  /** The packed heads as they are now, to read ahead in. */
  public Packed packed() {
    return packed;
  }

  /** Notes that the transaction which began at this tick of the cache's clock reads the page. */
  public void touch(long clock, int period) {
    // An older transaction does not count again, or two would keep taking the line from each other.
    if (lastUsed < clock || (uses == 0 && lastUsed != clock)) {
      lastUsed = clock;
      uses = Math.min(uses + 1, MAX_USES);
    }
    if (readIn != period) {
      readIn = period;
    }
  }

  /** What a decoder made of the version with this number, if that is the head. As {@link #peek}. */
  public @Nullable Object decoded(int slot, long number, Object decoder) {
    Object value = DecodedSlots.find(decoded, slot, decoder);
    return value != null && peek(slot, new Cursor()) == number ? value : null;
  }

  /**
   * What a decoder made of the slot's version at a snapshot, if the page as a whole is current
   * there. That spares a look at the head.
   */
  public @Nullable Object decodedAt(int slot, long snapshot, Object decoder) {
    Object value = snapshot <= verified ? DecodedSlots.find(decoded, slot, decoder) : null;
    return newest <= snapshot ? value : null;
  }

  /** Without the lock it is true at least of a large value that has been decoded. */
  public boolean isPatched(int slot) {
    return (patchedSlots & 1L << slot) != 0;
  }

  // The rest needs the client's lock.

  public Copy head(int slot) {
    return head(slot, true);
  }

  /** The head, whose value may be left out unless it is wanted. */
  Copy head(int slot, boolean withValue) {
    Copy patch = patch(slot);
    if (patch != null) {
      return patch;
    }
    Cursor at = new Cursor();
    peek(slot, at);
    byte[] value = withValue && at.length >= 0 ? at.copyOfValue() : null;
    return Copy.of(at.number(), at.exists(), value);
  }

  public long number(int slot) {
    Copy patch = patch(slot);
    return patch != null ? patch.number() : packed.number(packed.entry(slot));
  }

  /** The head's length, as in {@link Cursor#length}. */
  public int length(int slot) {
    Copy patch = patch(slot);
    return patch != null ? Cursor.lengthOf(patch) : Packed.length(packed.entry(slot));
  }

  /** The verified number, or for a pulled page an earlier one if changes came without values. */
  public long completeThrough() {
    long through = verified;
    long owed = pulled && unread != null ? withheldSlots & unread.changedSlots() : 0;
    for (; owed != 0; owed &= owed - 1) {
      through = Math.min(through, number(Long.numberOfTrailingZeros(owed)) - 1);
    }
    return through;
  }

  void setVerified(long number) {
    verified = number;
  }

  /** The slots whose heads may be of no use at this snapshot: withheld, or perhaps too new. */
  public long doubtfulSlots(long snapshot) {
    return newest > snapshot ? known() : withheldSlots;
  }

  /**
   * The objects that belong in an offline view, whether or not their versions are known: those
   * whose values were fetched, and those that were read, prefetched or written. So a large object
   * is not among them just because its neighbour was read.
   */
  public long wantedSlots() {
    return wantedSlots | (readSlots & known() & ~withheldSlots);
  }

  /** The objects that are here, or known to be absent, and would become wanted by being read. */
  long unwantedValues() {
    return known() & ~withheldSlots & ~wantedSlots;
  }

  void want(long slots) {
    saved &= (slots & ~wantedSlots) == 0;
    wantedSlots |= slots;
  }

  /** For how many transactions it was in use, which is 0 if it has never been read. */
  int usedFor() {
    return Math.max(0, (int) lastUsed - arrivedAt);
  }

  long readSlots() {
    return readSlots;
  }

  /** Makes unknown slots known. The heads are in the order of their slots. */
  void admit(long slots, Copy[] heads) {
    if (slots != Ids.ALL_SLOTS) {
      sparedSlots |= slots;
    }
    arrivedSlots |= slots;
    newest = Math.max(newest, highestNumber(heads));
    replace(pack(packed, slots, heads));
    saved = false;
  }

  /** Forgets all but these slots. */
  void retain(long slots) {
    long dropped = known() & ~slots;
    dropDecoded();
    replace(packed.copy(known() & slots, 0, 0, pool));
    for (long rest = dropped; rest != 0; rest &= rest - 1) {
      int slot = Long.numberOfTrailingZeros(rest);
      if ((patchedSlots & 1L << slot) != 0) {
        setPatch(slot, null);
      }
    }
    withheldSlots &= slots;
    wantedSlots &= slots;
    saved = false;
  }

  /** The known slots that are worth keeping for the next period. */
  long slotsInUse() {
    return (readSlots | sparedSlots) & known();
  }

  /** Ends a period, and returns its {@link #slotsInUse}. */
  long age() {
    wantedSlots = wantedSlots();
    long hot = slotsInUse();
    sparedSlots = readSlots & ~arrivedSlots & known();
    readSlots = 0;
    arrivedSlots = 0;
    return hot;
  }

  void setHead(int slot, Copy head) {
    wantedSlots = wantedSlots();
    newest = Math.max(newest, head.number());
    decodedBytes -= DecodedSlots.clear(decoded, slot);
    setPatch(slot, head);
    packed.markLoose(slot);
    noteWithheld(slot, head);
    saved = false;
  }

  /** Remembers what a decoder made of the head. */
  void keepDecoded(int slot, Object decoder, Object value, int bytes) {
    @Nullable Object[] layer = decoded;
    if (layer == null) {
      layer = DecodedSlots.newLayer();
      decodedBytes = DecodedSlots.LAYER_BYTES;
      decoded = layer;
    }
    if (DecodedSlots.find(layer, slot, decoder) == null) {
      decodedBytes += DecodedSlots.put(layer, slot, decoder, value, bytes);
    }
  }

  boolean hasPatches() {
    return patchedSlots != 0;
  }

  /**
   * Packs the patches that have nothing more to tell.
   *
   * @param unread whether no view is open
   */
  void tidy(long clock, boolean unread) {
    boolean crowded = Long.bitCount(patchedSlots) > MAX_RECENT_PATCHES;
    for (long rest = patchedSlots; rest != 0; rest &= rest - 1) {
      int slot = Long.numberOfTrailingZeros(rest);
      Copy patch = Objects.requireNonNull(patch(slot));
      if (!patch.isPackable()) {
        continue;
      }
      // The mark of a value that is still to come would take the place that the value needs.
      if (unread && !patch.isWithheld() && packed.overwrite(slot, patch)) {
        setPatch(slot, null);
      } else if (crowded || (!patch.isRecent(clock) && !patch.isWithheld() && unread)) {
        if (packed.room() < Packed.sizeOf(patch)) {
          replace(packed.copy(known(), Packed.sizeOf(patch), SPARE_PERCENT, pool));
        }
        packed.append(slot, patch);
        setPatch(slot, null);
      }
    }
    if (patchedSlots == 0) {
      patches = null;
    }
  }

  /** Lets go of every value and keeps the numbers. */
  void strip() {
    Copy[] heads = new Copy[Long.bitCount(known())];
    int index = 0;
    for (long rest = known(); rest != 0; rest &= rest - 1) {
      int slot = Long.numberOfTrailingZeros(rest);
      heads[index++] = Copy.of(number(slot), length(slot) != Cursor.ABSENT, null);
    }
    dropDecoded();
    wantedSlots = 0;
    replace(pack(Packed.EMPTY, known(), heads));
    patches = null;
    patchedSlots = 0;
    looseBytes = 0;
  }

  void dropDecoded() {
    decoded = null;
    decodedBytes = 0;
  }

  /**
   * Lets go of all that an evicted page holds, so that a view which still points at it keeps
   * nothing alive. From now on it knows no slot.
   */
  void empty() {
    packed = Packed.EMPTY; // First, so that a reader which finds no patch looks here again.
    patches = null;
  }

  /** Drops the patches that no reader sees, which a change that was cut short may have left. */
  void mend() {
    for (int slot = 0; slot < Ids.SLOTS; slot++) {
      if (patch(slot) != null && !Packed.isLoose(packed.entry(slot))) {
        setPatch(slot, null);
      }
    }
    dropDecoded();
    chargedBytes = 0;
    chargedDecodedBytes = 0;
    place = Eviction.Place.NOWHERE;
  }

  public long weight() {
    long patchBytes = looseBytes + (patches == null ? 0 : SLOT_ARRAY_BYTES);
    return OVERHEAD_BYTES + packed.weight() + patchBytes + decodedBytes;
  }

  /** The part of the weight that is decoded values. */
  long decodedBytes() {
    return decodedBytes;
  }

  private void replace(Packed next) {
    Packed last = packed;
    packed = next;
    pool.retire(last.array());
  }

  private @Nullable Copy patch(int slot) {
    @Nullable Copy[] all = patches;
    return all == null ? null : (Copy) PATCH.getAcquire(all, slot);
  }

  private void setPatch(int slot, @Nullable Copy patch) {
    @Nullable Copy[] all = patches;
    if (all == null) {
      all = new Copy[Ids.SLOTS];
      patches = all;
    }
    Copy old = all[slot];
    looseBytes += (patch == null ? 0 : patch.weight()) - (old == null ? 0 : old.weight());
    patchedSlots = patch == null ? patchedSlots & ~(1L << slot) : patchedSlots | 1L << slot;
    PATCH.setRelease(all, slot, patch);
  }

  private void noteWithheld(int slot, Copy head) {
    withheldSlots = head.isWithheld() ? withheldSlots | 1L << slot : withheldSlots & ~(1L << slot);
  }

  private static long highestNumber(Copy[] heads) {
    long highest = 0;
    for (Copy head : heads) {
      highest = Math.max(highest, head.number());
    }
    return highest;
  }

  /** Packs further heads with no room to spare, and makes patches of those that cannot be. */
  private Packed pack(Packed others, long slots, Copy[] heads) {
    int size = 0;
    for (Copy head : heads) {
      size += head.isPackable() ? Packed.sizeOf(head) : 0;
    }
    Packed fresh = others.copy(others.known() | slots, size, 0, pool);
    for (Copy head : heads) {
      int slot = Long.numberOfTrailingZeros(slots);
      slots &= slots - 1;
      noteWithheld(slot, head);
      boolean isUsed = head.number() != 0 || Ids.isRootPage(id);
      wantedSlots |= isUsed && !head.isWithheld() ? 1L << slot : 0;
      if (head.isPackable()) {
        fresh.append(slot, head);
      } else {
        setPatch(slot, head);
        fresh.markLoose(slot);
      }
    }
    return fresh;
  }
}
