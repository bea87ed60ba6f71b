package dev.keelson.site;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Difference;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.Version;
import dev.keelson.site.PageStore.Place;
import dev.keelson.site.PageStore.SavedPage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2LongMaps;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * What a site node knows of one history of one database. All of it is facts of one form: this
 * version was current from its number up to that one (I5). So it does not matter in which order the
 * gateway and the disk supply them. Only the range of a tracked head grows by itself, with {@link
 * #through}.
 */
final class SiteCache {
  private static final int OLD_VERSIONS_SHARE = 8;

  /** These are replaced all the time, so more would only burden the collector. */
  private static final long MAX_OLD_BYTES = 64 << 20;

  /** About what a change takes on the link beside its value. */
  private static final int CHANGE_BYTES = 16;

  /**
   * A page that nobody holds is tracked until its changes have cost about as much as fetching it.
   */
  private static final int MAX_UNREAD_BYTES = 32 << 10;

  final Residency pages;
  private final OldVersions old;

  /** The pages that the gateway must be told to forget, before anything else is fetched. */
  private final LongArrayList toForget = new LongArrayList();

  /** The tracked pages with small values that did not come, which their holders will ask for. */
  final SequencedSet<CachedPage> incomplete = new LinkedHashSet<>();

  private Place place;

  SiteCache(PageStore store, long budgetBytes, Place place) {
    long oldBytes = Math.min(budgetBytes / OLD_VERSIONS_SHARE, MAX_OLD_BYTES);
    this.place = place;
    this.old = new OldVersions(oldBytes);
    this.pages = new Residency(store, budgetBytes - oldBytes, this::place, this::untrack);
  }

  Place place() {
    return place;
  }

  long through() {
    return place.number();
  }

  long bytes() {
    return pages.bytes() + old.bytes();
  }

  long[] takeForgettable() {
    long[] taken = toForget.toLongArray();
    toForget.clear();
    return taken;
  }

  /** A slot's version at a snapshot, if that is known. */
  @Nullable Version find(CachedPage page, int slot, long snapshot) {
    return page.knows(slot)
            && page.number(slot) <= snapshot
            && snapshot <= page.until(slot, through())
        ? page.head(slot)
        : old.find(Ids.of(page.id, slot), snapshot);
  }

  /** The newest replaced value of an object, up to this number. */
  @Nullable Version baseOf(long id, long atMost) {
    return old.newestValue(id, atMost);
  }

  /** A version for one who has that with this number: a difference if it pays. */
  Version shorten(Version version, long heldNumber) {
    return baseOf(version.id(), heldNumber) instanceof Version base && base.number() == heldNumber
        ? Update.shorten(base, version)
        : version;
  }

  /** Starts again from where a new session has opened. Nothing is tracked then. */
  void moveTo(Place opened) {
    place = opened;
  }

  /** The session that tracked the pages has ended (I6). */
  void onGap() {
    pages.all().forEach(page -> page.freeze(through()));
    toForget.clear();
    incomplete.clear();
  }

  /** Takes in an answer's changes, and gives them to the workstations that hold their objects. */
  void advance(Answer.Changes changes) {
    Long2ObjectOpenHashMap<Answer.Hot> hot = new Long2ObjectOpenHashMap<>(changes.hot().size());
    changes.hot().forEach(object -> hot.put(object.id(), object));
    List<CachedPage> unread = new ArrayList<>();
    for (Version sent : changes.versions()) {
      long bit = Ids.bit(sent.id());
      if (!(pages.get(Ids.page(sent.id())) instanceof CachedPage page)
          || (page.tracked & bit) == 0) {
        continue;
      }
      Version base = baseFor(page, sent);
      Version whole = expand(base, sent);
      put(page, whole, sent.number());
      pages.onUnsaved(page, false);
      if (page.isOnDisk && whole.kind() == Version.Kind.WITHHELD && sent.bytes().length > 0) {
        page.unapplied.add(sent);
        page.valueBytes += sent.bytes().length;
        pages.onChanged(page, sent.bytes().length);
      }
      boolean isAnnounced = sent.kind() == Version.Kind.DELTA && sent.bytes().length == 0;
      page.announced = isAnnounced ? page.announced | bit : page.announced & ~bit;
      if (whole.kind() == Version.Kind.WITHHELD && !isAnnounced && !page.holders.isEmpty()) {
        incomplete.add(page);
      }
      Update update = new Update(base, whole, sent, hot.get(sent.id()));
      for (var holder : Object2LongMaps.fastIterable(page.holders)) {
        if ((holder.getLongValue() & bit) != 0) {
          holder.getKey().onChange(update);
        }
      }
      if (page.holders.isEmpty() && page.pins == 0) {
        page.unreadBytes += CHANGE_BYTES + sent.bytes().length;
        if (page.unreadBytes > MAX_UNREAD_BYTES) {
          unread.add(page);
        }
      }
    }
    place = new Place(place.identity(), changes.epoch(), changes.through());
    unread.forEach(this::untrack);
  }

  /** Takes in the answer to a load, whose changes have been taken in. */
  void install(Load load, long snapshot, PageImage image) {
    CachedPage page = load.page;
    long since = load.query.since();
    long leftOut = load.slots;
    for (Version sent : image.versions()) {
      long bit = Ids.bit(sent.id());
      if ((leftOut & bit) != 0) {
        leftOut &= ~bit;
        put(page, expand(baseFor(page, sent), sent), snapshot);
        page.large |= sent.kind() == Version.Kind.WITHHELD ? bit : 0;
      }
    }
    for (; leftOut != 0; leftOut &= leftOut - 1) {
      int slot = Long.numberOfTrailingZeros(leftOut);
      if (since == 0) {
        put(page, Version.deleted(Ids.of(page.id, slot), 0), snapshot);
      } else if (page.knows(slot)
          && page.number(slot) <= since
          && since <= page.until(slot, through())) {
        page.verify(slot, snapshot);
      }
    }
    if (image.tracked()) {
      for (Version later : image.later()) {
        if ((load.slots & Ids.bit(later.id())) != 0) {
          put(page, later, through());
          incomplete.add(page);
        }
      }
      page.tracked |= load.slots;
    }
    if (!image.versions().isEmpty()) {
      pages.onUnsaved(page, since == 0);
    }
  }

  /** Takes in what the disk had of a page. */
  void restore(CachedPage page, @Nullable SavedPage saved) {
    page.isOnDisk = false;
    if (saved != null) {
      saved.versions().forEach(version -> put(page, version, saved.verified()));
    }
    for (Version sent : page.unapplied) {
      page.valueBytes -= sent.bytes().length;
      pages.onChanged(page, -sent.bytes().length);
      put(page, expand(baseFor(page, sent), sent), sent.number());
      pages.onUnsaved(page, false);
    }
    page.unapplied.clear();
  }

  /** Takes in a large value from the disk. */
  void restoreLarge(CachedPage page, @Nullable SavedPage saved) {
    if (saved != null) {
      Version version = saved.versions().getFirst();
      put(page, version, saved.verified());
      if (page.number(Ids.slot(version.id())) == version.number()) {
        page.unsavedLarge &= ~Ids.bit(version.id());
      }
    }
  }

  /** Takes in that a version was not replaced up to this number. */
  private void put(CachedPage page, Version version, long until) {
    int slot = Ids.slot(version.id());
    boolean isNewer = !page.knows(slot) || version.number() > page.number(slot);
    if (!isNewer && version.number() < page.number(slot)) {
      old.add(version, until);
      return;
    } else if (isNewer && page.knows(slot)) {
      old.add(page.head(slot), page.until(slot, through()));
    }
    if (isNewer || version.kind() == Version.Kind.VALUE) {
      long before = page.valueBytes;
      page.setHead(version);
      pages.onChanged(page, page.valueBytes - before);
      if (CachedPage.isLarge(version)) {
        pages.onLargeValue(version.id());
      }
    }
    page.verify(slot, until);
  }

  /** The newest value from before this version. */
  private @Nullable Version baseFor(CachedPage page, Version version) {
    Version head = page.head(Ids.slot(version.id()));
    return head.kind() == Version.Kind.VALUE && head.number() < version.number()
        ? head
        : baseOf(version.id(), version.number() - 1);
  }

  /** A difference counts as withheld unless it leads from the base. */
  private static Version expand(@Nullable Version base, Version sent) {
    if (sent.kind() != Version.Kind.DELTA) {
      return sent;
    }
    return base != null
            && Difference.apply(base.number(), base.bytes(), sent.bytes()) instanceof byte[] value
        ? Version.value(sent.id(), sent.number(), value)
        : Version.withheld(sent.id(), sent.number());
  }

  private void untrack(CachedPage page) {
    if (page.tracked != 0) {
      page.freeze(through());
      toForget.add(page.id);
      incomplete.remove(page);
    }
  }
}
