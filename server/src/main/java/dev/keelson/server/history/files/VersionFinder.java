package dev.keelson.server.history.files;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds an object's newest version up to a number, among some files and store snapshots. Every
 * version in them is a fact, so the answer is right if the right one is among them, whatever else
 * they hold.
 *
 * <p>For one thread. Searches must come in the order of a file: by id, and then newest first.
 */
public final class VersionFinder {
  /**
   * A file or a directory.
   *
   * @param listed for a directory, files among which its versions are. Otherwise empty
   */
  public record Place(HistoryFile file, List<HistoryFile> listed) {
    public static Place of(HistoryFile file) {
      return new Place(file, List.of());
    }
  }

  /**
   * A store snapshot. It is not read for an object of which a version after {@code at} is found.
   */
  public record Base(StoredObjects objects, long at) {}

  /** The one with the highest numbers first. */
  private final List<Place> places;

  private final List<SnapshotPage> bases;
  private final Map<HistoryFile, HistoryCursor> cursors = new HashMap<>();
  private final LongUnaryOperator slots;

  // The best version so far in this search, and where it is.
  private long found;
  private @Nullable Place foundIn;

  /**
   * @param slots by page, the slots that will be asked for, or more
   */
  public VersionFinder(Collection<Place> places, Collection<Base> bases, LongUnaryOperator slots) {
    this.places =
        places.stream()
            .sorted(Comparator.comparingLong(place -> -place.file.image().highest()))
            .toList();
    this.bases =
        bases.stream()
            .sorted(Comparator.comparingLong(base -> -base.at))
            .map(SnapshotPage::new)
            .toList();
    this.slots = slots;
  }

  /** Visits that version, if there is one. Returns whether the visitor would go on. */
  public boolean visit(long id, long atMost, ObjectVisitor visitor) {
    found = 0;
    foundIn = null;
    for (int i = 0; i < places.size() && places.get(i).file.image().highest() > found; i++) {
      search(places.get(i), id, atMost);
    }
    SnapshotPage best = null;
    for (SnapshotPage base : bases) {
      long number = found > base.at() ? 0 : base.numberOf(id, slots.applyAsLong(Ids.page(id)));
      if (number > found && number <= atMost) {
        found = number;
        best = base;
      }
    }
    if (best != null) {
      return best.visit(id, visitor);
    }
    return !(foundIn instanceof Place place) || visitFound(place, id, visitor);
  }

  private void search(Place place, long id, long atMost) {
    if (!place.file.mayHold(id, id + 1, found, atMost)) {
      return;
    }
    try {
      HistoryCursor cursor = cursorOf(place.file);
      if (cursor.seek(id, atMost) && cursor.id() == id && cursor.number() > found) {
        found = cursor.number();
        foundIn = place;
      }
    } catch (DamagedHistoryException e) {
      if (place.listed.isEmpty()) {
        throw e;
      }

      place.listed.reversed().forEach(file -> search(Place.of(file), id, atMost));
    }
  }

  private boolean visitFound(Place place, long id, ObjectVisitor visitor) {
    for (HistoryFile file : place.listed.isEmpty() ? List.of(place.file) : place.listed) {
      if (file.mayHold(id, id + 1, found - 1, found)) {
        HistoryCursor cursor = cursorOf(file);
        if (cursor.seek(id, found) && cursor.id() == id && cursor.number() == found) {
          boolean more = cursor.visit(visitor);
          cursor.forgetValue();
          return more;
        }
      }
    }
    throw new IllegalStateException("A directory lists a version that none of its files has");
  }

  private HistoryCursor cursorOf(HistoryFile file) {
    return cursors.computeIfAbsent(file, HistoryCursor::new);
  }
}
