package dev.keelson.client.internal;

import dev.keelson.protocol.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The newest known version, the <i>head</i>, of each of a page's 64 slots. A head is current from
 * its own number up to the page's {@link #verified} number, and is read only within that range.
 *
 * <p>Heads lie packed in one immutable array, so that a full cache is few objects. A change is a
 * patch over its slot until enough have gathered to pack again. One writer at a time, under the
 * client's lock, publishes heads before the number that covers them and a new array before it drops
 * the patches. Readers take no lock and look in the opposite order. Heads only move forward, so a
 * reader that races with the writer sees its own version or one that is plainly too new.
 */
final class Page {
  /** The verified number of a page whose changes arrive with every answer. */
  static final long TRACKED = Long.MAX_VALUE;

  private static final VarHandle PATCH = MethodHandles.arrayElementVarHandle(Copy[].class);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** The array starts with each slot's number, offset and length. */
  private static final int ENTRY_BYTES = 16;

  private static final int OFFSET_AT = 8;
  private static final int LENGTH_AT = 12;
  private static final int OVERHEAD_BYTES = 160;
  private static final int SLOT_ARRAY_BYTES = 16 + 4 * Ids.SLOTS;
  private static final int PATCHES_WORTH_PACKING = 24;
  private static final int MOST_USES = 3;

  /** A decoder's result for one version, and the one that another decoder made before. */
  record Decoded(Object decoder, long number, Object value, long weight, @Nullable Decoded other) {}

  final long id;
  private volatile long verified;
  private volatile long newest;
  private volatile byte[] packed = {};
  private volatile @Nullable Copy @Nullable [] patches;
  private volatile @Nullable Decoded @Nullable [] decoded;
  private long patchedSlots;
  private long looseBytes;

  // Hints, which readers write without the lock. A lost update costs nothing that matters.
  long lastUsed;
  int uses;
  int changesSinceUse;

  // Kept by Eviction and CacheFile.
  long chargedBytes;
  Eviction.Place place = Eviction.Place.NOWHERE;
  boolean saved;

  /** Takes the heads as of the verified number, by slot. */
  Page(long id, long verified, Copy[] heads) {
    this.id = id;
    this.verified = verified;
    this.newest = Arrays.stream(heads).mapToLong(Copy::number).max().orElse(0);
    pack(heads, 0);
  }

  static Copy[] unusedSlots() {
    Copy[] heads = new Copy[Ids.SLOTS];
    Arrays.fill(heads, Copy.NEVER_USED);
    return heads;
  }

  long verified() {
    return verified;
  }

  boolean isTracked() {
    return verified == TRACKED;
  }

  /** The highest number of any head. */
  long newest() {
    return newest;
  }

  /** Points at the slot's head, and tells whether that is the version at the snapshot. */
  boolean find(int slot, long snapshot, long clock, Cursor at) {
    return snapshot <= verified && peek(slot, clock, at) <= snapshot;
  }

  /** Points at the slot's head and returns its number. */
  long peek(int slot, long clock, Cursor at) {
    while (true) {
      Copy patch = patch(slot);
      if (patch != null) {
        at.pointAt(patch);
        at.hot = patch.isHot(clock);
        return at.number;
      }
      byte[] array = packed;
      int entry = slot * ENTRY_BYTES;
      long number = (long) LONG.get(array, entry);
      if (number >= 0) { // Otherwise the slot was patched and the page packed since the first look.
        at.bytes = array;
        at.offset = (int) INT.get(array, entry + OFFSET_AT);
        at.length = (int) INT.get(array, entry + LENGTH_AT);
        at.number = number;
        at.hot = false;
        return number;
      }
    }
  }

  /** Notes that the transaction which began at this tick of the cache's clock reads the page. */
  void touch(long clock) {
    if (lastUsed != clock) {
      lastUsed = clock;
      uses = Math.min(uses + 1, MOST_USES);
      changesSinceUse = 0;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Results are cached by decoder identity.
  @Nullable Object decoded(int slot, long number, Object decoder) {
    @Nullable Decoded[] all = decoded;
    for (Decoded one = all == null ? null : all[slot]; one != null; one = one.other) {
      if (one.number == number && one.decoder == decoder) {
        return one.value;
      }
    }
    return null;
  }

  // The rest needs the client's lock.

  Copy head(int slot) {
    Copy patch = patch(slot);
    if (patch != null) {
      return patch;
    }
    Cursor at = new Cursor();
    peek(slot, 0, at);
    return Copy.of(at.number, at.exists(), at.length < 0 ? null : at.copyOfValue());
  }

  long number(int slot) {
    Copy patch = patch(slot);
    return patch != null ? patch.number() : (long) LONG.get(packed, slot * ENTRY_BYTES);
  }

  /** The head's length, as in {@link Cursor#length}. */
  int length(int slot) {
    Copy patch = patch(slot);
    return patch != null
        ? Cursor.lengthOf(patch)
        : (int) INT.get(packed, slot * ENTRY_BYTES + LENGTH_AT);
  }

  void setVerified(long number) {
    verified = number;
  }

  void setHead(int slot, Copy head) {
    @Nullable Copy[] all = patches;
    if (all == null) {
      all = new Copy[Ids.SLOTS];
      patches = all;
    }
    Copy old = all[slot];
    looseBytes += head.weight() - (old == null ? 0 : old.weight());
    patchedSlots |= 1L << slot;
    PATCH.setRelease(all, slot, head);
    newest = Math.max(newest, head.number());
    saved = false;
    setDecoded(slot, null);
  }

  /** Remembers what a decoder made of the head, next to at most one other decoder's result. */
  void keepDecoded(int slot, Object decoder, Object value) {
    @Nullable Decoded[] all = decoded;
    Decoded last = all == null ? null : all[slot];
    Decoded other =
        last == null ? null : new Decoded(last.decoder, last.number, last.value, last.weight, null);
    long guess = 96 + 2L * length(slot);
    setDecoded(slot, new Decoded(decoder, number(slot), value, guess, other));
  }

  /** Packs again if enough patches would go. */
  void tidy(long clock) {
    if (Long.bitCount(patchedSlots) < PATCHES_WORTH_PACKING) {
      return;
    }
    int packable = 0;
    for (int slot = 0; slot < Ids.SLOTS; slot++) {
      Copy patch = patch(slot);
      packable += patch != null && patch.isPackable(clock) ? 1 : 0;
    }
    if (packable >= PATCHES_WORTH_PACKING) {
      Copy[] heads = new Copy[Ids.SLOTS];
      Arrays.setAll(heads, this::head);
      pack(heads, clock);
    }
  }

  /** Lets go of every value and keeps the numbers. */
  void strip() {
    Copy[] heads = new Copy[Ids.SLOTS];
    for (int slot = 0; slot < Ids.SLOTS; slot++) {
      heads[slot] = Copy.of(number(slot), length(slot) != Cursor.ABSENT, null);
      setDecoded(slot, null);
    }
    decoded = null;
    pack(heads, 0);
  }

  long weight() {
    int arrays = (patches == null ? 0 : 1) + (decoded == null ? 0 : 1);
    return OVERHEAD_BYTES + packed.length + looseBytes + (long) arrays * SLOT_ARRAY_BYTES;
  }

  private @Nullable Copy patch(int slot) {
    @Nullable Copy[] all = patches;
    return all == null ? null : (Copy) PATCH.getAcquire(all, slot);
  }

  private void setDecoded(int slot, @Nullable Decoded value) {
    @Nullable Decoded[] all = decoded;
    if (all == null) {
      if (value == null) {
        return;
      }
      all = new Decoded[Ids.SLOTS];
      decoded = all;
    }
    looseBytes += weightOf(value) - weightOf(all[slot]);
    all[slot] = value;
  }

  private static long weightOf(@Nullable Decoded value) {
    return value == null ? 0 : value.weight + weightOf(value.other);
  }

  private void pack(Copy[] heads, long clock) {
    int end = Ids.SLOTS * ENTRY_BYTES;
    int size = end;
    for (Copy head : heads) {
      size += head.isPackable(clock) ? Math.max(0, Cursor.lengthOf(head)) : 0;
    }
    byte[] array = new byte[size];
    @Nullable Copy[] loose = new Copy[Ids.SLOTS];
    patchedSlots = 0;
    for (int slot = 0; slot < Ids.SLOTS; slot++) {
      Copy head = heads[slot];
      Copy old = patch(slot);
      looseBytes -= old == null ? 0 : old.weight();
      int entry = slot * ENTRY_BYTES;
      if (!head.isPackable(clock)) {
        LONG.set(array, entry, -1L);
        loose[slot] = head;
        looseBytes += head.weight();
        patchedSlots |= 1L << slot;
        continue;
      }
      LONG.set(array, entry, head.number());
      INT.set(array, entry + OFFSET_AT, end);
      INT.set(array, entry + LENGTH_AT, Cursor.lengthOf(head));
      byte[] value = head.value();
      if (value != null) {
        System.arraycopy(value, 0, array, end, value.length);
        end += value.length;
      }
    }
    packed = array;
    patches = patchedSlots == 0 ? null : loose;
  }
}
