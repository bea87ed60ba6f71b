package dev.keelson.server.node.net;

import dev.keelson.protocol.Call;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Wire;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Iterator;

/** Asks a node for its status as a client would, with this node's credentials. It blocks. */
public final class StatusCall {
  private StatusCall() {}

  public static NodeStatus ask(Network.Settings from, String address, Duration patience)
      throws IOException {
    Iterator<InetSocketAddress> targets = Addresses.toCall(address, from.tls() != null).iterator();
    while (true) {
      try (Socket socket = new Socket()) {
        socket.setSoTimeout((int) patience.toMillis());
        socket.connect(targets.next(), (int) patience.toMillis());
        Tls tls = from.tls();
        return ask(tls == null ? socket : tls.credentials().secure(socket), from.node());
      } catch (MalformedException e) {
        throw new IOException(e.getMessage(), e);
      } catch (IOException e) {
        if (!targets.hasNext()) {
          throw e;
        }
      }
    }
  }

  private static NodeStatus ask(Socket socket, int node) throws IOException {
    Output frames = new Output();
    Wire.HELLO.writeFrame(new Hello.Client(Credentials.Subject.ofNode(node).name()), frames);
    socket.getOutputStream().write(Wire.preamble());
    socket.getOutputStream().write(frames.toArray());
    DataInputStream in = new DataInputStream(socket.getInputStream());
    FormatVersion version = Wire.readNodesPreamble(in);
    frames.clear();
    Wire.CALL.at(version).writeFrame(new Call(1, new Request.Admin.Status()), frames);
    socket.getOutputStream().write(frames.toArray());
    byte[] frame = in.readNBytes(Math.clamp(in.readInt(), 0, Limits.FRAME_BYTES));
    return switch (Wire.ANSWER.at(version).decode(frame).reply()) {
      case Reply.Status reply -> reply.status();
      case Reply.Refused refused -> throw new IOException(refused.message());
      default -> throw new MalformedException("it did not answer with its status");
    };
  }
}
