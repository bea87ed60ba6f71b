package dev.keelson.protocol;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The workstations of one node or of all, and the objects that they contend for.
 *
 * @param workstations one for each open session
 * @param contended the worst first
 * @param unanswered for each node whose sessions are missing, its address and why
 */
public record SessionList(
    List<Workstation> workstations, List<NodeStatus.Contended> contended, List<String> unanswered) {

  /**
   * An open session.
   *
   * @param address where its connection comes from
   * @param node its gateway
   */
  public record Workstation(
      String name, String address, ReleaseNumber release, int node, Usage usage) {}

  /** The list of a node that did not answer. */
  public static SessionList missing(String address, String why) {
    return new SessionList(
        List.of(), List.of(), List.of(why.startsWith(address) ? why : address + ": " + why));
  }

  /** Joins the lists of several nodes, with the workstations in order of name. */
  public static SessionList join(Collection<SessionList> nodes) {
    Map<Long, NodeStatus.Contended> contended = new TreeMap<>();
    for (SessionList node : nodes) {
      node.contended.forEach(
          object -> contended.merge(object.id(), object, NodeStatus.Contended::plus));
    }
    return new SessionList(
        nodes.stream()
            .flatMap(node -> node.workstations.stream())
            .sorted(Comparator.comparing(Workstation::name).thenComparing(Workstation::address))
            .toList(),
        NodeStatus.Contended.worstOf(contended.values()),
        nodes.stream().flatMap(node -> node.unanswered.stream()).toList());
  }
}
