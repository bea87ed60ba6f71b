package dev.keelson.server.sequencer;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Areas.Area;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.protocol.Rights;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.Topology.Placement;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Hands out pages, and opens shards as the others fill. */
final class PageAllocator {
  private static final int MAX_OPENED_AT_ONCE = 64;

  private final SequencerContext context;
  private final SpeculativeState speculative;
  private final TopologyEditor editor;
  private final NodeReports nodes;
  private final Ledger ledger;
  private final PageNumbers pageNumbers;

  /** By shard, its size once the pages that bulk loads took in this term are filled. */
  private final Int2LongMap expectedBytes = new Int2LongOpenHashMap();

  /** By area, the place among its shards of the one last tried for new pages. They take turns. */
  private final Map<String, Integer> lastTried = new HashMap<>();

  PageAllocator(
      SequencerContext context,
      SpeculativeState speculative,
      TopologyEditor editor,
      NodeReports nodes) {
    this.context = context;
    this.speculative = speculative;
    this.editor = editor;
    this.nodes = nodes;
    this.ledger = speculative.ledger();
    this.pageNumbers = new PageNumbers(context::randomId);
  }

  Reply allocate(Request.Allocate request) {
    String area = request.area();
    if (!area.isEmpty() && ledger.areas().named(area).isEmpty()) {
      return AreaRules.unknown(area);
    }
    int shard = Ids.shard(request.near());
    if (request.near() == 0
        || !ledger.topology().hasShard(shard)
        || !isIn(area, shard)
        || !takesNewPages(shard)) {
      shard = nextShardWithRoom(area);
    }
    if (!hasPagesLeft(shard)) {
      return new Refused(Reason.UNAVAILABLE, "No shard has pages left until another is opened");
    }
    long first = pageNumbers.allocate(shard, ledger.shard(shard).nextPage(), ledger.commitNumber());
    speculative.log(new Command.Allocate(shard, first + request.pages()));
    if (request.bytes() > 0) {
      expectedBytes.put(shard, sizeOf(shard) + Math.min(request.bytes(), Limits.TRANSACTION_BYTES));
      if (!isBelowCap(shard)) {
        openShardIfNeeded();
      }
    }
    return new Reply.Allocated(Ids.pageOf(shard, first), request.pages());
  }

  Reply provision(Admin.Provision request) {
    Topology topology = ledger.topology();
    if (request.shard() >= editor.shardCount() + MAX_OPENED_AT_ONCE) {
      return new Refused(
          Reason.LIMIT, "At most " + MAX_OPENED_AT_ONCE + " shards can be opened at once");
    }
    while (!topology.hasShard(request.shard())) {
      Placement placement = new ReplicaLayout(topology, nodes::isUsable).newShard();
      if (placement == null) {
        return new Refused(Reason.UNAVAILABLE, "Too few nodes are up to open a shard");
      }
      topology = topology.with(topology.shards().size(), placement);
    }
    editor.rearrange(topology);
    speculative.log(
        new Command.Allocate(
            request.shard(),
            pageNumbers.provision(ledger.shard(request.shard()).nextPage(), request.nextPage())));
    return Reply.DONE;
  }

  /** Follows a leap of the commit numbers, so that sessions may keep the ids of the lost time. */
  void skipToFloor() {
    long floor = PageNumbers.floor(ledger.commitNumber());
    for (int shard = 0; shard < editor.shardCount(); shard++) {
      if (ledger.shard(shard).nextPage() < floor) {
        speculative.log(new Command.Allocate(shard, floor));
      }
    }
  }

  /** Shards fill at different rates, so more open before the last few take all new objects. */
  void openShardIfNeeded() {
    int nodeCount = ledger.topology().nodes().size();
    int[] outside = shardsIn(Rights.NO_AREA);
    if (withRoom(outside) < Math.min(outside.length, nodeCount)) {
      var _ = openShard();
    }
    // Most areas stay small, so each has only about as many shards with room as it has filled.
    for (Area area : ledger.areas().all()) {
      long withRoom = area.shards().stream().filter(this::isBelowCap).count();
      if (withRoom < Math.min(area.shards().size() - withRoom, nodeCount)) {
        var _ = openShardIn(area);
      }
    }
  }

  /** Tells whether one could be opened. Nothing is allocated between the two commands. */
  boolean openShardIn(Area area) {
    boolean isOpened = openShard();
    if (isOpened) {
      speculative.log(
          new Command.SetAreas(
              ledger
                  .areas()
                  .with(
                      area.withShard(
                          new Areas.Shard(editor.shardCount() - 1, ledger.commitNumber())))));
    }
    return isOpened;
  }

  private boolean openShard() {
    if (editor.shardCount() < Ids.MAX_SHARDS
        && new ReplicaLayout(ledger.topology(), nodes::isUsable).newShard()
            instanceof Placement placement) {
      editor.place(editor.shardCount(), placement);
      return true;
    }
    return false;
  }

  private long withRoom(int[] shards) {
    return IntStream.of(shards).filter(this::isBelowCap).count();
  }

  private int[] shardsIn(String area) {
    return IntStream.range(0, editor.shardCount()).filter(shard -> isIn(area, shard)).toArray();
  }

  private boolean isIn(String area, int shard) {
    return ledger.rightsOf("").areaOf(shard).equals(area);
  }

  private int nextShardWithRoom(String area) {
    int[] shards = shardsIn(area);
    int place = lastTried.getOrDefault(area, 0);
    for (int tries = 0; tries <= shards.length; tries++) {
      place = (place + 1) % shards.length;
      if (takesNewPages(shards[place])) {
        break;
      }
    }
    lastTried.put(area, place);
    return shards[place];
  }

  private boolean takesNewPages(int shard) {
    Placement placement = editor.placement(shard);
    return isBelowCap(shard)
        && !ledger.shard(shard).noGrowth()
        && placement.replicas().stream().filter(nodes::isUsable).count() >= placement.majority();
  }

  private boolean isBelowCap(int shard) {
    return sizeOf(shard) < context.tuning().shardBytes() && hasPagesLeft(shard);
  }

  private long sizeOf(int shard) {
    return Math.max(ledger.shard(shard).bytes(), expectedBytes.get(shard));
  }

  private boolean hasPagesLeft(int shard) {
    return PageNumbers.hasPagesLeft(ledger.shard(shard).nextPage());
  }
}
