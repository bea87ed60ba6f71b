package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.platform.Platform.Link;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SiteAddress;
import java.util.function.LongSupplier;

/**
 * Opens every link of a client: the session's, those that run beside it, and those for a single
 * call. It has no state that changes.
 */
public final class Dialer {
  final Platform platform;
  final Hello.Client hello;
  private final Counters counters;
  private final LongSupplier callIds;

  Dialer(Platform platform, Hello.Client hello, Counters counters, LongSupplier callIds) {
    this.platform = platform;
    this.hello = hello;
    this.counters = counters;
    this.callIds = callIds;
  }

  /**
   * Sends one call to one node. {@code onNode} runs, on any thread, if a node is found to run
   * there. Whatever accepts the connection and then stays silent counts as one, since a paused node
   * does just that.
   */
  public NodeCall call(String address, Request request, long timeoutNanos, Runnable onNode) {
    return new NodeCall(
        platform, address, listener -> connect(address, listener), request, timeoutNanos, onNode);
  }

  public NodeCall call(String address, Request request, long timeoutNanos) {
    return call(address, request, timeoutNanos, () -> {});
  }

  /** Asks a site node for its report. */
  public NodeCall describe(SiteAddress site, long timeoutNanos) {
    return new NodeCall(
        platform,
        site.address(),
        listener -> connectToSite(site, listener),
        new Request.Admin.DescribeSite(),
        timeoutNanos,
        () -> {});
  }

  Link connect(String address, Platform.Listener listener) {
    return platform.connect(address, hello, listener);
  }

  Link connectToSite(SiteAddress site, Platform.Listener listener) {
    return platform.connectToSite(site, hello, listener);
  }

  /**
   * Sends a call that bypasses the {@link CallQueue}, and has it written. Needs the client's lock.
   */
  void send(Link link, Request request) {
    link.send(new Call(callIds.getAsLong(), request));
    platform.schedule(0, link::flush);
  }

  /** Keeps a closed link's traffic in the client's counts. Needs the client's lock. */
  void retire(Link link) {
    counters.retire(link);
  }
}
