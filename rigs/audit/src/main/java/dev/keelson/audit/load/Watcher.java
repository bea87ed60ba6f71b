package dev.keelson.audit.load;

import dev.keelson.audit.record.Event.Followed;
import dev.keelson.audit.record.Event.WatchEnded;
import dev.keelson.audit.record.Event.Watched;
import dev.keelson.audit.record.Step;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Matches;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Watches some objects, and follows one query. */
final class Watcher {
  private final Connection connection;
  private final List<Long> ids;
  private final long opened;
  private final int cell = Chance.below(Fittings.CELLS);
  private final Map<String, String> inCell = new ConcurrentHashMap<>();

  Watcher(Connection connection) {
    this.connection = connection;
    ids =
        Stream.generate(() -> connection.data().anyShared(ThreadLocalRandom.current()))
            .filter(id -> !connection.data().all(Pool.SWEPT).contains(id) || Chance.oneIn(5))
            .distinct()
            .limit(40)
            .toList();
    Keelson db = connection.db();
    Connection.insist(
        () ->
            db.raw()
                .watch(
                    ids.stream().mapToLong(id -> id).toArray(),
                    changes ->
                        changes.forEach(
                            change ->
                                connection
                                    .tape()
                                    .add(
                                        new Watched(
                                            connection.name(),
                                            Step.bytesKey(change.id()),
                                            change.version(),
                                            Bytes.digest(change.value()))))));
    opened = System.nanoTime();
    Connection.insist(
        () ->
            db.follow(
                view ->
                    view.root(Fittings.FITTINGS)
                        .intersecting(view, Fittings.BY_BOX, Fittings.Box.in(cell, 0.01)),
                this::onMatches));
  }

  private void onMatches(Matches<Fittings.Fitting> matches) {
    matches.gone().forEach(ref -> inCell.remove(Step.objectKey(ref.id())));
    matches
        .present()
        .forEach(
            change ->
                inCell.put(
                    Step.objectKey(change.ref().id()), change.value().orElseThrow().digest()));
    connection.tape().count("followed_changes");
  }

  /** Once nothing has changed for some seconds. */
  void end() {
    connection
        .tape()
        .add(new WatchEnded(connection.name(), opened, ids.stream().map(Step::bytesKey).toList()));
    connection.tape().add(new Followed("cell=" + cell, Map.copyOf(inCell)));
  }
}
