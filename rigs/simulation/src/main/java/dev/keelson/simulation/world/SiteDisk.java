package dev.keelson.simulation.world;

import dev.keelson.server.node.disk.store.Place;
import dev.keelson.site.PageStore;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A site node's disk, which now and then loses a page or a write. */
final class SiteDisk implements PageStore {
  private final World world;
  private final Supplier<Program> reader;
  private final Map<Long, SavedPage> pages = new TreeMap<>();

  /** By page, the record before its last, which a crash may leave in that one's place. */
  private final Map<Long, SavedPage> earlier = new TreeMap<>();

  private long bytesWritten;
  private boolean isHung;
  private long microsARead;
  private long busyUntil;

  SiteDisk(World world, Supplier<Program> reader) {
    this.world = world;
    this.reader = reader;
  }

  long bytesWritten() {
    return bytesWritten;
  }

  void hang() {
    isHung = true;
  }

  void slowTo(long micros) {
    microsARead = micros;
  }

  void loseSome() {
    earlier.values().stream()
        .filter(_ -> world.chance(0.3))
        .forEach(page -> pages.put(page.page(), page));
    pages.values().removeIf(_ -> world.chance(0.1));
    earlier.clear();
  }

  @Override
  public Place place() {
    return pages.values().stream()
        .map(SavedPage::place)
        .max(Comparator.comparingLong(Place::number))
        .orElse(Place.NOWHERE);
  }

  @Override
  public boolean contains(long page) {
    return pages.containsKey(page);
  }

  @Override
  public boolean containsAny(LongPredicate pages) {
    return this.pages.keySet().stream().mapToLong(PageStore::pageOf).anyMatch(pages);
  }

  @Override
  public boolean isBusy() {
    return isHung;
  }

  @Override
  public void write(SavedPage page) {
    bytesWritten += page.versions().stream().mapToLong(version -> version.bytes().length).sum();
    if (!world.chance(0.02) && pages.put(page.page(), page) instanceof SavedPage replaced) {
      earlier.put(page.page(), replaced);
    }
  }

  @Override
  public void read(long page, Consumer<@Nullable SavedPage> then) {
    if (isHung) {
      return;
    }
    SavedPage found = pages.get(page);
    world.trace().count("pages from site nodes' disks", 1);
    busyUntil = Math.max(busyUntil, world.nowMicros()) + microsARead;
    long queued = busyUntil - world.nowMicros();
    reader.get().after(queued + world.spread(50, 5 * World.MILLIS), () -> then.accept(found));
  }

  @Override
  public void clear() {
    pages.clear();
    earlier.clear();
  }

  @Override
  public long bytes() {
    return 0;
  }
}
