package dev.keelson.server.node.net;

import dev.keelson.protocol.Call;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.NotInVersionException;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.protocol.TooLargeException;
import dev.keelson.protocol.Wire;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Iterator;
import javax.net.ssl.SSLSocket;

/**
 * Asks a node or site node about itself as a client would, with this node's credentials. It blocks.
 */
public final class StatusCall {
  /** Starts TLS, and checks who is at the far end. */
  private interface Handshake {
    Socket secure(Credentials credentials, Socket socket) throws IOException;
  }

  /** Some calls over one connection. */
  public interface Calls<R> {
    R makeOn(StatusCall connection) throws IOException;
  }

  private final Socket socket;
  private final DataInputStream in;
  private final FormatVersion version;
  private long lastCall;

  private StatusCall(Socket socket, int node) throws IOException {
    this.socket = socket;
    Output hello = new Output();
    Wire.HELLO.writeFrame(new Hello.Client(Credentials.Subject.ofNode(node).name()), hello);
    socket.getOutputStream().write(Wire.preamble());
    socket.getOutputStream().write(hello.toArray());
    in = new DataInputStream(socket.getInputStream());
    version = Wire.readNodesPreamble(in);
  }

  public static Reply.SiteReport askSite(Network.Settings from, SiteAddress site, Duration patience)
      throws IOException {
    return connect(
        from,
        site.address(),
        (credentials, socket) -> credentials.secureToSite(socket, site.name()),
        patience,
        connection -> connection.ask(new Request.Admin.DescribeSite(), Reply.SiteReport.class));
  }

  public static <R extends Reply> R ask(
      Network.Settings from,
      String address,
      Request.Admin.Local request,
      Class<R> expected,
      Duration patience)
      throws IOException {
    return connect(from, address, patience, connection -> connection.ask(request, expected));
  }

  public static <R> R connect(
      Network.Settings from, String address, Duration patience, Calls<R> calls) throws IOException {
    return connect(from, address, Credentials::secure, patience, calls);
  }

  private static <R> R connect(
      Network.Settings from, String address, Handshake handshake, Duration patience, Calls<R> calls)
      throws IOException {
    Iterator<InetSocketAddress> targets = Addresses.toCall(address, from.tls() != null).iterator();
    while (true) {
      try (Socket socket = new Socket()) {
        socket.setSoTimeout((int) patience.toMillis());
        socket.connect(targets.next(), (int) patience.toMillis());
        Tls tls = from.tls();
        Socket secure = tls == null ? socket : handshake.secure(tls.credentials(), socket);
        return calls.makeOn(new StatusCall(secure, from.node()));
      } catch (MalformedException
          | NotInVersionException
          | TooLargeException
          | IllegalArgumentException e) {
        throw new IOException(e.getMessage(), e);
      } catch (IOException e) {
        if (!targets.hasNext()) {
          throw e;
        }
      }
    }
  }

  /** The name in the far end's certificate. It is empty without TLS. */
  public String name() throws IOException {
    return socket instanceof SSLSocket secure ? Credentials.peerOf(secure.getSession()).name() : "";
  }

  public <R extends Reply> R ask(Request.Admin.Local request, Class<R> expected)
      throws IOException {
    Output frames = new Output();
    Wire.CALL.at(version).writeFrame(new Call(++lastCall, request), frames);
    socket.getOutputStream().write(frames.toArray());
    byte[] frame = in.readNBytes(Math.clamp(in.readInt(), 0, Limits.FRAME_BYTES));
    return switch (Wire.ANSWER.at(version).decode(frame).reply()) {
      case Reply reply when expected.isInstance(reply) -> expected.cast(reply);
      case Reply.Refused refused -> throw new IOException(refused.message());
      default -> throw new MalformedException("it did not answer what was asked");
    };
  }
}
