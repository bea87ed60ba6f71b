package dev.keelson.cli.backup;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a restored cluster from revoking its own nodes or admin along with the original's. */
public final class NameClashes {
  private NameClashes() {}

  /**
   * A database's revoked names that a folder may note, and so put into new credentials. The nodes
   * that a rehearsal has revoked may serve on, since its promotion may have been given up.
   */
  public static Stream<String> toNoteOf(Reply.Described database) {
    return database.revoked().stream()
        .filter(name -> !database.rehearsal() || !ClusterFolder.isNodeName(name));
  }

  /**
   * The names that a folder with the target's authority has revoked, and the target has not yet.
   * Refuses a target that goes by one of them.
   */
  public static List<String> toRevokeFrom(
      @Nullable ClusterFolder folder, Reply.Described target, @Nullable Path credentials)
      throws IOException {
    if (folder == null || credentials == null || !folder.hasIssued(credentials)) {
      return List.of();
    }
    List<String> names = new ArrayList<>(folder.revoked());
    names.removeAll(target.revoked());
    check(folder.path().toString(), names, List.of(), folder.highestNode(), target, credentials);
    return names;
  }

  /**
   * Those of the running original's revoked names that the target has yet to revoke, with the same
   * refusal.
   */
  public static List<String> toRevokeAmong(
      Collection<String> revoked, Reply.Described target, Path credentials) throws IOException {
    List<String> names = new ArrayList<>(revoked);
    names.removeAll(target.revoked());
    check("The original", names, List.of(), 0, target, credentials);
    return names;
  }

  /**
   * The clients among the names that a cluster with another authority has revoked. Both may trust a
   * third, now or later. Nodes and the first admin are named alike under every authority.
   */
  public static List<String> toRevokeUnderAnotherAuthority(
      List<String> revoked, Reply.Described target, @Nullable Path credentials) throws IOException {
    if (credentials == null) {
      return List.of();
    }
    String own = Credentials.subjectOf(Credentials.load(credentials).certificate()).name();
    return revoked.stream()
        .filter(name -> !ClusterFolder.isNodeName(name) && !name.equals(own))
        .filter(name -> !target.revoked().contains(name))
        .toList();
  }

  /**
   * Refuses a target that goes by a name which the original has ruled out.
   *
   * @param source where the names come from, as the start of a sentence
   * @param revoked the names that the target is about to revoke
   * @param taken other node numbers that the target must not have
   * @param highestNode the highest number among the original's nodes, or 0
   */
  static void check(
      String source,
      List<String> revoked,
      Collection<Integer> taken,
      int highestNode,
      Reply.Described target,
      @Nullable Path credentials)
      throws IOException {
    List<Integer> revokedNodes = ClusterFolder.nodeNumbers(revoked.stream()).toList();
    if (!Collections.disjoint(revokedNodes, target.nodes())
        || !Collections.disjoint(taken, target.nodes())) {
      int highest = revokedNodes.stream().reduce(highestNode, Math::max);
      // The folder has noted this cluster's numbers as taken, too.
      int unused = Math.max(highest, Collections.max(target.nodes())) + 1;
      throw new IllegalArgumentException(
          "%s rules out node numbers up to %d, and this cluster numbers its nodes from %d. Make it again with `keelson init --first-node %d`, or a higher number if `init` asks for one."
              .formatted(source, highest, Collections.min(target.nodes()), unused));
    } else if (credentials != null) {
      String own = Credentials.subjectOf(Credentials.load(credentials).certificate()).name();
      if (revoked.contains(own)) {
        throw new IllegalArgumentException(
            "%s has revoked %s. Issue an admin's credentials under another name, and run this again with those."
                .formatted(source, own));
      }
    }
  }
}
