package dev.keelson.server.node.web;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.node.health.SiteStatus;
import dev.keelson.server.node.loop.Background;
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
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Serves one HTTP connection, a request at a time. Nothing here changes anything. */
public final class HttpConnection extends SimpleChannelInboundHandler<HttpRequest> {
  private static final int IDLE_SECONDS = 60;
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final String HTML = "text/html; charset=utf-8";
  private static final String JSON = "application/json";
  private static final String METRICS = "text/plain; version=0.0.4";
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " frame-ancestors 'none'";

  /** Any other name could be a stranger's, pointed at loopback to read from here in a browser. */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)(localhost\\.?|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  /** What JSON may hold unescaped in its strings, though it can steer a terminal. */
  private static final Pattern CONTROL = Pattern.compile("[\\x7F-\\x9F\\p{Cf}\\p{Zl}\\p{Zp}]");

  private final boolean certified;
  private final Supplier<WebSession> sessions;
  private final ClusterHealth health;
  private boolean answering;

  private HttpConnection(boolean certified, Supplier<WebSession> sessions, ClusterHealth health) {
    this.health = health;
    this.certified = certified;
    this.sessions = sessions;
  }

  /**
   * Takes over a connection.
   *
   * @param certified whether the other side has shown a certificate
   * @param sessions connects to a gateway with the other side's rights
   */
  public static void serve(
      Channel channel, boolean certified, Supplier<WebSession> sessions, ClusterHealth health) {
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(IDLE_SECONDS),
            new HttpServerCodec(),
            new HttpServerKeepAliveHandler(),
            new HttpConnection(certified, sessions, health));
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
      route(context, new QueryStringDecoder(request.uri()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private void route(ChannelHandlerContext context, QueryStringDecoder query) {
    String path = query.rawPath();
    switch (path) {
      case "/" -> respond(context, OK, HTML, resource("status.html"));
      case "/objects" -> respond(context, OK, HTML, resource("objects.html"));
      case "/status.css" -> respond(context, OK, "text/css; charset=utf-8", resource("status.css"));
      case "/status.js",
          "/latency.js",
          "/page.js",
          "/sessions.js",
          "/stored.js",
          "/tables.js",
          "/objects.js" ->
          respond(context, OK, "text/javascript", resource(path.substring(1)));
      case "/status.json" -> answer(context, JSON, session -> StatusFormats.json(session.status()));
      case "/health.json" ->
          answer(context, JSON, session -> health.poll(session.status()).join().toJson());
      case "/metrics" ->
          answer(context, METRICS, session -> StatusFormats.prometheus(session.status()));
      case "/sessions.json" -> answer(context, JSON, this::listSessions);
      case "/sites.json" ->
          answer(context, JSON, session -> SiteStatus.toJson(pollSites(session)).toString());
      case "/metrics/sites" ->
          answer(context, METRICS, session -> SiteMetrics.prometheus(pollSites(session)));
      case "/objects.json" ->
          answer(
              context,
              JSON,
              session ->
                  reader(session, query)
                      .objects(
                          numbers(query, "ids").toArray(),
                          query.parameters().containsKey("whole")));
      case "/history.json" ->
          answer(
              context,
              JSON,
              session ->
                  reader(session, query).history(numbers(query, "id").findFirst().orElse(0)));
      default ->
          respond(
              context,
              NOT_FOUND,
              TEXT,
              "The pages are /, /objects, /health.json, /status.json and /metrics\n");
    }
  }

  private String listSessions(WebSession session) {
    List<String> nodes = session.call(new Request.Admin.Sessions(), Reply.Sessions.class).nodes();
    return StatusFormats.json(health.sessions(nodes));
  }

  /**
   * Sites have paths of their own, so that a silent one never delays a node's health or metrics.
   */
  private List<SiteStatus> pollSites(WebSession session) {
    return health
        .pollSites(session.call(new Request.Admin.Sites(), Reply.Sites.class).sites())
        .join();
  }

  private static ObjectQueries reader(WebSession session, QueryStringDecoder query) {
    return new ObjectQueries(session, numbers(query, "at").findFirst());
  }

  private static LongStream numbers(QueryStringDecoder query, String name) {
    List<String> all =
        query.parameters().getOrDefault(name, List.of()).stream()
            .flatMap(list -> Stream.of(list.split(",")))
            .toList();
    if (!all.stream().allMatch(number -> number.matches("\\d{1,18}"))) {
      throw new IllegalArgumentException("\"" + name + "\" takes whole numbers");
    }
    return all.stream().mapToLong(Long::parseLong);
  }

  /** Works out a page on a thread that may wait. */
  private void answer(
      ChannelHandlerContext context, String type, Function<WebSession, String> page) {
    Background.start(
        () -> {
          Runnable response = responseOf(context, type, page);
          try {
            Background.execute(context.executor(), response);
          } catch (RejectedExecutionException stopped) {
            // The node has stopped, and closed the connection.
          }
        });
  }

  /** A page that fails changes nothing in the node, so only its caller is told. */
  private Runnable responseOf(
      ChannelHandlerContext context, String type, Function<WebSession, String> page) {
    try (WebSession session = sessions.get()) {
      String body = page.apply(session);
      return () -> respond(context, OK, type, type.equals(JSON) ? escapeControls(body) : body);
    } catch (RuntimeException | StackOverflowError e) {
      Throwable cause = e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
      return () -> respond(context, statusOf(cause), TEXT, String.valueOf(cause.getMessage()));
    }
  }

  private static String escapeControls(String json) {
    return CONTROL
        .matcher(json)
        .replaceAll(
            control ->
                control
                    .group()
                    .chars()
                    .mapToObj("\\\\u%04X"::formatted)
                    .collect(Collectors.joining()));
  }

  private static HttpResponseStatus statusOf(Throwable failure) {
    return switch (failure) {
      case WebSession.RefusedException e ->
          switch (e.reason) {
            case DENIED -> FORBIDDEN;
            case INVALID, TOO_OLD -> NOT_FOUND;
            default -> HttpResponseStatus.SERVICE_UNAVAILABLE;
          };
      case IllegalArgumentException _ -> BAD_REQUEST;
      default -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
    };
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
    Background.whenDone(context.writeAndFlush(response), () -> answering = false);
  }

  private static String resource(String name) {
    try (InputStream in =
        Objects.requireNonNull(HttpConnection.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
