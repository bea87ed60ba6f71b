package dev.keelson.microbench;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Serves an endless, unchanging ship from no memory at all, so that the heap and the collector's
 * work are the client's alone. It answers on the caller's thread, so nobody waits.
 */
final class SyntheticGateway implements Platform {
  static final int OBJECT_BYTES = 400;
  static final int IDS_A_PAGE = 16;
  static final int PAGE_BYTES = OBJECT_BYTES * Ids.SLOTS;

  private static final Answer.Changes NO_CHANGES = new Answer.Changes(1, 1, List.of());

  private final byte[] value = new byte[OBJECT_BYTES];
  private final AtomicLong pagesServed = new AtomicLong();

  /** The id of the ship's n-th object. */
  static long id(long n) {
    return Ids.of(Ids.FIRST_FREE_PAGE, 0) + n;
  }

  /** Enough ids on each of these pages of the ship for it to be fetched whole. */
  static long[] pages(long from, long to) {
    return LongStream.range(from * Ids.SLOTS, to * Ids.SLOTS)
        .filter(n -> n % Ids.SLOTS < IDS_A_PAGE)
        .map(SyntheticGateway::id)
        .toArray();
  }

  Database connect(long cacheBytes) {
    return Client.connect(ClientOptions.of("synthetic:1").withCacheBytes(cacheBytes), this);
  }

  long pagesServed() {
    return pagesServed.get();
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long randomLong() {
    return ThreadLocalRandom.current().nextLong();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS).execute(task);
  }

  @Override
  public void start(String name, Runnable task) {
    Thread.ofVirtual().name(name).start(task);
  }

  @Override
  public Signal newSignal() {
    CountDownLatch raised = new CountDownLatch(1);
    return new Signal() {
      @Override
      public boolean await(long deadlineNanos) {
        try {
          return raised.await(deadlineNanos - nanoTime(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          return false;
        }
      }

      @Override
      public void raise() {
        raised.countDown();
      }
    };
  }

  @Override
  public Link connect(String address, Hello.Client hello, Listener listener) {
    return new Link() {
      private final Queue<Call> calls = new ConcurrentLinkedQueue<>();

      @Override
      public void send(Call call) {
        calls.add(call);
      }

      @Override
      public synchronized void flush() {
        for (Call call = calls.poll(); call != null; call = calls.poll()) {
          listener.onAnswer(new Answer(call.id(), NO_CHANGES, reply(call.request())));
        }
      }

      @Override
      public void close() {}

      @Override
      public long bytesSent() {
        return 0;
      }

      @Override
      public long bytesReceived() {
        return 0;
      }
    };
  }

  private Reply reply(Request request) {
    return switch (request) {
      case Request.Open _ -> new Reply.Welcome(1, true, List.of());
      case Request.Sync _ -> new Reply.Synced(List.of());
      case Request.Refresh _ -> new Reply.Refreshed(List.of());
      case Request.Fetch fetch ->
          new Reply.Pages(fetch.snapshot(), fetch.queries().stream().map(this::image).toList());
      default -> Reply.DONE;
    };
  }

  private PageImage image(PageQuery query) {
    pagesServed.incrementAndGet();
    List<Version> versions = new ArrayList<>();
    for (int slot = 0; slot < Ids.SLOTS && query.since() == 0; slot++) {
      if ((query.mask() & 1L << slot) != 0) {
        versions.add(Version.value(Ids.of(query.page(), slot), 1, value.clone()));
      }
    }
    return new PageImage(query.page(), versions, true, List.of());
  }
}
