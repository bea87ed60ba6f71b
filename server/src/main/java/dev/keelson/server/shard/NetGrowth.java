package dev.keelson.server.shard;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Pieces;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.history.History;
import dev.keelson.server.history.PageSource;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.wire.Staged;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds the commits that write no more on this node than they replace and delete there. Racing
 * commits may count the same object, so it only chooses who gets the last of the {@link
 * DeletionBudget}.
 */
final class NetGrowth {
  private record Job(Supplier<List<Staged>> parts, Consumer<Set<Long>> then) {}

  private final Host host;
  private final History history;

  /** The first is under way. */
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();

  NetGrowth(Host host, History history) {
    this.host = host;
    this.history = history;
  }

  boolean isIdle() {
    return jobs.isEmpty();
  }

  /**
   * Gives the stage keys of the commits that add nothing, later and in the order of the calls. The
   * parts are asked for once all earlier calls are answered.
   */
  void weigh(Supplier<List<Staged>> parts, Consumer<Set<Long>> then) {
    jobs.add(new Job(parts, then));
    if (jobs.size() == 1) {
      start(jobs.getFirst());
    }
  }

  private void start(Job job) {
    History.ReadView view = history.newest();
    Map<Long, List<Write>> byKey = new HashMap<>();
    Map<Long, PageSource> pages = new HashMap<>();
    for (Staged part : job.parts.get()) {
      byKey.computeIfAbsent(part.key(), _ -> new ArrayList<>()).addAll(part.writes());
      part.writes().forEach(write -> pages.computeIfAbsent(Ids.page(write.id()), view::page));
    }
    host.read(
        () -> {
          byKey.values().removeIf(writes -> addData(writes, pages));
          return byKey.keySet();
        },
        keys -> {
          view.close();
          job.then.accept(keys);
          jobs.removeFirst();
          if (jobs.peek() instanceof Job next) {
            start(next);
          }
        });
  }

  private static boolean addData(List<Write> writes, Map<Long, PageSource> pages) {
    long bytes = 0;
    for (Write write : writes) {
      bytes += write.kind() == Write.Kind.DELETE ? 0 : Pieces.WRITE_BYTES + write.value().length;
    }
    try {
      for (int i = 0; i < writes.size() && bytes > 0; i++) {
        long id = writes.get(i).id();
        PageSource page = Objects.requireNonNull(pages.get(Ids.page(id)));
        if (page.readOne(id, Long.MAX_VALUE) instanceof Version old
            && old.kind() == Version.Kind.VALUE) {
          bytes -= Pieces.WRITE_BYTES + old.bytes().length;
        }
      }
    } catch (ReadFailedException unknown) {
      return true;
    }
    return bytes > 0;
  }
}
