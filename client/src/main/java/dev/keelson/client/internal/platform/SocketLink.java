package dev.keelson.client.internal.platform;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.NotInVersionException;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Pieces;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Wire;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * One connection. A thread of its own connects and then reads. Callers write for themselves, one at
 * a time and for all who are waiting; whatever might take long goes to a new thread instead.
 */
final class SocketLink implements Platform.Link {
  private static final int READ_BUFFER_BYTES = 16 << 10;
  private static final int CHUNK_BYTES = 256 << 10;

  /** What an empty socket's buffer takes without making the writer wait. */
  private static final int BUFFERED_BYTES = 4 << 10;

  /** An answer whose bytes come this far apart is arriving slowly. */
  private static final long PROGRESS_NANOS = 20_000_000;

  /** How long one of a host's IP addresses may take while there are others to try. */
  private static final int CONNECT_MILLIS = 500;

  /** The TLS alerts about credentials or settings. Others tell of damage, or a node in trouble. */
  private static final Pattern REFUSING_ALERT =
      Pattern.compile(
          "Received fatal alert: (\\w*certificate|unknown_ca|access_denied|handshake_failure"
              + "|protocol_version|insufficient_security)");

  /** The connection is not allowed, and trying again will not change that. */
  static final class Denied extends IOException {
    Denied(String message) {
      super(message);
    }
  }

  /** What answers has not shown itself to be a node of the client's cluster. */
  private static final class Stranger extends IOException {
    Stranger(Exception cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Secures one connection, on the thread that reads it. */
  interface Security {
    /** Starts TLS, or throws to refuse the node. Nothing has been sent yet. */
    Socket secure(Socket connected) throws IOException;

    /** Sees each answer before the listener does, and throws to end the link. */
    default void onAnswer(Answer answer) throws IOException {}
  }

  private final String address;
  private final @Nullable Security security;
  private final Hello.Client hello;
  private final Platform.Listener listener;
  private final Executor writers;
  private volatile Socket socket = new WatchedSocket();

  /** Belongs to whoever is writing. */
  private final Output encoded = new Output();

  /** Of the agreed version, from when the reader's thread has finished the greeting. */
  private Codec<Call> calls = Wire.CALL;

  private Codec<Answer> answers = Wire.ANSWER;

  private final Queue<Call> waiting = new ConcurrentLinkedQueue<>();

  /** Whether somebody is writing. The reader's thread is, until a version is agreed on. */
  private final AtomicBoolean writing = new AtomicBoolean(true);

  private volatile OutputStream out = OutputStream.nullOutputStream();
  private volatile boolean closed;
  private volatile boolean lookingUp = true;
  private volatile long bytesSent;
  private volatile long bytesReceived;

  /** The id of the last call written. Belongs to whoever is writing. */
  private long lastWritten;

  /** The highest id answered. The node has read all calls up to it. */
  private volatile long lastAnswered;

  // Of the reader's thread: whether an answer has begun, and when that was last noted.
  private boolean arriving;
  private long progressNanos;

  SocketLink(
      String address,
      @Nullable Security security,
      Hello.Client hello,
      Platform.Listener listener,
      Executor writers) {
    this.address = address;
    this.security = security;
    this.hello = hello;
    this.listener = listener;
    this.writers = writers;
  }

  static InetSocketAddress parse(String address) {
    int colon = address.lastIndexOf(':');
    String port = address.substring(colon + 1);
    if (colon < 1
        || address.contains("/")
        || address.contains(",")
        || !port.matches("\\d{1,5}")
        || Integer.parseInt(port) > 0xFFFF) {
      throw new IllegalArgumentException("\"" + address + "\" is not an address like host:7400");
    }
    return InetSocketAddress.createUnresolved(address.substring(0, colon), Integer.parseInt(port));
  }

  @Override
  public void send(Call call) {
    if (!closed) {
      waiting.addAll(Pieces.of(call));
    }
  }

  @Override
  public void flush() {
    if (waiting.isEmpty() || !writing.compareAndSet(false, true)) {
      return;
    }
    try {
      writeWaiting();
    } catch (RuntimeException | Error e) {
      close(); // The reader reports it, and the calls count as lost.
      throw e;
    }
  }

  private void writeWaiting() {
    boolean isSocketEmpty = lastAnswered >= lastWritten;
    while (encoded.size() <= CHUNK_BYTES && waiting.poll() instanceof Call call) {
      lastWritten = call.id();
      try {
        calls.writeFrame(call, encoded);
      } catch (NotInVersionException e) {
        Request standIn = new Request.Unsupported(String.valueOf(e.getMessage()));
        calls.writeFrame(new Call(call.id(), standIn), encoded);
      }
    }
    // An interrupt would close the socket under everyone else. A virtual thread that met a full
    // socket would give up its carrier, and nobody could write until it had another.
    Thread caller = Thread.currentThread();
    boolean mayWait = !isSocketEmpty || encoded.size() > BUFFERED_BYTES;
    if (encoded.size() > CHUNK_BYTES || caller.isInterrupted() || (mayWait && caller.isVirtual())) {
      writers.execute(this::write);
    } else {
      write();
    }
  }

  @Override
  public void close() {
    closed = true;
    try {
      socket.close(); // The plain socket, since closing the TLS one can wait for a stuck writer.
    } catch (IOException e) {
      System.getLogger(SocketLink.class.getName())
          .log(System.Logger.Level.DEBUG, "Cannot close a socket", e);
    }
  }

  @Override
  public boolean isLookingUp() {
    return lookingUp;
  }

  @Override
  public long bytesSent() {
    return bytesSent;
  }

  @Override
  public long bytesReceived() {
    return bytesReceived;
  }

  /** Connects, and reads until the connection ends. */
  void run() {
    try {
      Socket ready = connect();
      DataInputStream in =
          new DataInputStream(new BufferedInputStream(ready.getInputStream(), READ_BUFFER_BYTES));
      greet(ready.getOutputStream(), in);
      byte[] small = new byte[READ_BUFFER_BYTES];
      while (true) {
        Answer answer = readAnswer(in, small);
        if (answer.id() == 0 && answer.reply() instanceof Reply.Refused last) {
          throw last.reason() == Reply.Reason.DENIED
              ? new Denied(last.message())
              : new IOException(last.message());
        } else if (answer.reply() instanceof Reply.Progress) {
          listener.onProgress();
          continue;
        } else if (security != null) {
          security.onAnswer(answer);
        }
        listener.onAnswer(answer);
      }
    } catch (IOException | RuntimeException | Error e) {
      close();
      String reason = e instanceof EOFException ? "it closed the connection" : e.getMessage();
      if (e instanceof OutOfMemoryError) {
        reason = "this program, not the node, ran out of memory (" + reason + ")";
      } else if (reason == null) {
        reason = e.toString();
      }
      if (e instanceof Stranger) {
        listener.onStranger(reason);
      } else {
        listener.onClosed(reason, isDenial(e));
      }
    }
  }

  private Socket connect() throws IOException {
    InetSocketAddress named = parse(address);
    Iterator<InetAddress> hosts =
        Stream.of(lookUp(named.getHostString()))
            .filter(host -> security != null || host.isLoopbackAddress())
            .iterator();
    if (!hosts.hasNext()) {
      throw new Denied("it is not on this machine, so the client needs credentials");
    }
    while (!socket.isConnected()) {
      InetSocketAddress target = new InetSocketAddress(hosts.next(), named.getPort());
      try {
        socket.setTcpNoDelay(true);
        socket.connect(target, hosts.hasNext() ? CONNECT_MILLIS : 0);
      } catch (IOException e) {
        socket.close();
        socket = new WatchedSocket();
        if (closed || !hosts.hasNext()) {
          throw e;
        }
        listener.onProgress();
      }
    }
    listener.onAccepted();
    if (security == null) {
      return socket;
    }
    try {
      Socket secure = security.secure(socket);
      listener.onNode();
      listener.onProgress();
      return secure;
    } catch (SSLException e) {
      // In TLS 1.3 a node judges the client's certificate only after this.
      throw isDenial(e) ? new Stranger(e) : e;
    } catch (IOException e) {
      if (e.getCause() instanceof RevokedNode) {
        listener.onNode();
      }
      throw e;
    }
  }

  /** The cause of a refusal to speak with a node that runs, and has proved who it is. */
  static final class RevokedNode extends Exception {
    private static final long serialVersionUID = 1;
  }

  private InetAddress[] lookUp(String host) throws IOException {
    try {
      InetAddress[] found = InetAddress.getAllByName(host);
      lookingUp = false;
      return found;
    } catch (UnknownHostException e) { // Its message may be no more than the name.
      throw new IOException("the name " + host + " did not resolve", e);
    }
  }

  private void greet(OutputStream stream, DataInputStream in) throws IOException {
    for (byte next : Wire.preamble()) {
      encoded.writeByte(next);
    }
    Wire.HELLO.writeFrame(hello, encoded);
    while (waiting.peek() instanceof Call call
        && Wire.mayPrecedeOffer(call, BUFFERED_BYTES - encoded.size())) {
      calls.writeFrame(waiting.remove(), encoded);
    }
    FormatVersion version;
    try {
      stream.write(encoded.array(), 0, encoded.size());
      version = Wire.readNodesPreamble(in);
      listener.onNode();
    } catch (MalformedException e) {
      if (String.valueOf(e.getMessage()).startsWith(Wire.OTHER_VERSION)) {
        listener.onNode();
      }
      throw security == null ? new Stranger(e) : new Denied(String.valueOf(e.getMessage()));
    } catch (ProtocolException e) {
      listener.onNode();
      throw e;
    } catch (IOException e) {
      // A node with TLS just hangs up on a client without, which looks like a node that died.
      throw security == null
          ? new IOException("it hung up at once. If it uses TLS, the client needs credentials", e)
          : e;
    }
    calls = Wire.CALL.at(version);
    answers = Wire.ANSWER.at(version);
    bytesSent = encoded.size();
    encoded.clear();
    out = stream;
    listener.onProgress();
    writing.set(false);
    writers.execute(this::flush);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the reader's thread gets here.
  private Answer readAnswer(DataInputStream in, byte[] small) throws IOException {
    int length = in.readInt();
    if (length <= 0 || length > Limits.FRAME_BYTES) {
      throw new MalformedException("it sent a frame of " + length + " bytes");
    }
    byte[] frame = length <= small.length ? small : new byte[length];
    if (!arriving) {
      onBytes(); // It came in the same read as the end of the last.
    }
    in.readFully(frame, 0, length);
    arriving = false;
    bytesReceived += Integer.BYTES + length;
    Answer answer = answers.decode(frame, 0, length);
    lastAnswered = Math.max(lastAnswered, answer.id());
    return answer;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One writer at a time.
  private void write() {
    try {
      bytesSent += encoded.size();
      out.write(encoded.array(), 0, encoded.size());
    } catch (IOException e) {
      return; // Nothing more is written. The reader finds out why, or the silence ends the link.
    }
    encoded.clear();
    writing.set(false);
    if (!waiting.isEmpty()) {
      writers.execute(this::flush);
    }
  }

  private void onBytes() {
    long now = System.nanoTime();
    if (!arriving) {
      arriving = true;
      progressNanos = now;
    } else if (now - progressNanos >= PROGRESS_NANOS) {
      progressNanos = now;
      listener.onProgress();
    }
  }

  /** Notes bytes as they come, beneath TLS, where one record can take a second on a slow link. */
  private final class WatchedSocket extends Socket {
    @Override
    public InputStream getInputStream() throws IOException {
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          int count = in.read(bytes, offset, length);
          onBytes();
          return count;
        }
      };
    }
  }

  /** Tells a rejected certificate from a node that died during the handshake. */
  static boolean isDenial(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return failure instanceof Denied
        || failure instanceof SSLPeerUnverifiedException
        || (failure instanceof SSLException
            && (failure.getCause() instanceof CertificateException
                || REFUSING_ALERT.matcher(message).find()
                || message.contains("plaintext connection")
                || message.contains("Unsupported or unrecognized SSL message")));
  }
}
