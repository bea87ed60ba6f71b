package dev.keelson.site.host;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.NotInVersionException;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TooLargeException;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Wire;
import dev.keelson.site.SiteNode;
import dev.keelson.site.WorkstationLink;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One workstation's connection, with a thread that reads it and one that writes it. */
final class WorkstationSocket implements WorkstationLink {
  private static final Logger LOG = LoggerFactory.getLogger(WorkstationSocket.class);
  private static final int GREETING_MILLIS = 10_000;
  private static final int MAX_HELLO_BYTES = 2048;

  /** No values come this way. The longest call forgets a large cache. */
  private static final int MAX_CALL_BYTES = 32 << 20;

  /** A workstation that lets more than this pile up is disconnected. */
  private static final long MAX_QUEUED_BYTES = 256 << 20;

  /** About the heap that an answer, or a version in one, takes beside values. */
  private static final int ITEM_BYTES = 64;

  private static final int WRITE_BYTES = 64 << 10;
  private static final Set<String> ROLES = Set.of("reader", "writer", "admin", "node");

  private sealed interface Queued {}

  private record Frame(Answer answer, long bytes) implements Queued {}

  private record Task(Runnable task) implements Queued {}

  private record End() implements Queued {}

  private final Socket socket;

  /** Whether it came when there was no room for a workstation, and may only ask for the status. */
  private final boolean isVisitor;

  private final BlockingQueue<Queued> queue = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private String name = "";
  private String key = "";

  /** When either side's certificate expires. */
  private long expiryMillis = Long.MAX_VALUE;

  WorkstationSocket(Socket socket, boolean isVisitor) {
    this.isVisitor = isVisitor;
    this.socket = socket;
  }

  /** Greets the caller and reads its calls, until the connection ends. */
  void serve(SiteNode node, @Nullable Credentials credentials) {
    Listener listener = null;
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(GREETING_MILLIS);
      Socket ready = credentials == null ? socket : secure(credentials);
      var in = new DataInputStream(new BufferedInputStream(ready.getInputStream()));
      OutputStream out = ready.getOutputStream();
      out.write(Wire.preamble());
      FormatVersion version = Wire.readNodesPreamble(in);
      if (!(Wire.HELLO.decode(readFrame(in, MAX_HELLO_BYTES)) instanceof Hello.Client hello)) {
        throw new MalformedException("the caller is no workstation");
      }
      name = credentials == null ? hello.name() : name;
      Thread.ofPlatform()
          .name("site-writer")
          .daemon()
          .start(() -> write(Wire.ANSWER.at(version), out));
      listener = node.onConnect(this);
      Codec<Call> calls = Wire.CALL.at(version);
      while (true) {
        Call call = calls.decode(readFrame(in, MAX_CALL_BYTES));
        if (isVisitor && !(call.request() instanceof Request.Admin.DescribeSite)) {
          throw new IOException("there is no room for another workstation");
        }
        listener.onCall(call);
      }
    } catch (IOException | MalformedException | TooLargeException | NotInVersionException e) {
      LOG.debug(
          "The connection from {} has ended: {}", socket.getRemoteSocketAddress(), e.toString());
    } finally {
      close();
      if (listener != null) {
        listener.onClosed();
      }
    }
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public String key() {
    return key;
  }

  @Override
  public void send(Answer answer) {
    long bytes = bytesOf(answer);
    if (queuedBytes.addAndGet(bytes) > MAX_QUEUED_BYTES) {
      close();
    } else {
      queue.add(new Frame(answer, bytes));
    }
  }

  @Override
  public void afterSent(Runnable task) {
    queue.add(new Task(task));
  }

  @Override
  public void close() {
    queue.add(new End());
    try {
      socket.close(); // The plain socket, since closing the TLS one can wait for the writer.
    } catch (IOException e) {
      LOG.debug("Cannot close a socket", e);
    }
  }

  private static long bytesOf(Answer answer) {
    long bytes =
        ITEM_BYTES
            + (answer.changes() instanceof Answer.Changes changes
                ? bytesOf(changes.versions())
                : 0);
    if (answer.reply() instanceof Reply.Pages pages) {
      for (PageImage image : pages.pages()) {
        bytes += ITEM_BYTES + bytesOf(image.versions());
      }
    }
    return bytes + (answer.reply() instanceof Reply.Moved moved ? bytesOf(moved.wanted()) : 0);
  }

  private static long bytesOf(List<Version> versions) {
    long bytes = 0;
    for (Version version : versions) {
      bytes += ITEM_BYTES + version.bytes().length;
    }
    return bytes;
  }

  private Socket secure(Credentials credentials) throws IOException {
    var secure =
        (SSLSocket) credentials.context().getSocketFactory().createSocket(socket, null, true);
    secure.setEnabledProtocols(new String[] {Credentials.PROTOCOL});
    secure.setNeedClientAuth(true);
    secure.startHandshake();
    var theirs = (X509Certificate) secure.getSession().getPeerCertificates()[0];
    Credentials.Subject subject = Credentials.subjectOf(theirs);
    String group = Credentials.subjectOf(credentials.certificate()).group();
    boolean isOfOwnGroup =
        !group.isEmpty() && subject.equals(Credentials.Subject.ofMember(subject.name(), group));
    if (subject.name().isEmpty() || !(isOfOwnGroup || ROLES.contains(subject.role()))) {
      throw new SSLPeerUnverifiedException(
          "the certificate is not that of a workstation which may read all that this site node has");
    }
    name = subject.name();
    key = Credentials.keyNameOf(theirs);
    expiryMillis = Math.min(expiryOf(theirs), expiryOf(credentials.certificate()));
    return secure;
  }

  private static long expiryOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant().toEpochMilli();
  }

  private static byte[] readFrame(DataInputStream in, int maxBytes) throws IOException {
    int length = in.readInt();
    if (length < 1 || length > maxBytes) {
      throw new MalformedException("a frame cannot have " + length + " bytes");
    }
    byte[] frame = in.readNBytes(length);
    if (frame.length < length) {
      throw new EOFException();
    }
    return frame;
  }

  private void write(Codec<Answer> answers, OutputStream out) {
    Output frames = new Output();
    try {
      for (Queued next = queue.take();
          !(next instanceof End) && System.currentTimeMillis() < expiryMillis;
          next = queue.take()) {
        if (next instanceof Frame(Answer answer, long bytes)) {
          answers.writeFrame(answer, frames);
          queuedBytes.addAndGet(-bytes);
        }
        if (next instanceof Task || queue.isEmpty() || frames.size() >= WRITE_BYTES) {
          out.write(frames.array(), 0, frames.size());
          frames = frames.size() > 2 * WRITE_BYTES ? new Output() : frames;
          frames.clear();
        }
        if (next instanceof Task(Runnable task)) {
          task.run();
        }
      }
    } catch (IOException | InterruptedException | NotInVersionException e) {
      LOG.debug("Cannot write to {}: {}", name, e.toString());
    } finally {
      close();
    }
  }
}
