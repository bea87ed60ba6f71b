package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.Outcome;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Watch;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network.Cut;
import dev.keelson.simulation.world.Tap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which other systems have failed. All times are simulated. */
class ScenarioTest {
  @ParameterizedTest
  @ValueSource(classes = {PeerMessage.Decide.class, PeerMessage.Appended.class})
  void changesFlowOnWhenACommitDiesJustBeforeOrAfterItIsOrdered(Class<? extends PeerMessage> lost) {
    Scene scene = new Scene();
    Machine doomed = scene.followers().getFirst();
    User victim = scene.connect(doomed);
    User writer = scene.connect(scene.leader());
    User watcher = scene.connect(scene.followers().getLast());
    long[] ids = writer.create(2);
    victim.increment(ids[0]);
    List<Watch.Change> told = new ArrayList<>();
    watcher.call(db -> db.watch(ids, told::addAll));

    scene.loseNext(
        lost,
        () -> {
          doomed.crash();
          victim.workstation.crash();
        });
    victim.startIncrement(ids[0]);
    scene.await("crash", () -> !doomed.isUp());
    long last = LongStream.range(0, 20).map(_ -> writer.increment(ids[1])).max().orElseThrow();
    scene.world.run(300 * MILLIS);

    assertThat(told.getLast().version()).isEqualTo(last);
    assertThat(watcher.read(ids[0])).isEqualTo(lost == PeerMessage.Decide.class ? 1 : 2);
    scene.await("expiry of staged writes", () -> scene.total("staged_bytes") == 0);
  }

  @Test
  void everyHolderLearnsOfWritesWhenTheTableOfHoldersIsFull() {
    Scene scene = new Scene(16);
    User writer = scene.connect(scene.leader());
    long[] ids = writer.create(600);
    List<User> holders = Stream.generate(() -> scene.connect(scene.leader())).limit(8).toList();
    holders.forEach(holder -> holder.call(db -> db.read(view -> view.getMany(ids))));
    assertThat(scene.total("pages_not_tracked")).isPositive();

    for (int i = 0; i < ids.length; i += 25) {
      writer.increment(ids[i]);
      for (User holder : holders) {
        assertThat(holder.read(ids[i])).isEqualTo(1);
      }
    }
  }

  @Test
  void commitsGoOnWhileTheLeaderIsStuckInFsync() {
    Scene scene = new Scene();
    User user = scene.connect(scene.leader(), Duration.ofSeconds(1));
    long id = user.create(1)[0];
    scene.leader().setDiskStuck(true);
    for (int i = 0; i < 20; i++) {
      user.increment(id);
      scene.world.run(200 * MILLIS);
    }
    assertThat(user.read(id)).isEqualTo(20);
  }

  @Test
  void aLeaderReplacedWhileStuckInFsyncGrantsAndAnswersNothing() {
    Scene scene = new Scene();
    Machine old = scene.leader();
    List<Machine> others = scene.followers();
    User writer = scene.connect(others.getFirst());
    long id = writer.create(1)[0];
    Probe probe = scene.open(old);
    long client = ((Reply.Registered) scene.ask(probe, new Request.Register())).client();
    List<Reply> replies = new ArrayList<>();

    old.setDiskStuck(true);
    scene.strandLeader();
    long replaced = writer.increment(id);
    assertThat(old.status().leader()).isEqualTo(old.id());
    ObjectSet object = ObjectSet.of(id);
    List<Write> write = List.of(new Write(id, Write.Kind.PUT, new byte[] {9}));
    probe.send(Request.Sync.PLAIN, replies::add);
    probe.send(new Request.Inspect(id), replies::add);
    probe.send(new Request.Lock(client, 1, object, Reply.Stamp.NONE), replies::add);
    probe.send(
        new Request.Commit(
            new TxId(client, 0, 1), replaced - 1, object, write, 0, client, new long[0]),
        replies::add);
    scene.world.run(10 * MILLIS);
    old.program().thaw();
    scene.world.run(3 * SECONDS);
    old.setDiskStuck(false);
    scene.cluster.network().mendAll();
    scene.await("rejoining", () -> old.status().commitNumber() == replaced);

    assertThat(replies).allMatch(Reply.Refused.class::isInstance);
    assertThat(writer.<Optional<String>>call(db -> db.lockHolder(id))).isEmpty();
    assertThat(scene.connect(old).read(id)).isEqualTo(1);
  }

  @Test
  void aWipedNodeDoesNotCountByCatchingUpWithADeposedLeader() {
    Scene scene = new Scene();
    Machine old = scene.leader();
    Machine keeper = scene.followers().getFirst();
    Machine wiped = scene.followers().getLast();
    User writer = scene.connect(keeper);
    long id = writer.create(1)[0];
    scene.strandLeader();
    writer.increment(id);

    wiped.replaceDisk(new Disk());
    scene.cluster.network().mendAll();
    scene.cut(keeper, old);
    scene.cut(keeper, wiped);
    wiped.start();
    old.program().thaw();
    List<Reply> replies = new ArrayList<>();
    new Probe(scene.cluster.addWorkstation(), old, "probe")
        .send(new Request.Open(0, 0, 0), replies::add);
    scene.world.run(3 * SECONDS);

    assertThat(wiped.status().identity()).isNotZero();
    assertThat(replies).isEmpty();
    scene.cluster.network().mendAll();
    assertThat(scene.connect(wiped).read(id)).isEqualTo(1);
  }

  @Test
  void aCommitStillInFlightNeverAppliesOnceReportedAborted() {
    Scene scene = new Scene();
    Machine leader = scene.leader();
    Machine gateway = scene.followers().getFirst();
    User user = scene.connect(gateway, Duration.ofMillis(100));
    User other = scene.connect(leader);
    long id = user.create(1)[0];
    List<Reply> commitResults = new ArrayList<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (message instanceof PeerMessage.Decide) {
              scene.cluster.network().cut(from, to, Cut.STALLS);
            } else if (message instanceof PeerMessage.CommitResult commitResult
                && to == gateway.id()) {
              commitResults.add(commitResult.reply());
            }
            return true;
          }
        });

    InDoubtException doubt = catchThrowableOfType(InDoubtException.class, () -> user.increment(id));
    assertThat(other.<Outcome>call(db -> db.resolve(doubt.transactionId())))
        .isEqualTo(new Outcome.Aborted());
    assertThat(commitResults).isEmpty();
    scene.cluster.network().mendAll();
    scene.await("commit result on the late request", () -> !commitResults.isEmpty());

    assertThat(commitResults).containsOnly(new Reply.Fenced());
    assertThat(other.read(id)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostAcknowledgementMeansOneApplicationAndTheRealNumber(boolean clientNotices) {
    Scene scene = new Scene();
    User user = scene.connect(scene.followers().getFirst());
    long id = user.create(1)[0];
    List<Reply> commits = scene.repliesTo(Request.Commit.class);
    List<Reply> resolutions = scene.repliesTo(Request.Resolve.class);
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onAnswer(Connection connection, Request request, Answer answer) {
            if (request instanceof Request.Commit && clientNotices) {
              connection.reset();
            } else if (request instanceof Request.Commit) {
              connection.loseAnswers();
            }
          }
        });

    long number = user.increment(id);

    assertThat(commits).containsExactly(new Reply.Committed(number));
    assertThat(resolutions).containsExactly(new Reply.Committed(number));
    assertThat(user.read(id)).isEqualTo(1);
    assertThat(user.<Long>call(db -> db.read(view -> view.version(id)))).isEqualTo(number);
  }

  @Test
  void aRequestThatOutlivesItsStagedWritesIsRefused() {
    Scene scene = new Scene();
    Machine leader = scene.leader();
    Machine gateway = scene.followers().getFirst();
    User user = scene.connect(gateway);
    User other = scene.connect(leader);
    long id = user.create(1)[0];
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (message instanceof PeerMessage.Decide) {
              scene.cluster.network().cut(from, to, Cut.STALLS);
              scene.world.after(0, gateway::crash);
              scene.world.after(0, user.workstation::crash);
            }
            return true;
          }
        });

    user.startIncrement(id);
    scene.await("crash", () -> !gateway.isUp());
    assertThat(scene.total("staged_bytes")).isPositive();
    scene.await("expiry of staged writes", () -> scene.total("staged_bytes") == 0);
    scene.cluster.network().mendAll();
    scene.world.run(SECONDS);

    assertThat(other.read(id)).isZero();
  }

  @Test
  void decisionsAreKeptUntilAMajorityHasCheckpointedThem() {
    Scene scene = new Scene();
    Machine only = scene.leader();
    User user = scene.connect(only);
    long id = user.create(1)[0];
    user.increment(id);
    scene.followers().forEach(machine -> machine.setDiskFull(true));
    scene.world.run(5 * SECONDS);
    assertThat(scene.cluster.machines())
        .filteredOn(machine -> !machine.disk().objects(Ids.shard(id)).isEmpty())
        .containsExactly(only);
    assertThat(scene.cluster.machines())
        .allMatch(machine -> machine.measure("unsettled_batches") > 0);

    only.replaceDisk(new Disk());
    for (Machine machine : scene.cluster.machines()) {
      machine.crash();
      machine.setDiskFull(false);
      machine.start();
    }

    assertThat(scene.connect(only).read(id)).isEqualTo(1);
  }

  @Test
  void reformingReachesAnEmptyVoterThatNoCheckpointNames() {
    Scene scene = new Scene();
    for (int i = 0; i < 2; i++) {
      Machine added = scene.cluster.addMachine();
      // No checkpoint is stored from now on.
      scene.cluster.machines().forEach(machine -> machine.setDiskFull(true));
      added.start();
      scene.order(
          scene.cluster.machine(1), new Request.Admin.AddNode(added.id(), added.address(), ""));
      scene.world.run(SECONDS);
    }
    scene.await(
        "five voters",
        () ->
            scene.leader().status().members().stream().filter(NodeStatus.Member::voter).count()
                == 5);
    scene.world.run(100 * MILLIS);

    scene.cluster.machine(5).replaceDisk(new Disk());
    scene.cluster.machines().forEach(Machine::crash);
    for (int node = 1; node <= 5; node++) {
      scene.cluster.machine(node).setDiskFull(false);
      scene.cluster.machine(node).start();
    }
    scene.world.run(2 * SECONDS);

    assertThat(scene.cluster.machine(5).status().identity()).isNotZero();
  }

  @Test
  void aClientOutlivesEveryNodeThatItKnew() {
    Scene scene = new Scene();
    User user = scene.connect(scene.cluster.machine(1));
    long id = user.create(1)[0];
    List<Machine> old = scene.cluster.machines();
    for (Machine leaving : old.reversed()) {
      Machine added = scene.cluster.addMachine();
      added.start();
      scene.order(
          scene.cluster.machine(1), new Request.Admin.AddNode(added.id(), added.address(), ""));
      scene.order(added, new Request.Admin.DrainNode(leaving.id()));
      scene.await(
          "drain",
          () ->
              added.status().members().size() == 3
                  && added.status().members().stream()
                      .noneMatch(member -> member.node() == leaving.id()));
      leaving.crash();
    }

    user.increment(id);
    assertThat(user.read(id)).isEqualTo(1);
  }

  @Test
  void aNodeThatRestartsGetsItsShareOfWorkstationsBack() {
    Scene scene = new Scene();
    List<String> all = scene.cluster.machines().stream().map(Machine::address).toList();
    Machine restarted = scene.followers().getFirst();
    for (int i = 0; i < 90; i++) {
      scene.connect(restarted, _ -> ClientOptions.of(all.toArray(String[]::new)));
    }
    restarted.crash();
    scene.world.run(5 * SECONDS);
    restarted.start();
    assertThat(scene.total("sessions")).isEqualTo(90);
    scene.world.run(30 * SECONDS);
    assertThat(restarted.measure("sessions")).isBetween(20L, 35L);
    long moves = scene.total("sessions_referred");
    scene.world.run(10 * SECONDS);
    assertThat(scene.total("sessions_referred")).isEqualTo(moves);
  }

  @Test
  void aFloodOfCallsIsRefusedPastTheBound() {
    Scene scene = new Scene();
    Probe probe = new Probe(scene.cluster.addWorkstation(), scene.leader(), "flood");
    List<Reply> replies = new ArrayList<>();
    int calls = 2 * Limits.CALLS_IN_FLIGHT;
    probe.send(
        new Request.Open(0, 0, 0),
        _ -> IntStream.range(0, calls).forEach(_ -> probe.send(Request.Sync.PLAIN, replies::add)));
    scene.await("answers", () -> replies.size() == calls);

    assertThat(replies.stream().filter(Reply.Synced.class::isInstance).count())
        .isBetween((long) Limits.CALLS_IN_FLIGHT, calls - 1L);
  }

  @Test
  void undecidedWritesAreRefusedPastTheBound() {
    Scene scene = new Scene();
    Machine leader = scene.leader();
    Machine gateway = scene.followers().getFirst();
    long id = scene.connect(leader).create(1)[0];
    long bound = scene.cluster.tuning().stagedBytes();
    byte[] value = new byte[(int) bound / 3];
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(message instanceof PeerMessage.Decide
                || message instanceof PeerMessage.Unstage);
          }
        });

    // A bare session, since a client would change gateways, and each clears its own replica.
    Probe probe = scene.open(gateway);
    long client = ((Reply.Registered) scene.ask(probe, new Request.Register())).client();
    long snapshot = gateway.status().commitNumber();
    List<Write> write = List.of(new Write(id, Write.Kind.PUT, value));
    List<Reason> refusals = new ArrayList<>();
    for (int serial = 1; serial <= 4; serial++) {
      TxId tx = new TxId(client, 0, serial);
      var commit = new Request.Commit(tx, snapshot, ObjectSet.of(id), write, 0, 0, new long[0]);
      refusals.add(((Reply.Refused) scene.ask(probe, commit)).reason());
    }
    assertThat(refusals)
        .containsExactly(
            Reason.UNAVAILABLE, Reason.UNAVAILABLE, Reason.UNAVAILABLE, Reason.OVERLOADED);

    User user = scene.connect(gateway, Duration.ofSeconds(10));
    assertThatThrownBy(() -> user.call(db -> db.write(tx -> tx.put(id, value))))
        .isInstanceOf(OverloadedException.class);
    for (Machine replica : List.of(leader, scene.followers().getLast())) {
      assertThat(replica.measure("staged_bytes")).isBetween(bound, bound + value.length);
    }
  }

  @Test
  void aReplicaThatFallsBehindALoadKeepsFewOfItsIds() {
    Scene scene = new Scene();
    Machine slow = scene.followers().getFirst();
    boolean[] starved = {true};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(starved[0] && to == slow.id())
                || !(message instanceof PeerMessage.Stage
                    || message instanceof PeerMessage.ReadResult);
          }
        });
    User loader = scene.connect(scene.leader());
    long[] ids = {};
    for (int batch = 0; batch < 40; batch++) {
      ids =
          loader.call(
              db ->
                  db.update(
                      tx -> LongStream.range(0, 2000).map(_ -> tx.create(new byte[1])).toArray()));
      scene.world.run(SECONDS);
      assertThat(slow.measure("unapplied_decisions")).isLessThan(20);
    }

    starved[0] = false;
    scene.await(
        "catching up",
        () -> slow.status().waiting().isEmpty() && slow.measure("unapplied_decisions") == 0);
    assertThat(scene.connect(slow).read(ids[0])).isZero();
  }

  @Test
  void aTransactionFetchesEachPageOnceEvenWithoutACache() {
    Scene scene = new Scene();
    long[] ids = scene.connect(scene.leader()).create(10);
    User user = scene.connect(scene.leader(), options -> options.withCacheBytes(0));
    List<Reply> fetches = scene.repliesTo(Request.Fetch.class);
    user.call(
        db ->
            db.write(
                tx -> {
                  for (int i = 0; i < 1000; i++) {
                    long id = ids[i % ids.length];
                    tx.create(tx.get(id), id);
                  }
                }));
    assertThat(fetches).hasSize(ids.length);
  }

  @Test
  void clientsThatReadAndVanishLeaveNothingBehind() {
    Scene scene = new Scene();
    scene.cluster.limitHistory(1000, 1 << 20);
    scene.world.run(10 * SECONDS);
    User writer = scene.connect(scene.leader());
    long[] ids = writer.create(40);
    List<User> readers = new ArrayList<>();
    for (long id : ids) {
      readers.add(scene.connect(scene.world.pick(scene.cluster.machines())));
      readers.getLast().call(db -> db.snapshot().getMany(ids));
      writer.increment(id);
    }
    scene.world.run(5 * SECONDS);
    List<String> gauges =
        List.of("sessions", "interest_bytes", "pinned_snapshots", "history_disk_bytes");
    assertThat(gauges).allMatch(gauge -> scene.total(gauge) > 0);

    readers.add(writer);
    readers.forEach(reader -> reader.workstation.program().freeze());
    scene.world.run(11 * SECONDS + 100 * MILLIS);
    assertThat(scene.total("sessions")).isZero();
    assertThat(scene.total("interest_bytes")).isZero();
    scene.world.run(scene.cluster.tuning().deadNodeMicros() + SECONDS);
    assertThat(gauges).allMatch(gauge -> scene.total(gauge) == 0);
    assertThat(scene.total("history_bytes")).isZero();
  }

  @Test
  void aSnapshotOutlastsItsClientsSleep() {
    Scene scene = new Scene();
    scene.cluster.limitHistory(1000, 1 << 20);
    scene.world.run(10 * SECONDS);
    User writer = scene.connect(scene.leader());
    long[] ids = writer.create(10);
    byte[] before = writer.call(db -> db.read(view -> view.get(ids[0])));
    User sleeper = scene.connect(scene.leader());
    var snapshot = sleeper.call(db -> db.snapshot());
    scene.world.run(5 * SECONDS);
    sleeper.workstation.program().freeze();
    for (int second = 0; second < 45; second++) {
      writer.increment(ids[0]);
      scene.world.run(SECONDS);
    }
    sleeper.workstation.program().thaw();
    assertThat(sleeper.<byte[]>call(db -> snapshot.get(ids[0]))).isEqualTo(before);
  }
}
