package dev.keelson.server.node.web;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Serves one HTTP connection, a request at a time. Nothing here changes anything. */
public final class Site extends SimpleChannelInboundHandler<HttpRequest> {
  private static final int IDLE_SECONDS = 60;
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final String JSON = "application/json";
  private static final String METRICS = "text/plain; version=0.0.4";
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " frame-ancestors 'none'";

  /** Any other name could be a stranger's, pointed at loopback to read from here in a browser. */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)(localhost\\.?|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  private final boolean certified;
  private final Consumer<Consumer<Reply>> askStatus;
  private final ClusterHealth health;
  private boolean answering;

  private Site(boolean certified, Consumer<Consumer<Reply>> askStatus, ClusterHealth health) {
    this.health = health;
    this.certified = certified;
    this.askStatus = askStatus;
  }

  /**
   * Takes over a connection.
   *
   * @param certified whether the other side has shown a certificate
   * @param askStatus passes the result of a {@link StatusQuery} to its argument, on any thread
   */
  public static void serve(
      Channel channel,
      boolean certified,
      Consumer<Consumer<Reply>> askStatus,
      ClusterHealth health) {
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(IDLE_SECONDS),
            new HttpServerCodec(),
            new HttpServerKeepAliveHandler(),
            new Site(certified, askStatus, health));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
    if (answering) {
      var _ = context.close();
      return;
    }
    answering = true;
    String host = request.headers().get(HttpHeaderNames.HOST, "");
    if (request.decoderResult().isFailure()) {
      respond(context, BAD_REQUEST, TEXT, "This is not an HTTP request\n");
      var _ = context.close();
    } else if (!certified && !LOOPBACK_HOST.matcher(host).matches()) {
      respond(context, FORBIDDEN, TEXT, "Without TLS, use the host localhost or 127.0.0.1\n");
    } else if (!request.method().equals(HttpMethod.GET)) {
      respond(context, METHOD_NOT_ALLOWED, TEXT, "Only GET is allowed\n");
    } else {
      route(context, request.uri().replaceFirst("\\?.*", ""));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private void route(ChannelHandlerContext context, String path) {
    switch (path) {
      case "/" -> respond(context, OK, "text/html; charset=utf-8", resource("status.html"));
      case "/status.css" -> respond(context, OK, "text/css", resource("status.css"));
      case "/status.js", "/latency.js" ->
          respond(context, OK, "text/javascript", resource(path.substring(1)));
      case "/status.json" ->
          withStatus(context, status -> respond(context, OK, JSON, StatusFormats.json(status)));
      case "/health.json" -> withStatus(context, status -> respondWithHealth(context, status));
      case "/metrics" ->
          withStatus(
              context, status -> respond(context, OK, METRICS, StatusFormats.prometheus(status)));
      default ->
          respond(
              context,
              NOT_FOUND,
              TEXT,
              "The pages are /, /health.json, /status.json and /metrics\n");
    }
  }

  private void withStatus(ChannelHandlerContext context, Consumer<NodeStatus> then) {
    // A promise, because its listener runs back on this connection's thread.
    Promise<Reply> answered = context.executor().newPromise();
    answered.addListener(
        _ -> {
          switch (answered.getNow()) {
            case Reply.Status reply -> then.accept(reply.status());
            case Reply.Refused refused -> respond(context, FORBIDDEN, TEXT, refused.message());
            default -> throw new IllegalStateException("Not a status: " + answered.getNow());
          }
        });
    askStatus.accept(answered::trySuccess);
  }

  private void respondWithHealth(ChannelHandlerContext context, NodeStatus own) {
    var _ =
        health
            .poll(own)
            .thenAcceptAsync(
                found -> respond(context, OK, JSON, found.toJson()), context.executor());
  }

  private void respond(
      ChannelHandlerContext context, HttpResponseStatus status, String type, String body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(body, StandardCharsets.UTF_8));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, type)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes())
        .set(HttpHeaderNames.ALLOW, "GET")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)
        .set("x-content-type-options", "nosniff");
    context.writeAndFlush(response).addListener(_ -> answering = false);
  }

  private static String resource(String name) {
    try (InputStream in = Objects.requireNonNull(Site.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
