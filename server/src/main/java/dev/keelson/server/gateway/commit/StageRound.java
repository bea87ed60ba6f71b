package dev.keelson.server.gateway.commit;

import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.DecideRound;
import java.util.ArrayList;
import java.util.List;

/** A {@link DecideRound} that is being gathered. */
final class StageRound {
  static final int PLACES = Long.SIZE;

  final long id;
  final int leader;
  private final List<Decide> requests = new ArrayList<>();
  private long firstPlaces;
  private int usedPlaces;

  StageRound(long id, int leader) {
    this.id = id;
    this.leader = leader;
  }

  boolean hasRoomFor(int parts) {
    return usedPlaces + parts <= PLACES;
  }

  /** Each of its parts must then {@link #takePlace}, in order. */
  void add(Decide request) {
    requests.add(request);
    firstPlaces |= 1L << usedPlaces;
  }

  void takePlace() {
    usedPlaces++;
  }

  byte lastPlace() {
    return (byte) (usedPlaces - 1);
  }

  DecideRound message() {
    return new DecideRound(id, requests, firstPlaces);
  }
}
