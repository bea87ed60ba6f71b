package dev.keelson.server.host;

import java.util.List;
import java.util.function.Supplier;

/**
 * Everything that a node has applied since its last checkpoint. It does not change, and the host
 * may evaluate it on any thread.
 *
 * @param state the rest of the node's state, which {@link Recovered} hands back. It may refer to
 *     the table, if it is evaluated after the contents
 * @param droppedShards shards whose stored objects are removed first. Unlike the rest, the removal
 *     may take effect even if the checkpoint does not.
 */
public record Checkpoint(Supplier<byte[]> state, List<Integer> droppedShards, Contents contents) {
  /** Gives the objects to store, in ascending order of id, each once. */
  public interface Contents {
    void forEach(ObjectVisitor visitor);
  }

  /** A visitor of the contents that writes them into a table, which the history may share. */
  public interface TableVisitor extends ObjectVisitor {
    /** For {@link HistoryStore#share}. */
    long table();

    /** Where in the table the value begins that was visited last. */
    long lastOffset();
  }
}
