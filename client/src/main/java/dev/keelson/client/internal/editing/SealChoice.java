package dev.keelson.client.internal.editing;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EditRevision;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.work.SparePages;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Rights;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Chooses the seals of a file's edits, and keeps pages in stock for them and for offline work. A
 * group's seal lies in an area that its edit changes, so a save needs no right that the edits do
 * not. The caller holds the session's lock.
 */
final class SealChoice {
  /** A group gets spare ids for so many of its areas. */
  private static final int MOST_STOCKED_AREAS = 16;

  private final SessionState state;
  private final Transactions shared;
  private final SparePages sparePages;

  /** Stores {@link #page} and {@link #end}. */
  private final Runnable store;

  /** The file's own pages. It takes only seals from them, which its copies may share. */
  long page;

  long end;

  /** Whether this run has fetched those pages. */
  private boolean ownsPages;

  private boolean isOnline;

  /** By area, that of all new edits until the next save. */
  private final Map<String, Long> seals = new HashMap<>();

  /** By seal, see {@link Step.Evidence#run}. */
  private final Map<Long, Long> runs = new HashMap<>();

  SealChoice(SessionState state, SparePages sparePages, Runnable store) {
    this.state = state;
    this.sparePages = sparePages;
    this.store = store;
    shared = state.shared;
  }

  /** Comes before each new edit. */
  void prepare(boolean isOnline) {
    this.isOnline = isOnline;
    Cache cache = state.log.cache;
    if (!isOnline) {
      return;
    } else if (!rights().isRestricted()) {
      restockOwn(cache);
      return;
    }
    List<String> writable = rights().writableAreas();
    if (!writable.isEmpty()) {
      restockOwn(cache);
    }
    for (String area : writable.subList(0, Math.min(writable.size(), MOST_STOCKED_AREAS))) {
      if (sparePages.needsRefill(cache, area)) {
        Reply.Allocated pages = shared.allocate(cache, SparePages.PAGES, area);
        sparePages.refill(cache, area, pages.firstPage(), pages.firstPage() + pages.pages());
      }
    }
  }

  private void restockOwn(Cache cache) {
    String area = shared.ownArea(cache);
    if (!ownsPages
        || end - page < SparePages.PAGES / 2
        || !AreaChoice.liesIn(rights(), Ids.of(page, 0), homeArea())
        || sparePages.needsRefill(cache, area)) {
      Reply.Allocated pages = shared.allocate(cache, 2 * SparePages.PAGES, homeArea());
      Reply.Allocated spare =
          area.equals(homeArea()) ? pages : shared.allocate(cache, 2 * SparePages.PAGES, area);
      page = pages.firstPage();
      end = page + pages.pages() / 2;
      sparePages.refill(
          cache, area, spare.firstPage() + spare.pages() / 2, spare.firstPage() + spare.pages());
      if (!ownsPages) {
        state.spareIds.clear(); // Its pages are an earlier run's.
      }
      ownsPages = true;
      store.run();
    }
  }

  /** The area for the library's objects in a save that changes these. */
  String areaBeside(LongStream changed) {
    Rights rights = rights();
    if (rights.isRestricted() && rights.writableAreas().isEmpty()) {
      throw new AccessDeniedException("The group " + rights.group() + " may change no area");
    }
    return changed
        .filter(id -> rights.isRestricted() && rights.mayWrite(Ids.page(id)))
        .mapToObj(id -> rights.areaOf(Ids.shard(id)))
        .findFirst()
        .orElseGet(this::homeArea);
  }

  /** Where no group can claim their ids, unless the client is itself a group's. */
  private String homeArea() {
    return rights().isRestricted() ? shared.ownArea(state.log.cache) : Rights.NO_AREA;
  }

  /** For a new edit that changes these objects. */
  long sealFor(LongStream changed) {
    return seals.computeIfAbsent(areaBeside(changed), this::choose);
  }

  /** It is above all ids, and leaves room for serial numbers. */
  long runOf(long seal) {
    return runs.computeIfAbsent(
        seal, unused -> (shared.session.platform.randomLong() >>> 2) | (1L << 61));
  }

  /** New edits get other seals. */
  void forget() {
    seals.clear();
    runs.clear();
  }

  /**
   * Replaces the seals that the group may not write, as those of offline edits and of release 0.7.0
   * can be. A copy of the file may do the same, so their edits are unverified.
   */
  void replaceForbidden() {
    EditLog log = state.log;
    if (forbiddenSeals(log).isEmpty()) {
      return;
    }
    state.findClashes(); // It notes what a copy has saved, and the rights are the present ones.
    Set<Long> forbidden = forbiddenSeals(log);
    EditLog next = new EditLog(log.cache);
    isOnline = true;
    forget();
    for (RecordedEdit edit : log.edits()) {
      if (forbidden.contains(edit.evidence.seal()) && !edit.isSavedByCopy()) {
        EditRevision revised = new EditRevision(edit);
        revised.forgetVerdictsOn(forbidden);
        revised.setSeal(seals.computeIfAbsent(areaBeside(edit.changedIds()), this::take));
        revised.markUnverified();
        next.add(revised.toEdit());
      } else {
        next.add(edit);
      }
    }
    state.replace(next, state.abandoned);
  }

  private Set<Long> forbiddenSeals(EditLog log) {
    return log.seals.stream()
        .filter(seal -> !rights().mayWrite(Ids.page(seal)))
        .collect(Collectors.toSet());
  }

  private long choose(String area) {
    // A copy that release 0.5.0 saves would take all edits with its seal for saved.
    boolean hasRoom = state.log.size.hasRoomForSeals(state.log.seals.size() + 1);
    return state.log.edits().reversed().stream()
        .filter(edit -> edit.evidence.run() != 0 || !hasRoom)
        .map(edit -> edit.evidence.seal())
        .filter(seal -> suits(seal, area))
        .findFirst()
        .orElseGet(() -> take(area));
  }

  /** The file says first that its page is used, so that no later run takes that seal again. */
  private long take(String area) {
    Cache cache = state.log.cache;
    long taken = 0;
    if (page == end || !suits(Ids.of(page, 0), area)) {
      String stocked = rights().isRestricted() ? area : shared.ownArea(cache);
      taken = isOnline ? shared.takeEmptyPage(cache, area) : sparePages.take(cache, stocked);
      taken = taken != 0 ? taken : shared.pollEmptyPage(cache, area);
    }
    if (taken == 0 && page == end) {
      throw SpareIds.noneIn(area, cache);
    } else if (taken == 0) {
      taken = page++;
      store.run();
    }
    return Ids.of(taken, 0);
  }

  private boolean suits(long seal, String area) {
    return !rights().isRestricted() || AreaChoice.liesIn(rights(), seal, area);
  }

  private Rights rights() {
    return state.log.cache.knownRights();
  }
}
