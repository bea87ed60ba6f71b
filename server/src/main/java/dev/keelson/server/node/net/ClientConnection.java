package dev.keelson.server.node.net;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.NotInVersionException;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TooLargeException;
import dev.keelson.server.flow.Credits.Claim;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.wire.Principal;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's connection. It settles requests for credit itself, and passes on all other calls. */
final class ClientConnection extends Connection implements ClientLink {
  private static final long PROGRESS_NANOS = 100_000_000;
  private static final Answer PROGRESS = new Answer(0, null, new Reply.Progress());

  /** A client is too slow if it would not move what it has credit for in this many sweeps. */
  private static final int PATIENT_SWEEPS = 30;

  /** Credit that ends once this many bytes have left in all. */
  private record Unsent(long endOffset, Claim credit) {}

  private final Clients clients;
  private final ClientTerms terms;
  private final String address;
  private final Intake intake;
  private final ArrayDeque<Unsent> unsent = new ArrayDeque<>(1);

  /** Null before the logic has been told of the client. */
  private @Nullable Listener listener;

  private boolean closedByLogic;
  private long sentBytes;

  /** The length of the frame that is being skipped for lack of room, or 0. */
  private int skippedLength;

  private @Nullable ArrivingCommit commit;

  /** The call that was last refused unread. Any more pieces of it are dropped. */
  private long refusedCall;

  /** The one commit at a time that is being timed, or 0. */
  private long timedCall;

  private long timedFromNanos;

  private boolean arriving;
  private long progressNanos;

  private long movedAtSweep;
  private int slowSweeps;

  ClientConnection(Channel channel, Traffic traffic, Clients clients, ClientTerms terms) {
    super(channel, traffic);
    address =
        channel.remoteAddress() instanceof InetSocketAddress from
            ? NetUtil.toSocketAddressString(from)
            : "";
    this.clients = clients;
    this.terms = terms;
    intake = new Intake(clients.calls());
  }

  void introduceTo(GatewayLogic logic) {
    listener = logic.onConnect(this);
  }

  /** Drops the client if it sits on credit that others need. Called at a steady pace. */
  void sweep(boolean callsAreContended) {
    long wanted = callsAreContended ? intake.awaitedBytes() : 0;
    if (unsent.stream().anyMatch(answer -> answer.credit.isContended())) {
      wanted += backlogBytes();
    }
    long moved = receivedBytes() + sentBytes;
    slowSweeps = (moved - movedAtSweep) * PATIENT_SWEEPS < wanted ? slowSweeps + 1 : 0;
    movedAtSweep = moved;
    // The credit may have been granted just before the first sweep.
    if (slowSweeps > 2) {
      drop("it holds memory that others wait for, and is too slow to use it");
    }
  }

  @Override
  public Principal principal() {
    return terms.principal();
  }

  @Override
  public String address() {
    return address;
  }

  @Override
  public boolean isBehind(FormatVersion cluster) {
    return terms.isBehind(cluster);
  }

  @Override
  public ReleaseNumber release() {
    return terms.release();
  }

  @Override
  public void send(Answer answer) {
    if (hasEnded()) {
      return;
    }
    releaseCredit(answer.id());
    if (timedCall != 0 && answer.id() == timedCall) {
      timedCall = 0;
      if (answer.reply() instanceof Reply.Committed) {
        traffic.runner.calls.onCommitted(System.nanoTime() - timedFromNanos);
      }
    }
    try {
      send(terms.answers(), answer);
    } catch (NotInVersionException e) {
      // Its changes cannot be skipped, so the session must end (I5).
      turnAway(Reply.Reason.UNAVAILABLE, "the client is too old for an answer: " + e.getMessage());
    }
    clients.boundBacklog(this);
  }

  @Override
  public void releaseCredit(long call) {
    intake.release(call);
    clients.grantSoon();
  }

  @Override
  public void releaseWhenSent(Claim credit) {
    if (backlogBytes() == 0) {
      credit.release();
    } else {
      unsent.add(new Unsent(sentBytes + backlogBytes(), credit));
    }
  }

  @Override
  public void close() {
    closedByLogic = true;
    flush();
    end();
  }

  /** Ends the connection, and tells the client why. */
  void turnAway(Reply.Reason reason, String why) {
    send(new Answer(0, null, new Reply.Refused(reason, why)));
    flush();
    drop(why);
  }

  @Override
  void onExpired(String why) {
    turnAway(Reply.Reason.DENIED, why);
  }

  @Override
  public boolean keepsFrame(int length) {
    skippedLength = !hasEnded() && intake.beginFrame(length) ? 0 : length;
    return skippedLength == 0;
  }

  @Override
  public void onFrame(byte[] bytes, int length) {
    if (hasEnded()) {
      return;
    }
    intake.endFrame();
    long id = new Input(bytes, 0, length).readVarLong(); // A call starts with its number.
    intake.checkUnused(id);
    if (commit != null && commit.call != id) {
      throw new MalformedException("a call came between the pieces of a commit");
    }
    long allowance = intake.allowance() - Intake.OVERHEAD_BYTES;
    if (skippedLength > 0 || allowance < 0) {
      refuse(id, skippedLength);
      skippedLength = 0;
    } else {
      Input in = new Input(bytes, 0, length, allowance);
      try {
        deliver(terms.calls().decode(in), in.heapBytes());
      } catch (TooLargeException e) {
        refuse(id, e.neededBytes());
      }
    }
    if (commit == null) {
      arriving = false;
    } else {
      onPartialInput();
    }
  }

  /** Neither the logic nor the client can see that a call is on its way, so both are told. */
  @Override
  void onPartialInput() {
    long now = System.nanoTime();
    if (!arriving) {
      arriving = true;
      progressNanos = now;
      tell(Listener::onProgress);
    } else if (now - progressNanos >= PROGRESS_NANOS) {
      progressNanos = now;
      tell(Listener::onProgress);
      send(PROGRESS);
    }
  }

  @Override
  void onBacklogChange(long bytes) {
    clients.onBacklogChange(bytes);
    sentBytes += Math.max(0, -bytes);
    while (unsent.peek() instanceof Unsent(long endOffset, Claim credit)
        && endOffset <= sentBytes) {
      unsent.remove();
      credit.release();
      if (credit.isContended()) {
        traffic.runner.submit(() -> {}); // The logic grants credit in its next step.
      }
    }
  }

  @Override
  void onEnd() {
    clients.remove(this);
    traffic.runner.post(
        () -> {
          intake.close();
          clients.grantSoon();
          Objects.requireNonNull(listener).onClosed();
        });
  }

  private void deliver(Call call, long decodedBytes) {
    long heapBytes = decodedBytes + Intake.OVERHEAD_BYTES;
    if (call.request() instanceof Request.Unsupported(String why)) {
      refuseUnsupported(call.id(), why);
      return;
    } else if (commit != null && !(call.request() instanceof Request.CommitPiece)) {
      throw new MalformedException("a commit lacks some of its pieces");
    }
    switch (call.request()) {
      case Request.CommitHead head -> {
        intake.chargePiece(heapBytes);
        commit = new ArrivingCommit(call.id(), head);
      }
      case Request.CommitPiece piece when commit != null -> {
        intake.chargePiece(decodedBytes);
        if (commit.add(piece) instanceof Call whole) {
          commit = null;
          passOn(whole);
        }
      }
      case Request.CommitPiece _ -> {
        if (call.id() != refusedCall) {
          throw new MalformedException("a piece belongs to no commit");
        }
      }
      case Request.Open open when !clients.admits(this, open) -> {}
      case Request.Credit(long ticket, long bytes) -> {
        intake.advance(ticket, bytes, () -> send(new Answer(call.id(), null, Reply.DONE)));
        clients.grantSoon();
      }
      case Request.ReturnCredit(long ticket) -> {
        intake.takeBack(ticket);
        send(new Answer(call.id(), null, Reply.DONE));
      }
      case Request.Forget _, Request.Release _, Request.Await _ -> {
        Claim credit = intake.charge(heapBytes);
        tell(listener -> listener.onCall(call));
        traffic.runner.post(credit::release);
      }
      default -> {
        intake.chargePiece(heapBytes);
        passOn(call);
      }
    }
  }

  private void passOn(Call call) {
    intake.holdUntilAnswered(call.id());
    traffic.runner.calls.onCall(call.request());
    if (timedCall == 0 && call.request() instanceof Request.Commit) {
      timedCall = call.id();
      timedFromNanos = System.nanoTime();
    }
    tell(listener -> listener.onCall(call));
  }

  private void refuseUnsupported(long call, String why) {
    commit = null;
    refusedCall = call;
    intake.dropPieces();
    if (terms.offerHasRisen().getAsBoolean()) {
      send(new Answer(call, null, new Reply.Refused(Reply.Reason.UNAVAILABLE, why)));
      turnAway(Reply.Reason.UNAVAILABLE, "the client connects again, for a newer protocol");
    } else {
      String advice = why + " on every node, and then `keelson upgrade finish`";
      send(new Answer(call, null, new Reply.Refused(Reply.Reason.INVALID, advice)));
    }
  }

  private void refuse(long call, long neededBytes) {
    commit = null;
    refusedCall = call;
    boolean hopeless =
        intake.dropPieces() + neededBytes + Intake.OVERHEAD_BYTES > Intake.MAX_CALL_BYTES;
    if (!hopeless) {
      clients.onNoRoom();
    }
    Reply refusal =
        hopeless
            ? new Reply.Refused(
                Reply.Reason.LIMIT, "The request is larger than any that is allowed")
            : new Reply.Refused(
                Reply.Reason.OVERLOADED, "This node has no memory for more requests");
    send(new Answer(call, null, refusal));
  }

  private void tell(Consumer<Listener> event) {
    if (hasEnded()) {
      return;
    }
    traffic.runner.post(
        () -> {
          if (!closedByLogic) {
            event.accept(Objects.requireNonNull(listener));
          }
        });
  }
}
