package dev.keelson.client.internal.view;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Decoder;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.CandidateNodes;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.DecodedShare;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.RootBuckets;
import java.nio.Buffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every way to read, in terms of one: pointing the cursor at an object. Each public method of a
 * view holds {@link #viewLock}, which is taken before the client's lock.
 */
public abstract class BaseView implements View, StoredVersions, CandidateNodes.Holder {
  /** How much of an object a caller looks at. */
  public enum Need {
    VALUE,
    /** As for a put, which is a read of the object that needs neither its value nor its number. */
    READ,
    /** The committed version, beneath any write of the view's own. It always has a number. */
    VERSION,
    /** As for a blind write, which does not count as a read. */
    EXISTENCE;

    /** Whether the committed object is read even if the view has written over it. */
    public boolean readsBeneathOwnWrite() {
      return this == READ || this == VERSION;
    }
  }

  public final Session session;
  public final Cache cache;
  public final ViewLock viewLock;

  /**
   * Valid only while {@link #viewLock} is held without a break. It may point into an array that the
   * cache reuses once any thread has fetched through this view, or has ended it.
   */
  public final Cursor at;

  /** The page of the last object located, if it is cached. */
  @Nullable Page page;

  final DecodedShare.Tally decodes = new DecodedShare.Tally();

  BaseView(Session session, Cache cache) {
    this.session = session;
    this.cache = cache;
    this.viewLock = new ViewLock();
    this.at = new Cursor();
  }

  /** A view that reads through another has the same lock and cursor. */
  BaseView(BaseView below) {
    this.session = below.session;
    this.cache = below.cache;
    this.viewLock = below.viewLock;
    this.at = below.at;
  }

  @Override
  public final CandidateNodes candidateNodes() {
    return cache.picture.indexes.candidates;
  }

  /** Whether it reads the cache alone, so that a prefetch does nothing. */
  public boolean isOffline() {
    return false;
  }

  /** Whether what the cache lacks comes into it over a long link. */
  public boolean isDistant() {
    return false;
  }

  /** Notes a wait for a few objects, during which a long link could have carried many. */
  public final void earnByWaiting() {
    session.roundTrips.credit.onWait();
  }

  /** Spends what waits have earned on so many bytes, if it is enough. */
  public final boolean tryToAfford(long bytes) {
    return session.roundTrips.credit.trySpend(bytes);
  }

  /** Whether the cache has heard of some version of this object. It does not count as a read. */
  public final boolean isKnown(long id) {
    cache.unloaded.load(Ids.page(id));
    return cache.page(Ids.page(id)) instanceof Page holder && (holder.known() & Ids.bit(id)) != 0;
  }

  /** The newest cached value, which may not be this view's. It does not count as a read. */
  public final byte @Nullable [] peek(long id) {
    return session.<byte @Nullable []>callInOrder(
        () ->
            cache.page(Ids.page(id)) instanceof Page holder && (holder.known() & Ids.bit(id)) != 0
                ? holder.head(Ids.slot(id)).value()
                : null);
  }

  /** Throws if the view has ended. */
  public void checkOpen() {}

  /** Points the cursor at the object as this view sees it. */
  public abstract void locate(long id, Need need);

  /** An object's area, as far as the client of one of the library's views knows it. */
  public static String areaOf(View view, long id) {
    return view instanceof BaseView own ? own.cache.rights().areaOf(Ids.shard(id)) : Rights.NO_AREA;
  }

  /** Whether an object is in an area that is granted to everyone. */
  public static boolean mayEveryoneRead(View view, long id) {
    return view instanceof BaseView own && own.cache.rights().mayEveryoneRead(Ids.shard(id));
  }

  /** Whether the client of one of the library's views may read this object. */
  public static boolean mayRead(View view, long id) {
    return !(view instanceof BaseView own) || own.cache.rights().mayRead(Ids.page(id));
  }

  /** A view may still hold pages of an area whose right has been taken away. */
  final void checkMayRead(long id) {
    Rights rights = cache.rights();
    if (!rights.mayRead(Ids.page(id))) {
      throw new AccessDeniedException(rights.denial(id, Areas.Right.READ).message());
    }
  }

  /** Whether an application's object can have this id. Any other id reads as absent. */
  public static boolean isObject(long id) {
    return Ids.isValid(id) && Ids.pageNumber(Ids.page(id)) >= Ids.FIRST_FREE_PAGE;
  }

  @Override
  public final byte @Nullable [] get(long id) {
    long outer = viewLock.acquire();
    try {
      byte[] value = find(id) ? at.copyOfValue() : null;
      viewLock.release(outer);
      return value;
    } catch (Throwable thrown) {
      viewLock.holder = outer;
      throw thrown;
    }
  }

  @Override
  public final int read(long id, byte[] into) {
    long outer = viewLock.acquire();
    try {
      int length = -1;
      if (find(id)) {
        length = at.length;
        System.arraycopy(at.bytes, at.offset, into, 0, Math.min(length, into.length));
      }
      viewLock.release(outer);
      return length;
    } catch (Throwable thrown) {
      viewLock.holder = outer;
      throw thrown;
    }
  }

  @Override
  @SuppressWarnings("unchecked") // What is kept under a decoder is what that decoder returned.
  public final <T> @Nullable T get(long id, Decoder<T> decoder) {
    long outer = viewLock.acquire();
    try {
      T value = (T) readDecoded(id, decoder);
      if (value == null && (decoder instanceof SparseDecoder ? findSparse(id) : find(id))) {
        value = decode(id, decoder);
      }
      viewLock.release(outer);
      return value;
    } catch (Throwable thrown) {
      viewLock.holder = outer;
      throw thrown;
    }
  }

  @Override
  public List<byte @Nullable []> getMany(long... ids) {
    long outer = viewLock.acquire();
    try {
      List<byte @Nullable []> values = new ArrayList<>(ids.length);
      for (long id : ids) {
        values.add(get(id));
      }
      return values;
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  public void prefetchReachable(long id, int depth, Function<byte[], long[]> references) {
    long outer = viewLock.acquire();
    try {
      Subgraph.prefetch(this, id, depth, references);
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  public final long version(long id) {
    long outer = viewLock.acquire();
    try {
      return isObject(id) ? versionWithParts(id) : 0;
    } finally {
      viewLock.holder = outer;
    }
  }

  private long versionWithParts(long id) {
    long own = committedVersion(id);
    if ((at.length == Cursor.WITHHELD || at.length > Limits.SMALL_OBJECT_BYTES)
        && !cache.ordinary.contains(id)) {
      if (at.length == Cursor.WITHHELD) {
        locateWithheld(id);
      }
      if (!cache.format.canBranch(valueIfOfStructure())) {
        cache.ordinary.add(id);
      }
    }
    List<Long> parts = StructureParts.listedByRoot(cache.format, id, valueIfOfStructure());
    return parts.isEmpty()
        ? own
        : Math.max(own, new StructureParts(cache.format, parts).readFrom(this));
  }

  /** Reads an object as it is committed. Only one that may be of a structure has its value. */
  final Copy committedCopy(long id) {
    long outer = viewLock.acquire();
    try {
      long number = committedVersion(id);
      if (at.length == Cursor.WITHHELD) {
        locateWithheld(id);
      }
      return Copy.of(number, at.exists(), valueIfOfStructure());
    } finally {
      viewLock.holder = outer;
    }
  }

  /** Points the cursor at the committed value of an object whose version has just been read. */
  protected void locateWithheld(long id) {
    locate(id, Need.VALUE);
  }

  private byte @Nullable [] valueIfOfStructure() {
    return cache.format.mayBePart(at.bytes, at.offset, at.length) ? at.copyOfValue() : null;
  }

  /** Reads the version of one stored object, without any parts, or of a bucket of roots. */
  public final long committedVersion(long id) {
    locate(id, Need.VERSION);
    return at.number();
  }

  /** The same for a caller that does not hold the view's lock. */
  @Override
  public final long storedVersion(long id) {
    long outer = viewLock.acquire();
    try {
      return committedVersion(id);
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  public final OptionalLong root(String name) {
    long outer = viewLock.acquire();
    try {
      checkOpen();
      Long id = rootsByName() instanceof NamedRoots named ? named.get(name) : findRoot(name);
      Rights rights = cache.knownRights();
      if (id == null && rights.hasOwnRoots() && !RootBuckets.isPublic(name)) {
        // It is not told which roots there are outside, so it cannot call one absent.
        throw new AccessDeniedException(
            "The areas of the group %s have no root %s".formatted(rights.group(), name));
      }
      return id == null ? OptionalLong.empty() : OptionalLong.of(id);
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  public final Map<String, Long> roots() {
    Map<String, Long> roots = allRoots();
    roots.keySet().removeIf(Roots::isHidden);
    // A group has no use for the library's own records, which it cannot read.
    Rights rights = cache.knownRights();
    roots
        .entrySet()
        .removeIf(
            root ->
                ReservedRoots.contains(root.getKey())
                    && !rights.mayRead(Ids.page(root.getValue())));
    return Collections.unmodifiableMap(roots);
  }

  /** A new map that has the {@linkplain Roots#HIDDEN hidden} roots too. */
  public final Map<String, Long> allRoots() {
    long outer = viewLock.acquire();
    try {
      if (rootsByName() instanceof NamedRoots named) {
        return named.all();
      }
      Map<String, Long> roots = new TreeMap<>();
      for (int slot = 0; slot < Ids.SLOTS; slot++) {
        for (long bucket : bucketsIn(slot)) {
          roots.putAll(bucket(bucket));
        }
      }
      return roots;
    } finally {
      viewLock.holder = outer;
    }
  }

  /** The roots of an editing session's view, which notes each name. Null for any other view. */
  protected @Nullable NamedRoots rootsByName() {
    return null;
  }

  private @Nullable Long findRoot(String name) {
    for (long bucket : bucketsIn(Ids.slot(Roots.bucketOf(name)))) {
      if (findRoot(name, bucket) instanceof Long id) {
        return id;
      }
    }
    return null;
  }

  /** One bucket on each of the client's pages of roots. Those that it lacks come together. */
  public final long[] bucketsIn(int slot) {
    List<Long> pages = cache.rootPages();
    long[] buckets = new long[pages.size()];
    Arrays.setAll(buckets, i -> Ids.of(pages.get(i), slot));
    if (buckets.length > 1) {
      prefetchBuckets(buckets);
    }
    return buckets;
  }

  /** Like {@link #prefetch}, which passes over buckets. */
  void prefetchBuckets(long[] buckets) {}

  protected @Nullable Long findRoot(String name, long bucket) {
    return bucket(bucket).get(name);
  }

  public final Map<String, Long> bucket(long id) {
    locate(id, Need.VALUE);
    return at.exists() ? decode(id, Roots.DECODER) : Map.of();
  }

  private boolean find(long id) {
    if (!isObject(id)) {
      return false;
    }
    locate(id, Need.VALUE);
    return at.exists();
  }

  /** Like {@link #prefetch}, and without the rest of their pages. */
  public final void prefetchSparse(long... ids) {
    long outer = viewLock.acquire();
    try {
      at.isSparse = true;
      prefetch(ids);
    } finally {
      at.isSparse = false;
      viewLock.holder = outer;
    }
  }

  private boolean findSparse(long id) {
    at.isSparse = true;
    try {
      return find(id);
    } finally {
      at.isSparse = false;
    }
  }

  @SuppressWarnings("unchecked") // What is kept under a decoder is what that decoder returned.
  private <T> T decode(long id, Decoder<T> decoder) {
    int reentries = viewLock.reentries();
    if (page != null && at.isNumbered() && isHead(page, id, at.number())) {
      long number = at.number();
      Page holder = page;
      if (decodedOn(holder, id, number, decoder) instanceof Object kept) {
        return (T) kept;
      } else if (decodedApart(id, decoder) instanceof Object kept) {
        return (T) kept;
      }
      byte[] bytes = at.copyOfValue();
      T value = decoder.decode(bytes);
      if (mayKeep(value, reentries)) {
        if (cache.decodedShare.onDecoded(holder, id, bytes.length, decodes)) {
          session.keepDecoded(cache, id, number, decoder, value);
        }
        keepIfRecurring(id, decoder, value);
      }
      return value;
    } else if (decodedApart(id, decoder) instanceof Object kept) {
      return (T) kept;
    }
    T value = decoder.decode(at.copyOfValue());
    if (mayKeep(value, reentries)) {
      keepApart(id, decoder, value);
    }
    return value;
  }

  /** A decoder that used the view made its value from more than this one version. */
  private boolean mayKeep(@Nullable Object value, int reentriesBefore) {
    return value != null && viewLock.reentries() == reentriesBefore && !isMutable(value);
  }

  /** Reads an object without locating it, if its decoded value is at hand. Otherwise null. */
  @Nullable Object readDecoded(long id, Decoder<?> decoder) {
    return null;
  }

  /** Whether this version is the page's head, with which the cache keeps values. Only a hint. */
  boolean isHead(Page holder, long id, long number) {
    return true;
  }

  @Nullable Object decodedOn(Page holder, long id, long number, Decoder<?> decoder) {
    return holder.decoded(Ids.slot(id), number, decoder);
  }

  /** What a view has kept of decoding the version at the cursor, or null. */
  @Nullable Object decodedApart(long id, Decoder<?> decoder) {
    return null;
  }

  <T> void keepApart(long id, Decoder<T> decoder, T value) {}

  /** Keeps apart the value of a head that the view has had to decode several times. */
  <T> void keepIfRecurring(long id, Decoder<T> decoder, T value) {}

  /** Whether the value is of a kind that can never be shared safely. */
  private static boolean isMutable(Object value) {
    return value.getClass().isArray() || value instanceof Buffer;
  }
}
