package dev.keelson.torture.check;

import dev.keelson.protocol.MalformedException;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Result;
import dev.keelson.torture.history.HistoryFile;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every file's events in memory. Reads are left in the files until all writes are known. */
final class History {
  /** An event and the client that recorded it. */
  record Recorded<T>(String client, T event) {}

  final List<Path> files;
  final long skewMicros;
  final List<Run> runs = new ArrayList<>();
  private final Long2ObjectOpenHashMap<Run> byId = new Long2ObjectOpenHashMap<>();
  private final List<Recorded<Event>> others = new ArrayList<>();
  private Event.Opened source = new Event.Opened(0, "", 0);

  History(List<Path> files, long skewMicros) throws IOException {
    this.skewMicros = skewMicros;
    this.files = files;
    for (Path file : files) {
      HistoryFile.read(file, this::add);
    }
    for (Event.Resolved resolved : events(Event.Resolved.class)) {
      Run run = run(resolved.run());
      if (run != null && resolved.result() != Result.IN_DOUBT) {
        run.result = resolved.result();
        run.number = resolved.number();
        run.to = resolved.at();
      }
    }
  }

  @Nullable Run run(long id) {
    return byId.get(id);
  }

  /** The commits whose numbers are known, once the versions have been put in order. */
  NavigableMap<Long, Run> byNumber() {
    NavigableMap<Long, Run> commits = new TreeMap<>();
    runs.stream()
        .filter(run -> run.tookEffect() && run.number != 0)
        .forEach(run -> commits.put(run.number, run));
    return commits;
  }

  long skewBetween(Run one, Run other) {
    return one.source.clock() == other.source.clock() ? 0 : skewMicros;
  }

  @Nullable Run finalAudit() {
    return runs.stream()
        .filter(run -> run.result == Result.AUDITED)
        .max(Comparator.comparingLong(run -> run.from))
        .orElse(null);
  }

  /** Events other than runs. Of their endings, only errors and doubts are kept here. */
  <T extends Event> List<Recorded<T>> recorded(Class<T> type) {
    return others.stream()
        .filter(other -> type.isInstance(other.event))
        .map(other -> new Recorded<>(other.client, type.cast(other.event)))
        .toList();
  }

  <T extends Event> List<T> events(Class<T> type) {
    return recorded(type).stream().map(Recorded::event).toList();
  }

  private void add(Event event) {
    switch (event) {
      case Event.Opened opened -> source = opened;
      case Event.Ran ran -> add(ran);
      case Event.Ended ended -> end(ended);
      default -> others.add(new Recorded<>(source.client(), event));
    }
  }

  private void add(Event.Ran ran) {
    Run run = new Run(runs.size(), ran.run(), source);
    if (!ran.writes().isEmpty()) {
      run.writes =
          ran.writes().stream()
              .sorted(Comparator.comparingLong(Event.Write::key))
              .map(write -> new Version(write, run))
              .toArray(Version[]::new);
    }
    runs.add(run);
    if (byId.put(run.id, run) != null) {
      throw new MalformedException("run %x is recorded twice".formatted(run.id));
    }
  }

  private void end(Event.Ended ended) {
    boolean inDoubt = ended.result() == Result.IN_DOUBT;
    if (inDoubt || ended.result() == Result.FAILED) {
      others.add(new Recorded<>(source.client(), ended));
    }
    Run run = run(ended.run());
    if (run != null) {
      run.result = ended.result();
      run.from = ended.from();
      run.to = inDoubt ? Long.MAX_VALUE : ended.to();
      run.number = ended.number();
    }
  }
}
