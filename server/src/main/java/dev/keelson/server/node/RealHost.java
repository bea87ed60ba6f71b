package dev.keelson.server.node;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Batching;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.PeerSender;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.host.VoterNote;
import dev.keelson.server.node.disk.Disk;
import dev.keelson.server.node.disk.VoterNoteFile;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.loop.AgentRunner;
import dev.keelson.server.node.loop.Background;
import dev.keelson.server.node.loop.Scheduler;
import dev.keelson.server.node.loop.WakeDelay;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.node.net.Network;
import dev.keelson.server.node.web.ClusterHealth;
import dev.keelson.server.node.web.HttpConnection;
import dev.keelson.server.node.web.WebSession;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.WalRecord;
import io.netty.channel.Channel;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The host of a real node. Only its clocks may be used by any agent but the core. */
final class RealHost implements Host, Closeable {
  private static final long STATUS_CHECK_MICROS = 250_000;

  /** For a retired node to say that it is. */
  private static final long LAST_ANSWER_NANOS = 250_000_000;

  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Scheduler scheduler;
  private final AgentRunner core;
  private final Consumer<Throwable> halt;
  private final Network.Settings port;
  private final boolean usesTls;
  private final String advertised;
  private final long configuredDatabase;
  private final Path dataFolder;
  private final ClusterHealth health;
  private final Jvm jvm = new Jvm();
  private final WakeDelay wakeDelay;
  private final Optional<CertificateWatch> certificates;
  private final PredecessorWatch predecessors;
  private final Disk disk;
  private final @Nullable VoterNoteFile noteFile;
  private final Network network;
  private final PeerSender sender;
  private final ExecutorService readers;
  private final ExecutorService historyReaders;
  private final Map<Integer, String> addresses = new HashMap<>();
  private @Nullable NodeLogic logic;
  private boolean hasUnsubmitted;
  private boolean joined;
  private long nextStatusCheckMicros;
  private long portOpenedMicros = Long.MAX_VALUE;

  /** Opens the data folder. {@code halt} hears of other threads' fatal failures. */
  RealHost(
      Disk.Settings folder,
      @Nullable VoterNoteFile noteFile,
      Network.Settings port,
      Scheduler scheduler,
      Consumer<Throwable> halt)
      throws IOException {
    this.noteFile = noteFile;
    this.scheduler = scheduler;
    core = scheduler.runner(Agent.CORE);
    this.halt = halt;
    this.port = port;
    usesTls = port.tls() != null;
    advertised = port.advertise();
    configuredDatabase = folder.database();
    dataFolder = folder.folder();
    health = new ClusterHealth(port);
    predecessors = new PredecessorWatch(port);
    certificates =
        Optional.ofNullable(port.tls())
            .map(
                tls ->
                    new CertificateWatch(
                        tls::credentials,
                        InstantSource.system(),
                        LoggerFactory.getLogger(CertificateWatch.class)::warn));
    disk = Disk.open(folder, ticket -> core.submit(() -> logic().onDurable(ticket)), halt);
    network = new Network(port, scheduler, this::logic);
    sender = network.senderFor(Agent.CORE);
    readers = readingThreads("keelson-read-");
    historyReaders = readingThreads("keelson-history-");
    wakeDelay =
        new WakeDelay(
            Background.threads(Thread.ofPlatform().name("keelson-sleeper").daemon().factory()));
  }

  private static ExecutorService readingThreads(String name) {
    return Executors.newFixedThreadPool(
        Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16),
        Background.threads(Thread.ofPlatform().name(name, 1).daemon().factory()));
  }

  /** Has the logic recover from the disk, and then opens the port. */
  void start(BiFunction<Host, Recovered, NodeLogic> factory) throws IOException {
    logic = factory.apply(this, disk.recovered());
    core.start(logic);
    core.onHandOver(this::endIteration);
    scheduler.runner(Agent.SEQUENCER).start(logic.sequencer());
    List<? extends GatewayLogic> gateways = logic.gateways();
    for (int i = 0; i < gateways.size(); i++) {
      network.addGateway(scheduler.runner(i + 1), gateways.get(i), gateways.size());
    }
    NodeStatus status = logic.status();
    long database = status.identity() != 0 ? status.identity() : configuredDatabase;
    if (database != 0) {
      network.refuseIfCopy(database, addressIn(status));
    }
    refuseIfElsewhere(logic.addressIfAlone().orElse(advertised));
    warnIfMoved(addressIn(status));
    RevocationWatch.start(port, core, logic, dataFolder);
    network.listen(this::serveWeb);
    portOpenedMicros = nowMicros();
    certificates.ifPresent(watch -> watch.start(core));
  }

  private void warnIfMoved(String known) {
    if (!Addresses.canonical(known).equals(Addresses.canonical(advertised))) {
      LoggerFactory.getLogger(RealHost.class)
          .warn(
              "`advertise` is {}, but the last checkpoint has this node at {}. If it has moved, run `keelson move-nodes` unless you have",
              advertised,
              known);
    }
  }

  /** With no other voter to ignore it, a copy would serve whenever its original did not answer. */
  private void refuseIfElsewhere(String known) throws UnusableFolderException {
    if (!Addresses.canonical(known).equals(Addresses.canonical(advertised))) {
      throw new UnusableFolderException(
          ("its database has it at %s and not at %s, so this may be a copy."
                  + " If it is the only one, and has moved, set `advertise` to the former, start it, and run `keelson move-nodes`")
              .formatted(known, advertised));
    }
  }

  @Override
  public <T> Mailbox<T> mailbox(int agent, Consumer<T> receiver) {
    return scheduler.runner(agent).mailbox(receiver);
  }

  @Override
  public VoterNote voterNote() {
    return noteFile == null ? VoterNote.NONE : noteFile.read();
  }

  @Override
  public void keep(VoterNote note) {
    if (noteFile != null) {
      noteFile.write(note);
    }
  }

  @Override
  public void useVersion(FormatVersion cluster) {
    disk.useVersion(cluster);
    network.useVersion(cluster);
  }

  @Override
  public boolean prepareToRetire(long successor) {
    try {
      disk.prepareToRetire(successor);
      return true;
    } catch (IOException e) {
      LoggerFactory.getLogger(RealHost.class).error("Cannot prepare to retire: {}", e.toString());
      return false;
    }
  }

  @Override
  public boolean retire() {
    try {
      UnusableFolderException reason = disk.retire();
      core.schedule(() -> halt.accept(reason), LAST_ANSWER_NANOS);
      return true;
    } catch (IOException e) {
      LoggerFactory.getLogger(RealHost.class).error("Cannot retire this node: {}", e.toString());
      return false;
    }
  }

  @Override
  public void quarantine(String why) {
    try {
      disk.quarantine(why);
    } catch (IOException e) {
      LoggerFactory.getLogger(RealHost.class)
          .error("Cannot mark the data folder: {}", e.toString());
    }
    halt.accept(new UnusableFolderException(why));
  }

  @Override
  public long nowMicros() {
    return scheduler.clock().nowMicros();
  }

  @Override
  public long wallMillis() {
    return WallClock.millis();
  }

  @Override
  public HistoryStore history() {
    return disk.history();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void send(int node, PeerMessage message) {
    sender.send(node, message);
  }

  @Override
  public PeerSender senderFor(int agent) {
    return network.senderFor(agent);
  }

  @Override
  public void locate(int node, String address) {
    network.locate(node, address);
    addresses.put(node, address);
  }

  @Override
  public long append(WalRecord record) {
    hasUnsubmitted = true;
    if (record instanceof WalRecord.Entries && scheduler.hasManyCommits()) {
      scheduler.syncs().force();
    }
    return disk.append(record);
  }

  @Override
  public long syncIntervalMicros() {
    return scheduler.hasManyCommits() ? scheduler.syncs().intervalMicros() : 0;
  }

  @Override
  public long logBacklogBytes() {
    return disk.logBacklogBytes();
  }

  @Override
  public void checkpoint(Checkpoint checkpoint, Consumer<StoredObjects> done) {
    hasUnsubmitted = true;
    disk.checkpoint(checkpoint, storeSnapshot -> core.submit(() -> done.accept(storeSnapshot)));
  }

  @Override
  public void hurryCheckpoint() {
    disk.hurryCheckpoint();
  }

  @Override
  public <T> void read(Supplier<T> work, Consumer<T> then) {
    runOn(readers, work, then);
  }

  @Override
  public <T> void runOnHistoryThread(Supplier<T> work, Consumer<T> then) {
    runOn(historyReaders, work, then);
  }

  private <T> void runOn(ExecutorService threads, Supplier<T> work, Consumer<T> then) {
    Background.execute(
        threads,
        () -> {
          T result = work.get();
          core.submit(() -> then.accept(result));
        });
  }

  /** A node without a file of settings lies within a program, such as a test, and does not wait. */
  @Override
  public boolean awaitsSuccessorsCall() {
    return noteFile != null
        && nowMicros() - portOpenedMicros
            < TimeUnit.MICROSECONDS.convert(PredecessorWatch.TIME_TO_BE_CALLED);
  }

  @Override
  public boolean usesTls() {
    return usesTls;
  }

  @Override
  public boolean diskIsFull() {
    return disk.space().isFull();
  }

  @Override
  public DiskSpace diskSpace() {
    return disk.space();
  }

  @Override
  public long storedBytes(int shard) {
    return disk.storedBytes(shard);
  }

  @Override
  public long copyBytes(int shard) {
    return disk.copyBytes(shard);
  }

  @Override
  public void measureCopies(boolean exactly) {
    disk.measureCopies(exactly);
  }

  @Override
  public int cpuPercent() {
    return Math.max(scheduler.mainLoadPercent(), jvm.cpuPercent());
  }

  @Override
  public long wakeDelayMicros() {
    return wakeDelay.takeMicros();
  }

  @Override
  public long bytesPerSecond() {
    return network.bytesPerSecond();
  }

  @Override
  public int resentPerMille() {
    return network.resentPerMille();
  }

  @Override
  public List<Measure> counters() {
    return Stream.of(scheduler.counters(), network.counters(), disk.counters(), jvm.counters())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public List<Measure> gauges() {
    return Stream.of(
            scheduler.gauges(),
            network.gauges(),
            network.brokenBulkLinks(logic().members()),
            disk.gauges(),
            jvm.gauges(),
            predecessors.gauges(certificates.filter(CertificateWatch::namesNoDatabase).isPresent()),
            certificates.map(CertificateWatch::gauges).orElse(List.of()))
        .flatMap(List::stream)
        .toList();
  }

  /** Stops as a crash would, except that every thread, socket and file is freed. */
  @Override
  public void close() throws IOException {
    try (disk;
        wakeDelay;
        readers;
        historyReaders) {

      predecessors.stop();
      network.close();
      scheduler.stop();
      readers.shutdownNow();
      historyReaders.shutdownNow();
    }
  }

  boolean isLeader() {
    return logic().isLeader();
  }

  long commitNumber() {
    return logic().commitNumber();
  }

  /** See {@link NodeLogic#prepareToStop}. */
  boolean prepareToStop() {
    return logic().prepareToStop();
  }

  private void endIteration() {
    Batching.Pace syncs = scheduler.syncs();
    if (hasUnsubmitted && nowMicros() >= syncs.dueMicros()) {
      hasUnsubmitted = false;
      syncs.begin(nowMicros());
      disk.endStep();
    } else if (hasUnsubmitted) {
      core.wakeBy(syncs.dueMicros());
    }

    checkStatus();
  }

  private void serveWeb(Channel channel, Principal principal) {
    HttpConnection.serve(
        channel,
        usesTls,
        () -> new WebSession(scheduler.runner(1), logic().gateways().getFirst(), principal),
        health);
  }

  /** See {@link Disk#damagedIndex}. For any thread. */
  @Nullable UnusableFolderException damagedIndex() {
    return disk.damagedIndex();
  }

  private NodeLogic logic() {
    return Objects.requireNonNull(logic);
  }

  private void checkStatus() {
    if (nowMicros() >= nextStatusCheckMicros) {
      nextStatusCheckMicros = nowMicros() + STATUS_CHECK_MICROS;
      if (!joined) {
        noteIdentity(logic().status());
      }
      disk.setOnlyCopy(logic().lacksRedundancy());
      predecessors.update(logic().predecessors());
      List<Integer> members = logic().members();
      network.watch(members);
      disk.setPeers(
          members.stream()
              .filter(member -> member != port.node())
              .map(addresses::get)
              .filter(Objects::nonNull)
              .toList());
    }
  }

  /** A node that starts with an empty folder learns its database's identity from the others. */
  private void noteIdentity(NodeStatus status) {
    if (status.identity() != 0) {
      joined = true;
      disk.joined(status.identity());
      network.haltIfCopy(status.identity(), addressIn(status), halt);
    }
  }

  /** Where the cluster knows this node, which the settings of a copy may not say. */
  private String addressIn(NodeStatus status) {
    return status.everyMember().stream()
        .filter(member -> member.node() == status.node())
        .map(NodeStatus.Member::address)
        .findFirst()
        .orElse(advertised);
  }
}
