package dev.keelson.cli;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Wire;
import dev.keelson.server.node.net.Addresses;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.Certificate;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** A connection to a test's node that makes exactly the calls that the test tells it to. */
final class RawClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream in;
  private long lastCall;

  RawClient(String address, @Nullable Path credentials) throws IOException {
    socket =
        credentials == null
            ? new Socket()
            : Credentials.load(credentials).context().getSocketFactory().createSocket();
    socket.connect(Addresses.resolve(address));
    socket.setSoTimeout(60_000);
    Output hello = new Output();
    Wire.HELLO.writeFrame(new Hello.Client("raw"), hello);
    socket.getOutputStream().write(Wire.preamble());
    socket.getOutputStream().write(hello.toArray());
    in = new DataInputStream(socket.getInputStream());
    in.skipNBytes(Wire.PREAMBLE_BYTES);
  }

  /** Opens the session, and returns the newest commit's number. */
  long open() throws IOException {
    return call(new Request.Open(0, 0, 0)).changes().through();
  }

  synchronized void send(Request request) throws IOException {
    Output frame = new Output();
    Wire.CALL.writeFrame(new Call(++lastCall, request), frame);
    socket.getOutputStream().write(frame.toArray());
  }

  /** Skips whatever comes before the answer. */
  Answer call(Request request) throws IOException {
    send(request);
    Answer answer = read();
    while (answer.id() != lastCall) {
      answer = read();
    }
    return answer;
  }

  Answer read() throws IOException {
    return Wire.ANSWER.decode(in.readNBytes(in.readInt()));
  }

  /** Skips whole answers until one of at least this size begins, and leaves that one unread. */
  void awaitAnswerOf(int bytes) throws IOException {
    for (int length = in.readInt(); length < bytes; length = in.readInt()) {
      in.skipNBytes(length);
    }
  }

  Certificate nodeCertificate() throws IOException {
    return ((SSLSocket) socket).getSession().getPeerCertificates()[0];
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
