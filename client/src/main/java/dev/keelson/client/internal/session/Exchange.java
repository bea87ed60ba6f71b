package dev.keelson.client.internal.session;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call and what became of it. The client's lock guards it until it has ended. */
public final class Exchange {
  final Request request;

  /** The cache whose history the request belongs to, or null if it suits any. */
  final @Nullable Cache cache;

  /** Runs under the lock, after the answer's changes are applied and before anything is evicted. */
  final @Nullable Consumer<Reply> onReply;

  final Platform.@Nullable Signal signal;

  /** Whether it may have reached a gateway. */
  public boolean sent;

  long sentNanos;

  /** Whether it tests the gateway, so that no site node may answer it. */
  boolean isProbe;

  /** Whether it went to a site node. Its answer then says nothing about the gateway or its link. */
  boolean isAtSite;

  /** Whether the session ended with the call unanswered. */
  boolean lost;

  /** Whether its caller gave up while it waited for room on the link. */
  boolean crowdedOut;

  @Nullable Reply reply;

  /** Why it will never be sent. */
  @Nullable Supplier<RuntimeException> failure;

  Exchange(
      Request request,
      @Nullable Cache cache,
      @Nullable Consumer<Reply> onReply,
      Platform.@Nullable Signal signal) {
    this.request = request;
    this.cache = cache;
    this.onReply = onReply;
    this.signal = signal;
  }

  void wake() {
    if (signal != null) {
      signal.raise();
    }
  }
}
