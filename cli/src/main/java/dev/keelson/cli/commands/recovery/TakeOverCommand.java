package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.client.internal.TakeOverRun;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.MirrorState;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TakeOver;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "take-over",
    description = "Have the second site go on without the main site, which is lost.",
    footer =
        """

        Give the addresses of the second site's nodes as --cluster. Without --accept-loss it only
        says what it knows of the loss. It refuses while a quorum of the main site answers. If it
        is interrupted, run it again. It repeats the revocations and withdrawals that --folder notes.

        Make sure that the main site is down, and not just cut off. Otherwise it goes on taking
        commits, which are lost, until one of its nodes meets one of the second site.""")
public final class TakeOverCommand extends Subcommand {
  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;

  @Option(
      names = "--accept-loss",
      description = "Go ahead, and lose the commits that only the main site has.")
  boolean acceptsLoss;

  @Option(
      names = "--gone",
      split = ",",
      paramLabel = "NODE",
      description = "Mirrors to do without, although they may have confirmed more than the others.")
  List<Integer> gone = List.of();

  @Override
  public Integer call() throws IOException {
    ClientOptions cluster = connection.clientOptions();
    TakeOverNotes notes = new TakeOverNotes(folder.get(), cluster.credentials(), out());
    try (AdminClient admin = AdminClient.connect(cluster)) {
      TakeOverRun run = admin.takeOver();
      run.declareGone(gone);
      switch (run.plan()) {
        case TakeOverPlan.Objection(String why) ->
            throw new CommandException(why + " Nothing was done.");
        case TakeOverPlan.AlreadyMain(long takeOvers) when takeOvers == 0 ->
            throw new CommandException(
                "Only nodes of the main site answer. Give the second site's addresses as --cluster.");
        case TakeOverPlan.AlreadyMain _ -> out().println("These nodes are the main site already.");
        case TakeOverPlan.Possible plan -> {
          if (acceptsLoss) {
            notes.announce(plan.nodes().getFirst().database(), run);
          }
          carryOut(run, plan);
          cluster = connection.clientOptionsFor(run.addressesOf(plan.nodes()));
        }
      }
    }
    report(cluster, notes);
    return 0;
  }

  private void carryOut(TakeOverRun run, TakeOverPlan.Possible plan) {
    if (plan instanceof TakeOverPlan.Ready ready) {
      describe(ready);
    } else {
      out().println("An earlier take-over is unfinished.");
    }
    if (!acceptsLoss) {
      throw new CommandException("Nothing was done. To go ahead, give --accept-loss.");
    } else if (run.carryOut(plan) instanceof TakeOverPlan.Objection(String why)) {
      throw new CommandException(why + " The take-over is unfinished. Run it again.");
    }
  }

  private void describe(TakeOverPlan.Ready plan) {
    MirrorState.Held held = plan.candidate().held();
    out()
        .printf(
            "The second site has everything through commit %d%s.%n",
            held.commit(),
            held.datedMillis() == CommitRecord.UNDATED
                ? ""
                : ", as of " + Instant.ofEpochMilli(held.datedMillis()));
    out()
        .printf(
            "It has heard of %d later commits, which it has not fully copied. They will be lost.%n",
            plan.seenCommit() - held.commit());
    out()
        .printf(
            "It has not heard the main site for at least %d s. Whatever that has done since will be lost too.%n",
            plan.quietMillis() / 1000);
    for (Request.Admin.Address member : plan.candidate().site()) {
      if (plan.nodes().stream().noneMatch(one -> one.node() == member.node())) {
        out()
            .printf(
                "Node %d takes no part. Keep its data folder. It joins later, or halts if it has later commits.%n",
                member.node());
      }
    }
    if (!plan.witnesses().isEmpty()) {
      out()
          .println(
              "Reads will work, but commits wait until most replicas of every shard are back. So start each node that halts with an empty data folder.");
    }
  }

  /** Only a node of the new main site opens a session, and then only with a quorum. */
  private void report(ClientOptions cluster, TakeOverNotes notes) throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster).ofEitherKind()) {
      List<TakeOver> all = admin.takeOvers();
      if (all.isEmpty()) {
        throw new CommandException("The old main site answers again. Stop it, and run this again.");
      }
      notes.repeat(admin);
      notes.noteLeap(admin.describe().identity(), all.getLast());
      out()
          .printf(
              "The site took over from commit %d, and commits go on from %d.%n"
                  + "Keep the old site's data folders. `keelson lost-commits` lists what only they have.%n",
              all.getLast().lastKept(), all.getLast().resumedAt());
    } catch (UnavailableException e) {
      throw new CommandException(
          "The site does not serve yet: "
              + e.getMessage()
              + " Run this again, or see `keelson status`.");
    }
  }
}
