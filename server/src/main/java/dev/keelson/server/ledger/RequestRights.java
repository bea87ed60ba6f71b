package dev.keelson.server.ledger;

import dev.keelson.protocol.Areas.Right;
import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Write;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which requests a group may make. The switches have no default, so a new kind of request does
 * not compile until it has a rule, unless it is an admin's, which is denied.
 */
public final class RequestRights {
  private final Rights rights;

  public RequestRights(Rights rights) {
    this.rights = rights;
  }

  /** The denial of a request, or null if the group may make it. */
  public @Nullable Refused check(Request request) {
    if (!rights.isRestricted()) {
      return null;
    }
    return switch (request) {
      case Request.Fetch fetch ->
          fetch.queries().stream()
              .filter(query -> !rights.mayRead(query.page()))
              .map(rights::denialOf)
              .findFirst()
              .orElse(null);
      case Request.Watch(ObjectSet objects) -> checkVersionsOf(objects);
      case Request.Versions versions -> check(LongStream.of(versions.id()), Right.READ);
      case Request.VersionsAt versions -> check(Arrays.stream(versions.ids()), Right.READ);
      case Request.Inspect(long id) -> check(LongStream.of(id), Right.READ);
      case Request.Commit commit -> check(commit);
      case Request.Reserve reserve ->
          first(check(reserve.exclusive(), Right.WRITE), checkVersionsOf(reserve.shared()));
      case Request.Lock lock -> check(lock.objects(), Right.WRITE);
      // Such bytes open shards, for a load that could never get its root.
      case Request.Allocate allocate when allocate.bytes() > 0 -> denial("copy or import");
      case Request.Allocate allocate ->
          rights.writableAreas().contains(allocate.area())
              ? null
              : denial(
                  allocate.area().isEmpty()
                      ? "create objects outside its areas"
                      : "create objects in the area " + allocate.area());
      // Any answer would tell whether a guess at another ship's name is right.
      case Request.Baselines(String name) ->
          name.isEmpty() || !rights.hasOwnRoots() || rights.mayKnowBaseline(name)
              ? null
              : denial(
                  "use a baseline unless its name begins with one of its areas and a slash. Ask for its commit number");
      case Request.Claims(ClaimCall call) -> check(call);
      case Request.Ticketed ticketed -> check(ticketed.change());
      // Their answers are filtered.
      case Request.Sync _,
          Request.Refresh _,
          Request.Scan _,
          Request.Log _,
          Request.Commits _,
          Request.Describe _ ->
          null;
      // They concern only the client itself, or what all groups may know.
      case Request.Open _,
          Request.Heartbeat _,
          Request.Forget _,
          Request.Release _,
          Request.Await _,
          Request.Follow _,
          Request.Register _,
          Request.Resolve _,
          Request.Unlock _,
          Request.CheckLock _,
          Request.Ticket _,
          Request.Pin _,
          Request.Now _,
          Request.Earliest _,
          Request.Mirrored _,
          Admin.RevokedNodes _ ->
          null;
      // The connection deals with these, and a commit is checked once it is whole.
      case Request.Credit _,
          Request.ReturnCredit _,
          Request.CommitHead _,
          Request.CommitPiece _,
          Request.Unsupported _ ->
          null;
      case Request.KeepBaseline _, Request.DropBaseline _ -> denial("name or drop baselines");
      case Request.Pins _, Admin _ -> denial("see or manage the cluster");
    };
  }

  @Nullable Refused checkWrites(long[] ids) {
    return rights.isRestricted() ? check(Arrays.stream(ids), Right.WRITE) : null;
  }

  /** Reads need a right too, since a conflict reveals a change. */
  private @Nullable Refused check(Request.Commit commit) {
    return first(
        check(commit.writes().stream().mapToLong(Write::id), Right.WRITE),
        checkVersionsOf(commit.reads()),
        check(commit.bases().stream().mapToLong(Request.Held::id), Right.READ),
        checkVersionsOf(commit.deferredReads().stream().mapToLong(Request.DeferredRead::id)),
        check(Arrays.stream(commit.wholes()), Right.READ));
  }

  /**
   * All pages of roots have the same versions, and a lookup may pass one that is withdrawn later.
   */
  private @Nullable Refused checkVersionsOf(ObjectSet objects) {
    return checkVersionsOf(firstIdsOf(objects));
  }

  private @Nullable Refused checkVersionsOf(LongStream ids) {
    return check(ids.filter(id -> !Ids.isRootPage(Ids.page(id))), Right.READ);
  }

  private @Nullable Refused check(ClaimCall call) {
    return switch (call) {
      case ClaimCall.Take take -> check(take.objects(), Right.WRITE);
      case ClaimCall.On(long id) -> check(LongStream.of(id), Right.READ);
      case ClaimCall.After after -> after.ownOnly() ? null : denial("list others' claims");
      case ClaimCall.Break _ -> denial("break claims");
      // The answer to a Show is checked. The others concern the caller's own claims.
      case ClaimCall.Show _, ClaimCall.Release _, ClaimCall.Broken _ -> null;
    };
  }

  /** The denial of these objects, or null. */
  public @Nullable Refused check(ObjectSet objects, Right needed) {
    return check(firstIdsOf(objects), needed);
  }

  private static LongStream firstIdsOf(ObjectSet objects) {
    return IntStream.range(0, objects.pageCount())
        .mapToLong(i -> Ids.of(objects.page(i), Long.numberOfTrailingZeros(objects.mask(i))));
  }

  private @Nullable Refused check(LongStream ids, Right needed) {
    return ids.filter(
            id ->
                !(needed == Right.WRITE
                    ? rights.mayWrite(Ids.page(id))
                    : rights.mayRead(Ids.page(id))))
        .mapToObj(id -> rights.denial(id, needed))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Refused first(@Nullable Refused... refusals) {
    return Stream.of(refusals).filter(Objects::nonNull).findFirst().orElse(null);
  }

  private Refused denial(String what) {
    return new Refused(Reason.DENIED, "The group " + rights.group() + " may not " + what);
  }
}
