package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.files.PastObjects;
import dev.keelson.server.history.files.VersionFinder;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds many versions by id and number, for a replica that has missed them. They are asked for in
 * the order of their commits, and looked up in the order of the files, so each block is read once.
 * For one thread at a time.
 */
public final class ExactVersions {
  /** Values past this many bytes, and large ones, are read only when they are asked for. */
  private static final long AHEAD_BYTES = 2 << 20;

  private final History.ReadView view;
  private final long[] ids;
  private final long[] numbers;
  private @Nullable Version @Nullable [] ahead;

  /** The view is one of {@link History#writesBetween}. */
  public ExactVersions(History.ReadView view, long[] ids, long[] numbers) {
    this.view = view;
    this.ids = ids;
    this.numbers = numbers;
  }

  /** The version with the id and number at this place, or null. */
  public @Nullable Version find(int place) {
    if (ahead == null) {
      ahead = readAhead();
    }
    return ahead[place] instanceof Version version
        ? version
        : pageAt(place).findExactly(ids[place], numbers[place]);
  }

  private PageSource pageAt(int place) {
    PageSource page = view.page(Ids.page(ids[place]));
    return new PageSource(
        page.page(),
        page.newestFirst(),
        ((PastObjects) view.stored()).rewound(numbers[place], List.of()));
  }

  private @Nullable Version[] readAhead() {
    @Nullable Version[] found = new Version[ids.length];
    VersionFinder finder =
        new VersionFinder(((PastObjects) view.stored()).places(), List.of(), _ -> 0);
    PageSource.Budget budget = new PageSource.Budget(AHEAD_BYTES);
    IntStream.range(0, ids.length)
        .boxed()
        .sorted(Comparator.<Integer>comparingLong(i -> ids[i]).thenComparingLong(i -> -numbers[i]))
        .forEach(
            i -> {
              Collector one =
                  new Collector(
                      Ids.page(ids[i]),
                      Ids.bit(ids[i]),
                      numbers[i],
                      numbers[i] - 1,
                      Limits.SMALL_OBJECT_BYTES,
                      budget);
              finder.visit(ids[i], numbers[i], one);
              one.versions().stream()
                  .filter(version -> version.kind() != Version.Kind.WITHHELD)
                  .forEach(version -> found[i] = version);
            });
    return found;
  }
}
