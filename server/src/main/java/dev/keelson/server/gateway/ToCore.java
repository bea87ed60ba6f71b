package dev.keelson.server.gateway;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SessionList;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.WriterLoad;
import java.util.List;

/** What a gateway asks of its node's core. */
public sealed interface ToCore {
  /** A message for this node's core. */
  record Send(PeerMessage message) implements ToCore {}

  /** Asks to be told once the gateway has been sent every commit acknowledged before now. */
  record AwaitPresent(long ticket) implements ToCore {}

  /** Answered {@link PeerMessage.CommitResult}. */
  record AskStatus(long call) implements ToCore {}

  /** Answered {@link PeerMessage.CommitResult}. */
  record AskSessions(long call) implements ToCore {}

  /**
   * Asks whether an admin may make a call that needs no quorum. Answered {@link
   * PeerMessage.CommitResult}.
   *
   * @param mayWait whether a node that has just started may first give its peers time to answer
   */
  record Vet(long call, Principal admin, boolean mayWait) implements ToCore {}

  /**
   * An operator's assurance that this node's disk is up to date. Answered {@link
   * PeerMessage.CommitResult}.
   */
  record Vouch(long call) implements ToCore {}

  /** Answered {@link PeerMessage.CommitResult}. */
  record DescribeOwn(long call) implements ToCore {}

  record DescribeRights(long call) implements ToCore {}

  /** Answered {@link PeerMessage.CommitResult}. */
  record AskCut(long call) implements ToCore {}

  /** Answered {@link PeerMessage.CommitResult}. */
  record TakeOver(long call, Request.Admin.OfTakeOver step) implements ToCore {}

  /** Answered {@link PeerMessage.CommitResult}. */
  record Identify(long call) implements ToCore {}

  /** Answered {@link PeerMessage.CommitResult}. */
  record Introduce(long call, Request.Admin.Introduce request) implements ToCore {}

  /** Answered {@link PeerMessage.CommitResult}. */
  record Suspend(long call, Request.Admin.Suspend request) implements ToCore {}

  /** Answered {@link PeerMessage.CommitResult}. */
  record Resume(long call, long successor) implements ToCore {}

  /** Answered {@link PeerMessage.CommitResult}. */
  record Retire(long call, Request.Admin.Retire request) implements ToCore {}

  /**
   * Asks under which name a client incarnation was issued. Answered {@link
   * PeerMessage.CommitResult}, with a holder unless the node does not know.
   */
  record AskOwner(long call, long client) implements ToCore {}

  /**
   * The gateway's part of the node's status.
   *
   * @param conflicts the objects that commits have lost on since the last report
   * @param waits the objects that reservations have waited for since then
   */
  record Report(
      int sessions,
      List<WriterLoad> writers,
      Delays delays,
      boolean limitsUpdates,
      List<NodeStatus.Measure> gauges,
      long[] conflicts,
      boolean holdsWritesBack,
      List<SessionList.Workstation> workstations,
      List<NodeStatus.Contended> waits)
      implements ToCore {}
}
