package dev.keelson.torture.mirror;

import dev.keelson.cli.console.Waiting;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.TakeOver;
import dev.keelson.torture.fault.Network.Effect;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * Cuts the link to the second site until the leader's log has passed the mirrors, and destroys the
 * main site while they catch up. The site that takes over must have all history and baselines up to
 * the commit that it goes on from.
 */
public final class LongOutageDrill {
  /** With their messages they fill more than the 8 MiB of log that these nodes keep. */
  private static final int OUTAGE_COMMITS = 12_000;

  private static final int DRAWINGS = 1000;
  private static final int DRAWING_BYTES = 4000;
  private static final int BASELINES_IN_OUTAGE = 4;
  private static final int LINK_BYTES_PER_MILLI = 4000;
  private static final int PAST_READS = 100;

  /** Long enough for the horizon to rise past a hole. */
  private static final Duration SETTLING = Duration.ofSeconds(15);

  /** When the main site is destroyed. A brief one may be missed, and then the next is taken. */
  private enum Moment {
    FIRST_MIRROR_COPIES_OBJECTS,
    FIRST_MIRROR_FETCHES_HISTORY,
    OTHERS_COPY_OBJECTS,
    OTHERS_FETCH_HISTORY,
    ALL_HAVE_CAUGHT_UP
  }

  private record Kept(String name, long commit, int digest, long namedBy) {}

  private final Sites sites;
  private final List<Kept> baselines = new ArrayList<>();
  private long[] drawings = {};

  private LongOutageDrill(Sites sites) {
    this.sites = sites;
  }

  /** Returns what went wrong. The seed gives the moment, and whether the mirrors restart then. */
  public static List<String> run(Path folder, long seed, PrintWriter log)
      throws IOException, InterruptedException {
    int moments = Moment.values().length;
    Moment moment = Moment.values()[Math.floorMod(seed, moments)];
    boolean restarts = Math.floorMod(seed, 2 * moments) >= moments;
    return Sites.run(folder, seed, log, sites -> new LongOutageDrill(sites).run(moment, restarts));
  }

  private void run(Moment moment, boolean restarts) throws InterruptedException {
    sites.addMirrors();
    long outageEnd = sufferOutage();
    try (var _ =
        sites.network.disturb(sites::crossesLink, new Effect.Narrow(LINK_BYTES_PER_MILLI))) {
      awaitMoment(moment, outageEnd);
      sites.demandNoFailedCall();
      var _ = sites.destroyYard();
    }
    if (restarts) {
      sites.far.forEach(sites.cluster::kill);
      sites.far.forEach(sites.cluster::start);
      Sites.await("the mirrors to start", () -> statuses().size() == sites.far.size());
    }
    sites.log.print(Sites.demand(0, "take-over", "--accept-loss", sites.clusterOption(sites.far)));
    sites.awaitCommitsAtFarSite();
    Thread.sleep(SETTLING);
    TakeOver takeOver = sites.lastTakeOver();
    auditPast(takeOver.lastKept());
    sites.audit(takeOver, sites.far);
  }

  /** Returns the last commit of the outage. */
  private long sufferOutage() {
    try (Database database = Database.connect(sites.optionsFor(sites.yard))) {
      drawings =
          database.update(
              tx -> LongStream.range(0, DRAWINGS).map(_ -> tx.create(newDrawing())).toArray());
      keepBaseline(database);
      database.awaitSecondSite(redraw(database));
      try (var _ = sites.network.disturb(sites::crossesLink, new Effect.Drop())) {
        for (int i = 1; i <= OUTAGE_COMMITS; i++) {
          redraw(database);
          if (i % (OUTAGE_COMMITS / BASELINES_IN_OUTAGE) == 0) {
            keepBaseline(database);
          }
        }
        return redraw(database);
      }
    }
  }

  private long redraw(Database database) {
    return database.write(
        tx -> {
          tx.setMessage("x".repeat(Limits.MESSAGE_CHARS));
          tx.overwrite(drawings[sites.random.nextInt(DRAWINGS)], newDrawing());
        });
  }

  private byte[] newDrawing() {
    byte[] drawing = new byte[DRAWING_BYTES];
    sites.random.nextBytes(drawing);
    return drawing;
  }

  private void keepBaseline(Database database) {
    try (Snapshot now = database.snapshot()) {
      String name = "baseline-" + baselines.size();
      database.history().keep(name, now.commitNumber());
      baselines.add(new Kept(name, now.commitNumber(), digestOf(now), redraw(database)));
    }
  }

  private int digestOf(View view) {
    long[] ids =
        LongStream.concat(LongStream.of(sites.accounts), LongStream.of(drawings)).toArray();
    return Arrays.deepHashCode(view.getMany(ids).toArray());
  }

  private void awaitMoment(Moment wanted, long outageEnd) {
    Instant mended = Instant.now();
    for (Moment next : Moment.values()) {
      if (next.compareTo(wanted) <= 0) {
        if (!Waiting.until(Sites.PATIENCE.multipliedBy(2), () -> hasCome(next, outageEnd))) {
          sites.violations.add("The mirrors never came as far as " + next);
        }
        sites.log.printf(
            "long outage: after %d ms, %s%n",
            Duration.between(mended, Instant.now()).toMillis(),
            next.name().toLowerCase(Locale.ROOT).replace('_', ' '));
      }
    }
    statuses()
        .forEach(
            one ->
                sites.log.printf(
                    "long outage: node %d is at commit %d %s%n",
                    one.node(), one.commitNumber(), one.waiting()));
  }

  private boolean hasCome(Moment moment, long outageEnd) {
    List<NodeStatus> ahead =
        statuses().stream().filter(one -> one.commitNumber() >= outageEnd).toList();
    long withObjects =
        ahead.stream()
            .filter(one -> one.waiting().stream().allMatch(what -> what.contains("history")))
            .count();
    return switch (moment) {
      case FIRST_MIRROR_COPIES_OBJECTS -> !ahead.isEmpty();
      case FIRST_MIRROR_FETCHES_HISTORY -> withObjects > 0;
      case OTHERS_COPY_OBJECTS -> ahead.size() == sites.far.size();
      case OTHERS_FETCH_HISTORY -> withObjects > 1;
      case ALL_HAVE_CAUGHT_UP ->
          ahead.stream().filter(one -> one.waiting().isEmpty()).count() == sites.far.size();
    };
  }

  /** Of the mirrors that answer. */
  private List<NodeStatus> statuses() {
    List<NodeStatus> all = new ArrayList<>();
    try (AdminClient admin = AdminClient.connect(sites.optionsFor(sites.far))) {
      for (int node : sites.far) {
        try {
          all.add(admin.status(sites.cluster.listenAddress(node)));
        } catch (KeelsonException starting) {
          // It is asked again.
        }
      }
    }
    return all;
  }

  private void auditPast(long lastKept) {
    try (Database database = Database.connect(sites.optionsFor(sites.far))) {
      if (database.history().oldest() > 0) {
        sites.violations.add("The history begins at commit " + database.history().oldest());
      }
      long read = 0;
      for (Kept kept : baselines) {
        if (database.history().baseline(kept.name).isEmpty()) {
          if (kept.namedBy <= lastKept) {
            sites.violations.add("The site lacks " + kept);
          }
          continue;
        }
        try (Snapshot past = database.history().asOf(kept.commit)) {
          read++;
          if (digestOf(past) != kept.digest) {
            sites.violations.add("The site has other values for " + kept);
          }
        }
      }
      List<Teller.Transfer> survivors =
          sites.transfers().filter(one -> one.commit() <= lastKept).toList();
      for (int i = 0; i < PAST_READS; i++) {
        Teller.Transfer transfer = survivors.get(sites.random.nextInt(survivors.size()));
        try (Snapshot past = database.history().asOf(transfer.commit())) {
          if (!(past.get(transfer.from()) instanceof byte[] value)
              || Teller.tokenOf(value) != transfer.token()) {
            sites.violations.add("The history does not show " + transfer);
          }
        }
      }
      sites.log.printf(
          "long outage: %d baselines and %d past commits were read%n", read, PAST_READS);
    }
  }
}
