package dev.keelson.cli.commands.status;

import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.KeelsonException;
import dev.keelson.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A contended object, with what its history says of it.
 *
 * @param type empty if it is not known
 * @param writers the authors of its last versions, the latest first
 */
record ContendedObject(
    long id,
    String type,
    long conflicts,
    long waits,
    double meanWaitMillis,
    String lockedBy,
    List<String> writers) {
  private static final int VERSIONS = 20;

  static List<ContendedObject> describe(List<NodeStatus.Contended> objects, Database database) {
    List<ContendedObject> described = new ArrayList<>();
    try {
      for (NodeStatus.Contended object : objects) {
        described.add(of(object, database.history().versions(object.id()).limit(VERSIONS)));
      }
    } catch (KeelsonException e) {
      // The counts need no quorum, and are worth showing alone.
      objects.stream().skip(described.size()).forEach(one -> described.add(of(one, Stream.of())));
    }
    return described;
  }

  private static ContendedObject of(
      NodeStatus.Contended object, Stream<History.Revision> versions) {
    String type = "";
    Set<String> writers = new LinkedHashSet<>();
    for (var each = versions.iterator(); each.hasNext(); ) {
      History.Revision version = each.next();
      version.commit().map(Commit::author).ifPresent(writers::add);
      if (type.isEmpty() && version.value() != null) {
        type = ObjectNames.typeOf(version.value());
      }
    }
    return new ContendedObject(
        object.id(),
        type,
        object.conflicts(),
        object.waits(),
        object.meanWaitMicros() / 1000.0,
        object.holder(),
        List.copyOf(writers));
  }
}
