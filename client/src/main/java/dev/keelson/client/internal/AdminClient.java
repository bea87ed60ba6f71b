package dev.keelson.client.internal;

import dev.keelson.client.Admin;
import dev.keelson.client.Claim;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.platform.SocketPlatform;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.NodeCall;
import dev.keelson.client.internal.txn.Writer;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Scan;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SessionList;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.protocol.TakeOver;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@link Admin} on top of an ordinary client, which connects when it is first needed. */
public final class AdminClient implements Admin {
  private static final int BATCH_OBJECTS = 20_000;
  private static final int BATCH_BYTES = 8 << 20;
  private static final long CACHE_BYTES = 64 << 20;

  private final Client client;
  private final List<String> addresses;

  private AdminClient(ClientOptions options, Platform platform) {
    this.addresses = options.addresses();
    this.client = new Client(options.withCacheFile(null).withCacheBytes(CACHE_BYTES), platform);
    client.session.openAsOperator();
  }

  public static AdminClient connect(ClientOptions options) {
    return connect(options, new SocketPlatform(options));
  }

  public static AdminClient connect(ClientOptions options, Platform platform) {
    return new AdminClient(options, platform);
  }

  /** Has its calls go to this node, while that serves. */
  public AdminClient startingAt(String address) {
    client.session.startAt(address);
    client.session.declineReferrals();
    return this;
  }

  /** Has it take a rehearsal and a live database alike, to turn one into the other. */
  public AdminClient ofEitherKind() {
    client.session.acceptEitherKind();
    return this;
  }

  /**
   * For work in several steps. Once the database that it first reaches has been restored or
   * replaced, its calls throw {@link DatabaseReplacedException}.
   */
  public AdminClient inOneDatabase() {
    client.only = client.session.cache();
    return this;
  }

  @Override
  public NodeStatus status(String address) {
    return Caller.expect(ask(address, new Request.Admin.Status()), Reply.Status.class).status();
  }

  @Override
  public SessionList sessions() {
    List<String> nodes = anySessions().nodes();
    List<NodeCall> calls = nodes.stream().map(this::askForSessions).toList();
    try {
      return SessionList.join(
          calls.stream()
              .map(
                  call ->
                      call.reply() instanceof Reply.Refused refusal
                          ? SessionList.missing(call.address, refusal.message())
                          : Caller.expect(call.reply(), Reply.Sessions.class).own())
              .toList());
    } finally {
      calls.forEach(NodeCall::close);
    }
  }

  /** The answer of the first node in the options that knows the others. */
  private Reply.Sessions anySessions() {
    Reply.Reason reason = Reply.Reason.UNAVAILABLE;
    List<String> refusals = new ArrayList<>();
    for (String address : addresses) {
      try (NodeCall call = askForSessions(address)) {
        if (call.reply() instanceof Reply.Refused refusal) {
          reason = reason == Reply.Reason.UNAVAILABLE ? refusal.reason() : reason;
          refusals.add(refusal.message());
        } else if (!Caller.expect(call.reply(), Reply.Sessions.class).nodes().isEmpty()) {
          return (Reply.Sessions) call.reply();
        }
      }
    }
    String why =
        refusals.isEmpty()
            ? "No node has joined a database yet"
            : String.join("; ", refusals.stream().distinct().toList());
    return Caller.expect(new Reply.Refused(reason, why), Reply.Sessions.class);
  }

  private NodeCall askForSessions(String address) {
    return client.session.dialer.call(address, new Request.Admin.Sessions(), client.timeoutNanos);
  }

  @Override
  public void vouch(String address) {
    Caller.expect(ask(address, new Request.Admin.Vouch()), Reply.Done.class);
  }

  @Override
  public void addNode(int node, String address, String zone) {
    change(new Request.Admin.AddNode(node, address, zone));
  }

  @Override
  public void drainNode(int node) {
    change(new Request.Admin.DrainNode(node));
  }

  @Override
  public void setMaintenance(int node, Duration time) {
    change(new Request.Admin.SetMaintenance(node, TimeUnit.MILLISECONDS.convert(time)));
  }

  @Override
  public void finishUpgrade() {
    change(new Request.Admin.FinishUpgrade());
  }

  @Override
  public void setOldestClient(String release) {
    ReleaseNumber oldest = ReleaseNumber.parse(release);
    if (ReleaseNumber.CURRENT.isBefore(oldest)) {
      throw new IllegalArgumentException(
          "This tool has Keelson %s, and would shut itself out. Use one of %s or later"
              .formatted(ReleaseNumber.CURRENT, oldest));
    }
    change(new Request.Admin.SetOldestClient(oldest));
  }

  @Override
  public void revoke(String name) {
    change(new Request.Admin.Revoke(name));
  }

  @Override
  public List<Pins> pins() {
    client.history().newest(); // The gateway then knows every pin that was logged.
    return call(new Request.Pins(), Reply.Pins.class).holds().stream()
        .map(
            hold ->
                new Pins(
                    hold.holder(),
                    hold.name(),
                    hold.commits(),
                    hold.oldest(),
                    Duration.ofMillis(hold.silentMillis())))
        .toList();
  }

  @Override
  public void dropPins(long client) {
    change(new Request.Admin.DropPins(client));
  }

  @Override
  public Optional<Claim> breakClaim(long claim) {
    return client.transactions.claims.breakOne(claim);
  }

  @Override
  public void provision(int shard, long nextPage) {
    call(new Request.Admin.Provision(shard, nextPage), Reply.Done.class);
  }

  @Override
  public long allocate(int pages) {
    Reply.Allocated allocated =
        call(
            new Request.Admin.Allocate(pages, client.transactions.homeArea(client.cache())),
            Reply.Allocated.class);
    if (allocated.pages() < pages) {
      throw new LimitExceededException(
          "At most " + allocated.pages() + " pages can be allocated at once, not " + pages);
    }
    return allocated.firstPage();
  }

  @Override
  public long restore(Iterator<Entry> objects) {
    Cache history = client.cache();
    long count = 0;
    long previous = 0;
    List<Entry> batch = new ArrayList<>();
    for (long bytes = 0; objects.hasNext(); count++) {
      Entry entry = objects.next();
      if (!BaseView.isObject(entry.id()) || entry.id() <= previous) {
        throw new IllegalArgumentException(
            entry.id() + " is not an object's id, or does not come after " + previous);
      }
      previous = entry.id();
      batch.add(entry);
      bytes += entry.value().length;
      if (batch.size() == BATCH_OBJECTS || bytes >= BATCH_BYTES) {
        restoreBatch(history, batch);
        batch.clear();
        bytes = 0;
      }
    }
    if (!batch.isEmpty()) {
      restoreBatch(history, batch);
    }
    return count;
  }

  /** Does nothing if there is an area of this name. */
  public void createArea(String name) {
    call(new Request.Admin.CreateArea(name), Reply.Done.class);
  }

  public void grant(String area, Areas.Grant grant) {
    call(new Request.Admin.Grant(area, grant), Reply.Done.class);
  }

  public void restoreAreas(Areas areas) {
    call(new Request.Admin.RestoreAreas(areas), Reply.Done.class);
  }

  /** The database through this connection, which a restore does not shut out. */
  public Database database() {
    return client;
  }

  /** What the ledger holds, at least as new as any view that {@link #database} has opened. */
  public Reply.Described describe() {
    return call(new Request.Describe(), Reply.Described.class);
  }

  /**
   * What one node's log holds. It needs no quorum, and so may be out of date.
   *
   * @param onNode runs, on any thread, if a node is found to run there, even if this then throws
   */
  public Reply.OwnLog describe(String address, Runnable onNode) {
    return Caller.expect(ask(address, new Request.Admin.DescribeOwn(), onNode), Reply.OwnLog.class);
  }

  /** The areas in one node's log. It needs no quorum. */
  public Reply.OwnRights rightsAt(String address) {
    return Caller.expect(ask(address, new Request.Admin.DescribeRights()), Reply.OwnRights.class);
  }

  /** The same from the first of these nodes that answers. */
  public Reply.OwnRights rightsAtAny(List<String> addresses) {
    for (String address : addresses.subList(0, addresses.size() - 1)) {
      try {
        return rightsAt(address);
      } catch (KeelsonException e) {
        // The next may answer.
      }
    }
    return rightsAt(addresses.getLast());
  }

  public void addMirror(int node, String address, String zone) {
    change(new Request.Admin.AddMirror(node, address, zone));
  }

  /** See {@link Request.Admin.AddNew}. */
  public void addNew(int node, String address, String zone, boolean isMirror) {
    change(new Request.Admin.AddNew(node, address, zone, isMirror));
  }

  /** Makes this node's site the main one. Its nodes get the votes in the seconds after. */
  public void switchOver(int node) {
    change(new Request.Admin.SwitchOver(node));
  }

  /** Oldest first. */
  public List<TakeOver> takeOvers() {
    return call(new Request.Mirrored(), Reply.Mirrored.class).takeOvers();
  }

  /** It needs no quorum of the main site, and refuses while there is one. */
  public TakeOverRun takeOver() {
    return new TakeOverRun(client.session.platform, client.session.dialer, addresses);
  }

  /** Waits until the second site has all that has been decided. False if there is no such site. */
  public boolean awaitSecondSite() {
    return new SecondSiteWait(client.session, client.timeoutNanos).forEverything();
  }

  public void addSite(SiteAddress site) {
    change(new Request.Admin.AddSite(site));
  }

  public List<SiteAddress> sites() {
    return call(new Request.Admin.Sites(), Reply.Sites.class).sites();
  }

  /** The site nodes, as one node knows them. It needs no quorum. */
  public List<SiteAddress> sites(String address) {
    return Caller.expect(ask(address, new Request.Admin.Sites()), Reply.Sites.class).sites();
  }

  /** What a site node says of itself. */
  public Reply.SiteReport reportOf(SiteAddress site) {
    try (var call = client.session.dialer.describe(site, client.timeoutNanos)) {
      return Caller.expect(call.reply(), Reply.SiteReport.class);
    }
  }

  /** Who answers at an address. It needs no quorum. */
  public Reply.Identity identify(String address) {
    return Caller.expect(ask(address, new Request.Admin.Identify()), Reply.Identity.class);
  }

  /** See {@link Request.Admin.Introduce}. It needs no quorum. */
  public void introduce(String address, long run, List<Request.Admin.Address> nodes) {
    Caller.expect(ask(address, new Request.Admin.Introduce(run, nodes)), Reply.Done.class);
  }

  public void moveNodes(List<Request.Admin.Address> nodes) {
    change(new Request.Admin.MoveNodes(nodes));
  }

  /** See {@link Request.Admin.Suspend}. It needs no quorum. */
  public void suspend(String address, long database, long successor, long run) {
    Caller.expect(
        ask(address, new Request.Admin.Suspend(database, successor, run)), Reply.Done.class);
  }

  /** See {@link Request.Admin.Resume}. It needs no quorum. */
  public void resume(String address, long successor) {
    Caller.expect(ask(address, new Request.Admin.Resume(successor)), Reply.Done.class);
  }

  /** Stops one node for good, as in {@link Request.Admin.Retire}. It needs no quorum. */
  public void retire(String address, long database, long successor, long throughCommit, long run) {
    Reply reply = ask(address, new Request.Admin.Retire(database, successor, throughCommit, run));
    if (reply instanceof Reply.Refused refused && refused.reason() == Reply.Reason.INVALID) {
      throw new NotRetiredException(refused.message());
    }
    Caller.expect(reply, Reply.Done.class);
  }

  /** The node has refused to retire. After any other failure it may have retired. */
  public static final class NotRetiredException extends KeelsonException {
    private static final long serialVersionUID = 1;

    NotRetiredException(String message) {
      super(message);
    }
  }

  /**
   * Visits one shard's objects from an id upwards, at a commit that somebody has pinned.
   *
   * @param since as in {@link Request.Scan}
   */
  public void scan(long snapshot, long fromId, long since, Consumer<List<Version>> visitor) {
    new Scan(client.session, client.fetcher, client.cache(), snapshot)
        .visit(fromId, Ids.firstOf(Ids.shard(fromId) + 1), since, visitor);
  }

  /**
   * Makes objects as these writes leave them, under their own ids. It may be repeated. Their pages
   * must have been provisioned.
   *
   * @param guard runs first in each transaction, and throws if that must not commit
   */
  public void load(List<Write> writes, Consumer<Transaction> guard) {
    for (int from = 0; from < writes.size(); from += BATCH_OBJECTS) {
      List<Write> batch = writes.subList(from, Math.min(writes.size(), from + BATCH_OBJECTS));
      client.runner.update(
          client.cache(),
          tx -> {
            guard.accept(tx);
            Writer.load(tx, batch);
            return true;
          });
    }
  }

  /** Shuts out all but operators, provided that nothing has been committed after this number. */
  public void beginRestore(long commitNumber, String source) {
    change(new Request.Admin.BeginRestore(commitNumber, source));
  }

  /** Has a restore's next commit come after this number. */
  public void skipTo(long commitNumber) {
    change(new Request.Admin.SkipTo(commitNumber, false));
  }

  /** The same in a rehearsal whose restore has ended. */
  public void skipForPromotion(long commitNumber) {
    change(new Request.Admin.SkipTo(commitNumber, true));
  }

  /**
   * Pins a commit beyond this client's life, in place of what the holder pinned at a lower turn.
   */
  public void pinFor(long holder, long turn, long commit) {
    call(new Request.Pin(commit, new long[] {commit}, holder, turn), Reply.Done.class);
  }

  /** The ledger's baselines, confirmed or not. */
  public List<Reply.Baselines.Entry> baselines() {
    client.history().newest(); // The gateway then knows every one that was logged.
    return call(new Request.Baselines(""), Reply.Baselines.class).baselines();
  }

  /** Returns once it is logged. Keeping the same name and commit then waits until it is saved. */
  public void restoreBaseline(Request.Admin.RestoreBaseline baseline) {
    change(baseline);
  }

  public void openEmpty() {
    change(new Request.Admin.OpenEmpty());
  }

  public void endRestore() {
    change(new Request.Admin.EndRestore());
  }

  /** Makes a rehearsal live, on the terms of {@link Request.Admin.Promote}. */
  public void promote(long commitNumber, boolean sameBaselines, String source) {
    change(new Request.Admin.Promote(commitNumber, sameBaselines, source));
  }

  /** The names that a rehearsal refuses, also on its original's word. */
  public List<String> refusedNames(long database) {
    return call(new Request.Admin.RevokedNames(List.of(database)), Reply.RevokedNames.class)
        .names();
  }

  /** As {@link #refusedNames(long)}, from the node at this address. It needs no quorum. */
  public List<String> refusedNames(String address, long database) {
    Reply reply = ask(address, new Request.Admin.RevokedNames(List.of(database)));
    return Caller.expect(reply, Reply.RevokedNames.class).names();
  }

  /** See {@link Request.Admin.AmendSource}. */
  public void amendSource(String expected, String source) {
    change(new Request.Admin.AmendSource(expected, source));
  }

  @Override
  public void close() {
    client.close();
  }

  private void restoreBatch(Cache history, List<Entry> batch) {
    Map<Integer, Long> nextPages = new TreeMap<>();
    for (Entry entry : batch) {
      nextPages.put(Ids.shard(entry.id()), Ids.pageNumber(Ids.page(entry.id())) + 1);
    }
    nextPages.forEach(
        (shard, page) -> call(history, new Request.Admin.Provision(shard, page), Reply.Done.class));
    long[] ids = batch.stream().mapToLong(Entry::id).toArray();
    client.runner.update(
        history,
        tx -> {
          tx.prefetch(ids);
          tx.bypassHook();
          batch.forEach(entry -> tx.createAt(entry.id(), entry.value()));
          return true;
        });
  }

  /** Making a change twice does no harm, so one that is fenced goes again with a new ticket. */
  private void change(Request.Admin.Change change) {
    Caller caller = new Caller(client.session, client.timeoutNanos);
    while (true) {
      Reply reply =
          caller.call(client.only, new Request.Ticketed(caller.ticket(client.only), change));
      if (!(reply instanceof Reply.Fenced)) {
        Caller.expect(reply, Reply.Done.class);
        return;
      }
      caller.checkTime();
    }
  }

  private <R extends Reply> R call(Request request, Class<R> expected) {
    return call(client.only, request, expected);
  }

  private <R extends Reply> R call(@Nullable Cache history, Request request, Class<R> expected) {
    return new Caller(client.session, client.timeoutNanos).call(history, request, expected);
  }

  private Reply ask(String address, Request.Admin.Local request) {
    return ask(address, request, () -> {});
  }

  private Reply ask(String address, Request.Admin.Local request, Runnable onNode) {
    try (var call = client.session.dialer.call(address, request, client.timeoutNanos, onNode)) {
      return call.reply();
    }
  }
}
