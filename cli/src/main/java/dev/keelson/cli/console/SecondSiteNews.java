package dev.keelson.cli.console;

import dev.keelson.cli.health.Survey;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.AdminClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Tells the operator whether a change has reached the second site, if there is one. */
public final class SecondSiteNews {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private SecondSiteNews() {}

  /** Fails unless a revocation or a withdrawal would outlast the loss of the main site. */
  public static void require(ClientOptions cluster, PrintWriter out) {
    try (AdminClient admin = AdminClient.connect(cluster.withTimeout(patienceOf(cluster)))) {
      if (!admin.describe().mirrors().isEmpty() && admin.awaitSecondSite()) {
        out.println("The second site has it too.");
      }
    } catch (KeelsonException e) {
      throw new CommandException(
          "That is in force, but the second site has not confirmed it. Run this again when it answers. A take-over before then repeats it only from the cluster's folder.");
    }
  }

  private static Duration patienceOf(ClientOptions cluster) {
    return Collections.min(List.of(cluster.timeout(), PATIENCE));
  }

  public static void ofGrant(ClientOptions cluster, PrintWriter out) {
    report(cluster, out, () -> true, "A take-over could undo it, so run this again after one.");
  }

  /** A baseline of an earlier commit also needs the history, which a new mirror fetches last. */
  public static void ofBaseline(ClientOptions cluster, PrintWriter out) {
    report(
        cluster,
        out,
        () -> haveHistory(cluster),
        "A take-over could lose it until `keelson status` is healthy.");
  }

  private static void report(
      ClientOptions cluster, PrintWriter out, BooleanSupplier isComplete, String risk) {
    try (AdminClient admin = AdminClient.connect(cluster.withTimeout(patienceOf(cluster)))) {
      if (!admin.awaitSecondSite()) {
        return;
      } else if (isComplete.getAsBoolean()) {
        out.println("The second site has it too.");
        return;
      }
    } catch (UnavailableException late) {
      // The change stands at the main site.
    } catch (KeelsonException earlierRelease) {
      return; // Its nodes do not know the question, and so have no second site.
    }
    out.println("Warning: No second site has confirmed it. " + risk);
  }

  private static boolean haveHistory(ClientOptions cluster) {
    try (Survey survey = new Survey(cluster)) {
      return survey.take().nodes().stream()
          .filter(node -> node.mirror() && node.up())
          .allMatch(
              node ->
                  node.waiting().isEmpty()
                      && node.measures().getOrDefault("history_fetching", 0L) == 0);
    }
  }
}
