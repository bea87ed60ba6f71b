package dev.keelson.server.host;

import java.util.List;

/**
 * The databases that the operator declared gone to promote a restore, and that must not run beside
 * it.
 *
 * @param successor the promoted one
 * @param addresses where their nodes may run
 * @param ownAddresses where the promoted one's nodes are heard, so that no other can be there
 */
public record Predecessors(
    long successor, List<Long> databases, List<String> addresses, List<String> ownAddresses) {
  public static final Predecessors NONE = new Predecessors(0, List.of(), List.of(), List.of());
}
