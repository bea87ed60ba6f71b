package dev.keelson.cli.backup;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.PromotedRestore;
import dev.keelson.cli.deploy.TakeOverNumbers;
import dev.keelson.client.Baseline;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a backup into a cluster in which nothing has been committed, keeping every id.
 *
 * <p>The cluster serves only operators from the restore's first step to its last. The first commit
 * sets the root {@link #UNFINISHED} to a {@link RestoreMark}, from which a second run goes on, and
 * which runs with different parts share. The run that loads the last part removes it, and sets the
 * last of the real roots. The database is then a rehearsal until it is promoted.
 */
public final class Restore {
  public static final String UNFINISHED = ReservedRoots.UNFINISHED_RESTORE;

  private static final Duration POLL = Duration.ofMillis(100);

  /**
   * How a run leaves the database.
   *
   * @param partsToLoad those that other runs have still to load. With none the restore has ended.
   * @param rehearsal true unless it was promoted after an earlier run
   */
  public record Result(List<Integer> partsToLoad, boolean rehearsal) {}

  private final RestorePlan plan;
  private final List<BackupSet> chain;

  private Restore(RestorePlan plan) {
    this.plan = plan;
    chain = plan.chain();
  }

  /**
   * Checks every byte of a full backup and the incremental ones after it. Damage that turned up
   * half way would leave a cluster neither empty nor restored.
   */
  public static Restore of(List<Path> files, Meter meter) throws IOException {
    return of(files, BackupFiles.Scope.ALL_PARTS, meter);
  }

  /** Does the same for files that may be only some of their backups' parts. */
  public static Restore of(List<Path> files, BackupFiles.Scope scope, Meter meter)
      throws IOException {
    return new Restore(BackupFiles.verify(files, scope, true, meter));
  }

  /** The backups, in order. */
  public List<BackupSet> chain() {
    return chain;
  }

  /** The highest number among the nodes that the last backup names as members, or 0. */
  public int highestNode() {
    return contents().preamble().members().nodes().stream().reduce(0, Math::max);
  }

  /** The names that the original had revoked at its last backup. */
  public List<String> revoked() {
    return contents().preamble().revoked();
  }

  /** As they were at the last backup. */
  public Areas areas() {
    return contents().preamble().areas();
  }

  private Contents contents() {
    return chain.getLast().contents();
  }

  /** Restores the backups, or does what an earlier run has left undone. */
  public Result into(ClientOptions cluster, Meter meter) throws IOException {
    return into(cluster, null, meter, _ -> {});
  }

  /** Does the same, and first shuts out the names that the original's folder has revoked. */
  public Result into(
      ClientOptions cluster, @Nullable ClusterFolder original, Meter meter, Consumer<String> notes)
      throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster).ofEitherKind().inOneDatabase()) {
      Database database = admin.database();
      Reply.Described target = admin.describe();
      if (!database.read(view -> isLoaded(view, target))) {
        boolean sameAuthority = hasSameAuthority(target, cluster.credentials());
        Set<String> revocations =
            new LinkedHashSet<>(
                sameAuthority
                    ? revocationsFor(target, cluster.credentials())
                    : NameClashes.toRevokeUnderAnotherAuthority(
                        contents().revoked(), target, cluster.credentials()));
        revocations.addAll(NameClashes.toRevokeFrom(original, target, cluster.credentials()));
        begin(admin, Original.sourceOf(contents().preamble(), sameAuthority));
        revocations.forEach(admin::revoke);
        if (database.read(view -> !RestoreMark.isIn(view))) {
          provision(admin);
        }
        database.write(
            transaction -> {
              if (!RestoreMark.isIn(transaction)) {
                RestoreMark.in(transaction, chain).storeIn(transaction);
              }
            });
        leap(admin, foldersOf(original, cluster));
        List<Integer> partsToLoad = load(admin, cluster, meter, notes);
        if (!partsToLoad.isEmpty()) {
          noteMissingBaselines(database, notes);
          return new Result(partsToLoad, true);
        }
      }
      admin.endRestore();
      noteMissingBaselines(database, notes);
      return new Result(List.of(), admin.describe().rehearsal());
    }
  }

  /** Takes the parts at hand to the end. Returns those that other runs have still to load. */
  private List<Integer> load(
      AdminClient admin, ClientOptions cluster, Meter meter, Consumer<String> notes)
      throws IOException {
    Database database = admin.database();
    Stops stops = new Stops(admin, plan);
    NavigableSet<ChainStage> steps = plan.stops();
    List<Integer> own = chain.getFirst().parts();
    ChainStage announced = ChainStage.START;
    for (RestoreMark mark; (mark = markIn(database).orElse(null)) != null; ) {
      List<Integer> toLoad = mark.partsToLoad();
      ChainStage lowest = mark.lowestStep();
      if (!Collections.disjoint(toLoad, own)) {
        new Loading(database, chain, steps, meter).run(cluster, admin.describe());
      } else if (mark.allWaitAt(steps.last())) {
        stops.finish(steps.last());
      } else if (toLoad.isEmpty() && (steps.contains(lowest) || !mark.allWaitAt(lowest))) {
        stops.pass(lowest, mark);
      } else if (toLoad.isEmpty()) {
        throw new IOException(
            "These files lack a baseline that this restore is keeping. Use those that it began with.");
      } else if (Collections.disjoint(mark.partsNotAt(steps.last()), own)) {
        return mark.partsNotAt(steps.last());
      } else {
        ChainStage ownStep = Objects.requireNonNull(mark.parts().get(own.getFirst())).step();
        if (!ownStep.equals(announced)) {
          announced = ownStep;
          notes.accept(
              "Waiting at a baseline for the restore of %s, which must run now too."
                  .formatted(BackupSet.nameParts(toLoad, chain.getFirst().partCount())));
        }
        pause();
      }
    }
    return List.of();
  }

  private Optional<RestoreMark> markIn(Database database) {
    return database.read(
        view ->
            RestoreMark.isIn(view) ? Optional.of(RestoreMark.in(view, chain)) : Optional.empty());
  }

  private static void pause() throws InterruptedIOException {
    try {
      Thread.sleep(POLL);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted");
    }
  }

  private void noteMissingBaselines(Database database, Consumer<String> notes) {
    Set<String> kept =
        database.history().baselines().stream().map(Baseline::name).collect(Collectors.toSet());
    plan.omissions(kept).forEach(notes);
  }

  /** The first run words the source, and the target takes no other after that. */
  private void begin(AdminClient admin, String source) {
    long commitNumber = admin.database().read(this::checkTarget);
    if (admin.describe().identity() == contents().header().database()) {
      throw new IllegalArgumentException(
          "This cluster was founded with the settings of the backup's own database, and would be"
              + " taken for it. Restore into a new one, from `keelson init --authority-from`.");
    }
    try {
      admin.beginRestore(commitNumber, source);
    } catch (KeelsonException refusal) {
      String first = admin.describe().source();
      if (first.equals(source) || !Original.isSameBackup(first, contents().preamble())) {
        throw refusal;
      }
      admin.beginRestore(commitNumber, first);
    }
  }

  /**
   * Moves the commit numbers past those of the original, and of the take-overs and promoted
   * restores that the folders note, before any object gets one as its version. A number that
   * somebody kept from them is then older than the history.
   */
  private void leap(AdminClient admin, List<ClusterFolder> folders) throws IOException {
    if (!hasLeapt(admin.database().read(View::commitNumber))) {
      long known =
          Math.max(
              contents().header().commitNumber(),
              TakeOverNumbers.highestBeside(admin.describe().identity(), folders));
      for (ClusterFolder folder : folders) {
        for (PromotedRestore earlier : folder.promotions()) {
          known = Math.max(known, earlier.restoredAt());
        }
      }
      admin.skipTo(Leap.past(known, new SecureRandom()));
    }
  }

  private boolean hasLeapt(long commitNumber) {
    return commitNumber >= Leap.leastPast(contents().header().commitNumber());
  }

  private static List<ClusterFolder> foldersOf(
      @Nullable ClusterFolder original, ClientOptions cluster) {
    return Stream.concat(
            Stream.ofNullable(original),
            Stream.ofNullable(cluster.credentials()).map(ClusterFolder::around))
        .toList();
  }

  /** The backup's nodes mean nothing to another authority. Only a new one starts with node 1. */
  private boolean hasSameAuthority(Reply.Described target, @Nullable Path credentials)
      throws IOException {
    return Collections.min(target.nodes()) != 1
        && List.of("", Section.Members.authorityOf(credentials))
            .contains(contents().preamble().members().authority());
  }

  private List<String> revocationsFor(Reply.Described target, @Nullable Path credentials)
      throws IOException {
    Section.Members members = contents().preamble().members();
    List<String> names = new ArrayList<>(contents().revoked());
    names.removeAll(target.revoked());
    List<Integer> taken = credentials == null ? List.of() : members.nodes();
    if (members.nodes().isEmpty()) {
      // An older backup names no members, and they may have had any number below a revoked one.
      int highestRevoked = ClusterFolder.nodeNumbers(names.stream()).reduce(0, Math::max);
      taken = target.nodes().stream().filter(node -> node <= highestRevoked).toList();
    }
    NameClashes.check("The backup", names, taken, highestNode(), target, credentials);
    return names;
  }

  /** Returns the commit number at which the target is empty or holds part of these backups. */
  private long checkTarget(View view) {
    var _ = RestoreMark.in(view, chain);
    return view.commitNumber();
  }

  /**
   * Whether an earlier run made the last commit of this restore, and no commit has followed. The
   * leap comes after the mark is set, so it tells a mark that is gone from one that never was.
   */
  private boolean isLoaded(View view, Reply.Described target) {
    return Original.isSameBackup(target.source(), contents().preamble())
        && (target.restoring()
            ? hasLeapt(view.commitNumber()) && !RestoreMark.isIn(view)
            : view.commitNumber() == target.restoredAt());
  }

  /** Pages come first, so that the mark cannot take an id that the backup needs. */
  private void provision(AdminClient admin) {
    List<Long> nextPages = contents().header().nextPages();
    for (int shard = 0; shard < nextPages.size(); shard++) {
      long next = nextPages.get(shard);
      // A shard that had not chosen its start may have chosen any since.
      admin.provision(shard, next < Limits.LOWEST_START_PAGE ? Limits.HIGHEST_START_PAGE : next);
    }
    if (!areas().isEmpty()) {
      admin.restoreAreas(areas());
    }
  }
}
