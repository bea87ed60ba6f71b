package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Offer;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Wire;
import dev.keelson.server.node.net.Addresses;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;

/** A bare socket to a test's node, which says exactly what the test tells it to. */
final class Caller implements AutoCloseable {
  private final Socket socket;
  private final FormatVersion clusterVersion;
  private final DataInputStream in;

  Caller(Puppet node) throws IOException {
    this(node, SocketFactory.getDefault());
  }

  Caller(Puppet node, SocketFactory sockets) throws IOException {
    this(connect(node, sockets), node.clusterVersion);
  }

  Caller(Socket socket) throws IOException {
    this(socket, FormatVersion.NEWEST);
  }

  private Caller(Socket socket, FormatVersion clusterVersion) throws IOException {
    this.clusterVersion = clusterVersion;
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(30_000);
    in = new DataInputStream(socket.getInputStream());
  }

  private static Socket connect(Puppet node, SocketFactory sockets) throws IOException {
    InetSocketAddress address = Addresses.resolve(node.config.listen());
    return sockets.createSocket(address.getAddress(), address.getPort());
  }

  static Caller client(Puppet node) throws IOException {
    return new Caller(node).greet(new Hello.Client("tester"));
  }

  static <T> byte[] frame(Codec<T> codec, T message) {
    Output out = new Output();
    codec.writeFrame(message, out);
    return out.toArray();
  }

  static byte[] length(int length) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(length).array();
  }

  Caller greet(Hello hello) throws IOException {
    write(Wire.preamble());
    expectPreamble();
    return write(frame(Wire.HELLO, hello));
  }

  void expectPreamble() throws IOException {
    assertThat(in.readNBytes(Wire.PREAMBLE_BYTES))
        .isEqualTo(Wire.preamble(Offer.ofNodeAt(clusterVersion)));
  }

  Caller write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return this;
  }

  Caller send(long id, Request request) throws IOException {
    return write(frame(Wire.CALL.at(clusterVersion), new Call(id, request)));
  }

  byte[] readBytes(int count) throws IOException {
    return in.readNBytes(count);
  }

  <T> T read(Codec<T> codec) throws IOException {
    Codec<T> agreed = codec.equals(Wire.ANSWER) ? codec.at(clusterVersion) : codec;
    T message = agreed.decode(in.readNBytes(in.readInt()));
    boolean progress = message instanceof Answer answer && answer.reply() instanceof Reply.Progress;
    return progress ? read(codec) : message;
  }

  void expectService() throws IOException {
    assertThat(send(77, new Request.Register()).read(Wire.ANSWER).id()).isEqualTo(77);
  }

  /** Expects the node to end the connection without another byte. */
  void expectEnd() throws IOException {
    try {
      assertThat(in.read()).isEqualTo(-1);
    } catch (SocketException | SSLException reset) {
      // A reset is an end too.
    }
  }

  /** Sends an HTTP request, and returns the whole response. */
  String http(String request, String host) throws IOException {
    sendHttp(request, host);
    return new String(in.readAllBytes(), StandardCharsets.UTF_8);
  }

  void sendHttp(String request, String host) throws IOException {
    String head = request + " HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n";
    write(head.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
