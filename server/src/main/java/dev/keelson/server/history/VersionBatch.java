package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.PastObjects;
import dev.keelson.server.history.files.VersionFinder;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.wire.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link PeerMessage.VersionsAt} page by page, on any thread. Every version after the first
 * number asked for is in the generations or the files. The rest are in the view at that number.
 */
final class VersionBatch {
  private final long[] ids;
  private final long[] numbers;
  private final long first;
  private final long last;
  private final History.ReadView start;
  private final StoredObjects storedAtStart;
  private final List<Generation> generations;
  private final VersionFinder inFiles;
  private final PageSource.Budget budget;

  /** A longer value is withheld, or it would take the room of all the others. */
  private final int longest;

  /** By place in the query, the newest version that has been found after the first number. */
  private final @Nullable Version[] found;

  VersionBatch(
      PeerMessage.VersionsAt query,
      long first,
      History.ReadView start,
      List<Generation> generations,
      List<HistoryFile> files) {
    this.first = first;
    this.start = start;
    storedAtStart =
        start.stored() instanceof PastObjects past ? past.inPageOrder() : start.stored();
    this.generations = generations;
    ids = query.ids();
    numbers = query.numbers();
    last = query.needed();
    inFiles =
        new VersionFinder(files.stream().map(VersionFinder.Place::of).toList(), List.of(), _ -> 0);
    budget = new PageSource.Budget(query.maxBytes(), bytes -> bytes <= query.maxBytes());
    longest = (int) (query.maxBytes() / 2);
    found = new Version[ids.length];
  }

  List<Version> gather() {
    List<Version> versions = new ArrayList<>();
    for (int from = 0, to = 0; from < ids.length; from = to) {
      while (to < ids.length && Ids.page(ids[to]) == Ids.page(ids[from])) {
        to++;
      }
      addPage(from, to, versions);
    }
    return versions;
  }

  private void addPage(int from, int to, List<Version> versions) {
    long page = Ids.page(ids[from]);
    ObjectVisitor offering =
        new ObjectVisitor() {
          @Override
          public boolean takesWithoutValue(long id, long number, int length) {
            boolean isNeedless = number <= first || length > longest || !budget.wouldAdmit(length);
            return isNeedless && visit(id, number, new byte[0], 0, length);
          }

          @Override
          public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
            if (number > first && number <= last) {
              offer(from, to, id, number, bytes, offset, length);
            }
            return true;
          }
        };
    long slots = 0;
    for (int i = from; i < to; i++) {
      slots |= Ids.bit(ids[i]);
    }
    for (Generation generation : generations) {
      walk(generation.chain(page), slots, offering);
    }
    long older = 0;
    for (int i = from; i < to; i++) {
      if (numberFound(i) != numbers[i]) {
        inFiles.visit(ids[i], numbers[i], offering);
      }
      if (!(found[i] instanceof Version version)) {
        older |= Ids.bit(ids[i]);
      } else if (i == from || ids[i - 1] != ids[i] || numberFound(i - 1) != version.number()) {
        versions.add(version);
      }
    }
    if (older != 0) {
      PageSource source = new PageSource(page, start.page(page).newestFirst(), storedAtStart);
      versions.addAll(source.read(older, first, 0, longest, budget));
    }
  }

  /** Visits the versions of these slots, until each has reached the first number. */
  private void walk(Generation.Chain chain, long slots, ObjectVisitor visitor) {
    long[] open = {slots & chain.slots()};
    if (open[0] != 0) {
      chain.walk(
          (id, number, bytes, offset, length) -> {
            if (number <= first) {
              open[0] &= ~Ids.bit(id);
            } else if ((open[0] & Ids.bit(id)) != 0) {
              visitor.visit(id, number, bytes, offset, length);
            }
            return open[0] != 0;
          });
    }
  }

  /** Takes a version for each place of its object where it is the best so far. */
  private void offer(int from, int to, long id, long number, byte[] bytes, int offset, int length) {
    int end = from;
    for (int high = to; end < high; ) {
      int middle = (end + high) >>> 1;
      if (ids[middle] < id || (ids[middle] == id && numbers[middle] >= number)) {
        end = middle + 1;
      } else {
        high = middle;
      }
    }
    Version version = null;
    for (int i = end - 1; i >= from && ids[i] == id && numberFound(i) < number; i--) {
      if (version == null) {
        version =
            length == ObjectVisitor.DELETED || (length <= longest && budget.admits(length))
                ? ObjectVisitor.copyOf(id, number, bytes, offset, length)
                : Version.withheld(id, number);
      }
      found[i] = version;
    }
  }

  private long numberFound(int place) {
    return found[place] instanceof Version version ? version.number() : 0;
  }
}
