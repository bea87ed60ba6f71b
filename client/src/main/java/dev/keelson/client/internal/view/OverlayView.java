package dev.keelson.client.internal.view;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Decoder;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.Page;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Another view, with uncommitted writes laid over it. */
public class OverlayView extends BaseView {
  /** The uncommitted writes. */
  public interface Overlay {
    /** An object's state, or null if it is not written. */
    @Nullable Written find(long id);
  }

  /** One uncommitted state of an object. It keeps what it was last decoded to, for all views. */
  public static final class Written {
    /** The value can be made again, so it gives way before the heap runs out. */
    private record Decoded(Decoder<?> decoder, SoftReference<Object> value) {}

    /** It was made of the committed object as of this number. */
    public final long replaces;

    private final byte @Nullable [] value;
    private volatile @Nullable Decoded decoded;

    /** The value is null for a deletion. */
    public Written(byte @Nullable [] value, long replaces) {
      this.value = value;
      this.replaces = replaces;
    }

    /**
     * Refuses to show a bucket of roots, as release 0.5.0 stored it in an edit, over a later
     * version than it was made of.
     */
    public void checkFits(long id, long committedVersion) {
      if (committedVersion > replaces) {
        throw new ConflictException(
            id,
            replaces,
            committedVersion,
            "An unsaved edit has changed a root that is stored with these. To read them again,"
                + " reopen the session online, or discard the edits that clash.");
      }
    }

    public void dropDecoded() {
      decoded = null;
    }

    public void showIn(Cursor at) {
      at.pointAtUnnumbered(value);
    }
  }

  private final BaseView below;
  private final Overlay overlay;

  public OverlayView(BaseView below, Overlay overlay) {
    super(below);
    this.below = below;
    this.overlay = overlay;
  }

  @Override
  public boolean isOffline() {
    return below.isOffline();
  }

  @Override
  public boolean isDistant() {
    return below.isDistant();
  }

  @Override
  public void locate(long id, Need need) {
    Written written = need == Need.VERSION ? null : overlay.find(id);
    if (written != null) {
      checkOpen();
      if (!isObject(id)) {
        written.checkFits(id, below.committedVersion(id));
      }
      written.showIn(at);
    } else {
      locateBelow(id, need);
      page = below.page;
    }
  }

  protected void locateBelow(long id, Need need) {
    below.locate(id, need);
  }

  @Override
  protected final void locateWithheld(long id) {
    below.locateWithheld(id);
  }

  @Override
  public void checkOpen() {
    below.checkOpen();
  }

  @Override
  @Nullable Object decodedOn(Page holder, long id, long number, Decoder<?> decoder) {
    return below.decodedOn(holder, id, number, decoder);
  }

  @Override
  boolean isHead(Page holder, long id, long number) {
    return below.isHead(holder, id, number);
  }

  @Override
  @Nullable Object decodedApart(long id, Decoder<?> decoder) {
    if (!(overlay.find(id) instanceof Written written)) {
      return below.decodedApart(id, decoder);
    }
    Written.Decoded kept = written.decoded;
    return kept != null && kept.decoder.equals(decoder) ? kept.value.get() : null;
  }

  @Override
  <T> void keepApart(long id, Decoder<T> decoder, T value) {
    if (overlay.find(id) instanceof Written written) {
      written.decoded = new Written.Decoded(decoder, new SoftReference<>(value));
    } else {
      below.keepApart(id, decoder, value);
    }
  }

  @Override
  public List<byte @Nullable []> getMany(long... ids) {
    prefetch(ids);
    return super.getMany(ids);
  }

  @Override
  public void prefetch(long... ids) {
    below.prefetch(Arrays.stream(ids).filter(id -> overlay.find(id) == null).toArray());
  }

  @Override
  final void prefetchBuckets(long[] buckets) {
    below.prefetchBuckets(buckets);
  }

  @Override
  public long commitNumber() {
    return below.commitNumber();
  }
}
