package dev.keelson.server.node.disk.store;

import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.ObjectVisitor;
import java.util.List;
import java.util.stream.Stream;

/**
 * Neighbouring runs of one stack that become one run, or none if nothing is left of them.
 *
 * @param above newer runs of the same tier. They stay, and what they hide is left out.
 */
record Merge(List<Run> runs, List<Run> above) implements Checkpoint.Contents {
  @Override
  public void forEach(ObjectVisitor visitor) {
    Overlay.scanBelow(Stream.concat(above.stream(), runs.stream()).toList(), above.size(), visitor);
  }
}
