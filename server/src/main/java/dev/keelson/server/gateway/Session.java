package dev.keelson.server.gateway;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.ClientLink;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One workstation's connection: connected, then open, then closed. Only {@link Sessions} moves it
 * along and sends on it.
 */
final class Session {
  /** Never used again while the node runs. */
  final int number;

  final ClientLink link;
  final String name;
  boolean open;
  boolean closed;

  /** The kind of database that its client asked for. */
  Request.Open.Wanted wanted = Request.Open.Wanted.LIVE;

  /** Whether it is an admin's tool, which is served during a restore. */
  boolean operator;

  long heardMicros;

  /** When it last asked for more than to be kept alive. */
  long activeMicros = Long.MIN_VALUE;

  int callsInFlight;

  // The number of its last call, and the first read index that was asked for after that arrived.
  long lastCall;
  long lastCallTicket;

  ReadCredits.@Nullable Account readCredit;
  int interestWeight;

  /** Its place in the news of {@link Trends}. */
  long trendsHeard;

  /** Where its updates wait under overload, judged by its last commit. */
  Admission.Kind updateKind = Admission.Kind.UPDATE;

  /** When it may next be told that the gateway is crowded. */
  long remindMicros = Long.MIN_VALUE;

  /** By object, the newest change that it has not been told of; null for none. */
  @Nullable Long2ObjectOpenHashMap<Sessions.Change> pending;

  /** The size of the values among those. */
  int pendingBytes;

  /**
   * The shard that it seems to work in or -1, how strongly so, and whether it has been referred.
   */
  int homeShard = -1;

  int homeEvidence;

  /** How strongly it seems to be one that keeps changing hot objects. */
  int hotEvidence;

  /** Counts down from its last such change, in commits. Until 0 it stays where it is. */
  int hotWriterCommits;

  boolean referred;

  ObjectSet watched = ObjectSet.EMPTY;
  boolean pushDue;
  long nextPushMicros = Long.MIN_VALUE;

  // What its heartbeats keep alive, and when the sequencer was last told so.
  long[] pins = {};
  long lockingClient;
  long[] reservations = {};
  long renewedMicros;

  Session(int number, ClientLink link, long now) {
    this.number = number;
    this.link = link;
    this.name = link.principal().name();
    this.heardMicros = now;
    this.renewedMicros = now;
  }
}
