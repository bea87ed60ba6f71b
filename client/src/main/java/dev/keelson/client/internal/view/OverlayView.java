package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Copy;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Another view, with uncommitted writes laid over it. */
public final class OverlayView extends BaseView {
  /** The uncommitted writes. */
  public interface Overlay {
    /** An object's state, at the number {@link #UNCOMMITTED}, or null if it is not written. */
    @Nullable Copy find(long id);
  }

  private final BaseView below;
  private final Overlay overlay;

  /** Nothing else may use the view below while this one is in use. */
  public OverlayView(BaseView below, Overlay overlay) {
    super(below.session, below.cache);
    this.below = below;
    this.overlay = overlay;
  }

  @Override
  public void locate(long id, Need need) {
    Copy written = need == Need.VERSION ? null : overlay.find(id);
    if (written != null) {
      at.pointAt(written);
      return;
    }
    try (var guard = below.viewLock.acquire()) {
      below.locate(id, need);
      page = below.page;
      at.bytes = below.at.bytes;
      at.offset = below.at.offset;
      at.length = below.at.length;
      at.number = below.at.number;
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
  public long commitNumber() {
    return below.commitNumber();
  }
}
