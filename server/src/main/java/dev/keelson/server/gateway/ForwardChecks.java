package dev.keelson.server.gateway;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.server.ledger.ClientOutcomes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns away a request that is malformed or past a limit, before it travels to the sequencer. */
final class ForwardChecks {
  private static final int MAX_RESERVED_PAGES =
      Limits.TRANSACTION_READS + Limits.TRANSACTION_WRITES;

  private static final long MILLIS_PER_DAY = 86_400_000;

  private ForwardChecks() {}

  /** What is wrong with the request whatever the ledger holds, or null. */
  static @Nullable Refused check(Request.Sequenced request) {
    return switch (request) {
      case Request.Ticketed(Reply.Ticket _, Request.Claims(ClaimCall.Query _)) ->
          invalid("A question takes no ticket");
      case Request.Ticketed ticketed -> check(ticketed.change());
      case Request.Allocate(long _, int pages, long _, String _)
          when pages < 1 || pages > Limits.ALLOCATION_PAGES ->
          limit("Ask for 1 to " + Limits.ALLOCATION_PAGES + " pages at a time");
      case Admin.SetMaintenance(int _, long millis)
          when millis < 0 || millis > Limits.MAINTENANCE_DAYS * MILLIS_PER_DAY ->
          limit("Maintenance may last up to " + Limits.MAINTENANCE_DAYS + " days");
      case Admin.Allocate allocate -> check(new Request.Allocate(0, allocate.pages()));
      case Admin.CreateArea(String name) when !Areas.isValidName(name) ->
          invalid("An area's name has " + Areas.NAME_RULE);
      case Admin.Grant grant when !Areas.isValidName(grant.grant().group()) ->
          invalid("A group's name has " + Areas.NAME_RULE);
      case Request.Resolve resolve when !ClientOutcomes.isWellFormed(resolve.id()) ->
          invalid("That is not a transaction id");
      case Request.Reserve reserve when reserve.reservation() < 1 ->
          invalid("A reservation needs a positive number");
      case Request.Reserve reserve when reserve.pageCount() > MAX_RESERVED_PAGES ->
          limit("A reservation may cover " + MAX_RESERVED_PAGES + " pages at most");
      case Request.Lock lock when lock.lock() < 1 || lock.objects().pageCount() == 0 ->
          invalid("A lock needs a positive number and at least one object");
      case Request.Lock lock when lock.objects().size() > Limits.LOCKED_OBJECTS ->
          limit("A lock may cover " + Limits.LOCKED_OBJECTS + " objects at most");
      case Request.Claims(ClaimCall.Change change)
          when !ClientOutcomes.isWellFormed(change.id())
              || change.name().isEmpty()
              || isLong(change.name()) ->
          invalid("A change to a claim needs an id and a short name");
      case Request.Claims(ClaimCall.Take take)
          when take.objects().pageCount() == 0 || take.lifeMillis() < 1 ->
          invalid("A claim needs at least one object and some time");
      case Request.Claims(ClaimCall.Take take)
          when take.objects().size() > Limits.CLAIMED_OBJECTS
              || take.lifeMillis() > Limits.CLAIM_DAYS * MILLIS_PER_DAY ->
          limit(
              "A claim may cover %s objects for %s days at most"
                  .formatted(Limits.CLAIMED_OBJECTS, Limits.CLAIM_DAYS));
      case Request.Claims(ClaimCall.Broken(ObjectSet among))
          when among != null && among.pageCount() > ClaimCall.Broken.MAX_PAGES ->
          limit("Ask about " + ClaimCall.Broken.MAX_PAGES + " pages at a time");
      case Admin.AddNew add -> check(new Admin.AddNode(add.node(), add.address(), add.zone()));
      case Admin.AddMirror(int node, String address, String zone) ->
          check(new Admin.AddNode(node, address, zone));
      case Admin.AddNode(int node, String address, String zone)
          when node < 1 || address.isEmpty() || isLong(address) || isLong(zone) ->
          invalid("A node needs a number from 1, an address and a short zone name");
      case Request.Pin pin when pin.pins().length > Limits.HEARTBEAT_PINS ->
          limit("Too many pinned snapshots");
      case Request.KeepBaseline keep when keep.name().isBlank() || isLong(keep.name()) ->
          invalid("A baseline needs a name of up to " + Limits.NAME_CHARS + " characters");
      case Admin.RestoreBaseline kept
          when kept.name().isBlank() || isLong(kept.name()) || isLong(kept.author()) ->
          invalid("No baseline has such a name or author");
      case Request.DropBaseline drop when isLong(drop.name()) ->
          invalid("No baseline has so long a name");
      case Admin.MoveNodes(List<Admin.Address> nodes)
          when nodes.stream()
              .anyMatch(node -> node.address().isEmpty() || isLong(node.address())) ->
          invalid("Each node needs an address");
      case Admin.Revoke(String name) when isLong(name) ->
          limit("A name may have " + Limits.NAME_CHARS + " characters at most");
      case Admin.Provision(int shard, long nextPage)
          when shard < 0 || shard >= Ids.MAX_SHARDS || !Ids.isValidPageNumber(nextPage) ->
          invalid("There can be no such shard or page");
      default -> null;
    };
  }

  private static boolean isLong(String name) {
    return name.length() > Limits.NAME_CHARS;
  }

  private static Refused invalid(String message) {
    return new Refused(Reason.INVALID, message);
  }

  private static Refused limit(String message) {
    return new Refused(Reason.LIMIT, message);
  }
}
