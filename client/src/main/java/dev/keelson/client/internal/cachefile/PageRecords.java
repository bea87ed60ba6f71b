package dev.keelson.client.internal.cachefile;

import dev.keelson.client.internal.cachefile.SavedPages.Heads;
import dev.keelson.client.internal.cachefile.SavedPages.Place;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Version;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One page as it lies in a {@link RecordFile}. Each large value has a record of its own, which is
 * written once and straight from the cache's array, however large the page is and however often its
 * other objects change. That record is a tag, the id, the commit number and then the value.
 */
final class PageRecords {
  private final PageLog.Stamp stamp;
  private final long page;
  private final Map<Long, Version> versions = new TreeMap<>();

  /** By id, where the values of withheld versions lie. */
  private final Map<Long, Place> places = new TreeMap<>();

  private long verified;
  private long known;
  private long wanted;

  PageRecords(PageLog.Stamp stamp, Heads heads) {
    this.stamp = stamp;
    page = heads.page();
    verified = heads.verified();
    known = heads.known();
    heads.versions().forEach(version -> versions.put(version.id(), version));
    heads.large().forEach(place -> places.put(place.id(), place));
    wanted = heads.lost() | slotsWithValues();
  }

  /** Marks the page as verified up to a number, if the index's entry is about this record. */
  void vouch(long fingerprint, long number) {
    long newest = versions.values().stream().mapToLong(Version::number).max().orElse(0);
    if (fingerprint == SavedPages.fingerprint(known, newest)) {
      verified = Math.max(verified, number);
    }
  }

  /**
   * This page without losing any object of an earlier record. They share one verified number, so if
   * that record knows further slots it stays, and gains only what was current at its number.
   */
  PageRecords mergedWith(PageRecords earlier) {
    boolean covers = (earlier.known & ~known) == 0;
    PageRecords kept = covers ? this : earlier;
    PageRecords other = covers ? earlier : this;
    for (Version version : other.versions.values()) {
      long id = version.id();
      boolean adds =
          (kept.known & Ids.bit(id)) == 0
              && version.number() <= kept.verified
              && kept.verified <= other.verified;
      if (adds || (kept.has(version) && (kept.slotsWithValues() & Ids.bit(id)) == 0)) {
        kept.known |= Ids.bit(id);
        kept.versions.put(id, version);
        if (other.places.get(id) instanceof Place place) {
          kept.places.put(id, place);
        }
      }
    }
    kept.wanted |= other.wanted;
    return kept;
  }

  /** Refers to the large values that an earlier record has, so that they are not written again. */
  void shareValuesOf(PageRecords earlier, Set<Place> damaged) {
    for (Place place : earlier.places.values()) {
      if (versions.get(place.id()) instanceof Version version
          && isLarge(version)
          && earlier.has(version)
          && !damaged.contains(place)) {
        putApart(version, place);
      }
    }
  }

  /** Appends the large values that have no place yet, and returns the page's own record. */
  Heads appendValues(RecordFile file) throws IOException {
    for (Version version : versions()) {
      if (isLarge(version)) {
        appendValue(version, version.bytes(), file);
      }
    }
    return toHeads();
  }

  /** Gives the large values places in another file, one at a time. A damaged one is lost. */
  void moveValues(RecordFile from, RecordFile to) throws IOException {
    for (Place place : List.copyOf(places.values())) {
      if (takeValue(place, from) instanceof byte[] value) {
        appendValue(versionAt(place), value, to);
      }
    }
  }

  /** Reads the large values in, and returns the places of those that are damaged. */
  Set<Place> readValues(RecordFile file) throws IOException {
    Set<Place> damaged = new HashSet<>();
    for (Place place : List.copyOf(places.values())) {
      if (takeValue(place, file) instanceof byte[] value) {
        versions.put(place.id(), Version.value(place.id(), versionAt(place).number(), value));
      } else {
        damaged.add(place);
      }
    }
    return damaged;
  }

  boolean hasLargeValues() {
    return versions.values().stream().anyMatch(PageRecords::isLarge);
  }

  Heads toHeads() {
    long lost = wanted & ~slotsWithValues();
    return places.isEmpty()
        ? SavedPages.of(stamp, page, verified, known, lost, versions())
        : new SavedPages.Parted(
            stamp.identity(),
            stamp.epoch(),
            stamp.through(),
            page,
            verified,
            known,
            lost,
            versions(),
            new ArrayList<>(places.values()));
  }

  private List<Version> versions() {
    return List.copyOf(versions.values());
  }

  private boolean has(Version version) {
    return versions.get(version.id()) instanceof Version own && own.number() == version.number();
  }

  private long slotsWithValues() {
    long slots = 0;
    for (Version version : versions.values()) {
      boolean lacks = version.kind() == Version.Kind.WITHHELD && !places.containsKey(version.id());
      slots |= lacks ? 0 : Ids.bit(version.id());
    }
    return slots;
  }

  private void appendValue(Version version, byte[] value, RecordFile file) throws IOException {
    Place place = new Place(version.id(), file.size(), value.length);
    file.append(startOfValue(version), value);
    putApart(version, place);
  }

  private void putApart(Version version, Place place) {
    versions.put(version.id(), Version.withheld(version.id(), version.number()));
    places.put(version.id(), place);
  }

  private byte @Nullable [] takeValue(Place place, RecordFile file) throws IOException {
    places.remove(place.id());
    return file.read(place.position(), startOfValue(versionAt(place)));
  }

  private Version versionAt(Place place) {
    return Objects.requireNonNull(versions.get(place.id()));
  }

  private static byte[] startOfValue(Version version) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES)
        .put((byte) SavedPages.VALUE_TAG)
        .putLong(version.id())
        .putLong(version.number())
        .array();
  }

  private static boolean isLarge(Version version) {
    return version.bytes().length > Limits.SMALL_OBJECT_BYTES;
  }
}
