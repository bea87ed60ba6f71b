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

/**
 * Asks a node or site node about itself as a client would, with this node's credentials. It blocks.
 */
public final class StatusCall {
  /** Starts TLS, and checks who is at the far end. */
  private interface Handshake {
    Socket secure(Credentials credentials, Socket socket) throws IOException;
  }

  private StatusCall() {}

  public static Reply.SiteReport askSite(Network.Settings from, SiteAddress site, Duration patience)
      throws IOException {
    return ask(
        from,
        site.address(),
        (credentials, socket) -> credentials.secureToSite(socket, site.name()),
        new Request.Admin.DescribeSite(),
        Reply.SiteReport.class,
        patience);
  }

  public static <R extends Reply> R ask(
      Network.Settings from,
      String address,
      Request.Admin.Local request,
      Class<R> expected,
      Duration patience)
      throws IOException {
    return ask(from, address, Credentials::secure, request, expected, patience);
  }

  private static <R extends Reply> R ask(
      Network.Settings from,
      String address,
      Handshake handshake,
      Request.Admin.Local request,
      Class<R> expected,
      Duration patience)
      throws IOException {
    Iterator<InetSocketAddress> targets = Addresses.toCall(address, from.tls() != null).iterator();
    while (true) {
      try (Socket socket = new Socket()) {
        socket.setSoTimeout((int) patience.toMillis());
        socket.connect(targets.next(), (int) patience.toMillis());
        Tls tls = from.tls();
        return ask(
            tls == null ? socket : handshake.secure(tls.credentials(), socket),
            from.node(),
            request,
            expected);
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

  private static <R extends Reply> R ask(
      Socket socket, int node, Request request, Class<R> expected) throws IOException {
    Output frames = new Output();
    Wire.HELLO.writeFrame(new Hello.Client(Credentials.Subject.ofNode(node).name()), frames);
    socket.getOutputStream().write(Wire.preamble());
    socket.getOutputStream().write(frames.toArray());
    DataInputStream in = new DataInputStream(socket.getInputStream());
    FormatVersion version = Wire.readNodesPreamble(in);
    frames.clear();
    Wire.CALL.at(version).writeFrame(new Call(1, request), frames);
    socket.getOutputStream().write(frames.toArray());
    byte[] frame = in.readNBytes(Math.clamp(in.readInt(), 0, Limits.FRAME_BYTES));
    return switch (Wire.ANSWER.at(version).decode(frame).reply()) {
      case Reply reply when expected.isInstance(reply) -> expected.cast(reply);
      case Reply.Refused refused -> throw new IOException(refused.message());
      default -> throw new MalformedException("it did not answer what was asked");
    };
  }
}
