package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;

import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A secured node with the area "ferry", which the group "yard" may write. */
abstract class AreaFixture extends RestoreFixture {
  record Part(String tag) {}

  Cluster cluster;
  private Path member;

  @BeforeEach
  void shareTheFerry() throws IOException {
    cluster = cluster(1);
    area("create", "ferry");
    area("grant", "ferry", "yard", "write");
    member = scratch.resolve("bob");
    String home = "--folder=" + cluster.folder().path();
    keelson("credentials", "issue", home, "--name=bob", "--group=yard", "--out", member).succeeds();
  }

  ClientOptions firm() {
    return cluster.options();
  }

  ClientOptions yard() {
    return cluster.options().withCredentials(member);
  }

  /** The same client, where no node answers. */
  static ClientOptions offline(ClientOptions online) {
    return ClientOptions.of(addresses(1).getFirst())
        .withCredentials(online.credentials())
        .withCacheBytes(online.cacheBytes())
        .withCacheFile(online.cacheFile())
        .withArea(online.area())
        .withTimeout(BRIEF);
  }

  Keelson open(ClientOptions options) {
    return Keelson.of(connect(options));
  }

  void area(String... arguments) {
    keelson("area", List.of(arguments), cluster.at()).succeeds();
  }

  Ref<Part> partIn(String area, String tag) {
    try (Keelson db = Keelson.connect(firm().withArea(area))) {
      return db.update(tx -> tx.create(new Part(tag)));
    }
  }

  static void retag(ObjectTransaction tx, Ref<Part> part, String tag) {
    tx.modify(part, _ -> new Part(tag));
  }

  /** All that such a client can export. */
  String seenBy(ClientOptions client) throws IOException {
    Path file = Files.createTempDirectory(scratch, "export").resolve("all.jsonl");
    keelson("export", file, cluster.at().getFirst(), "--credentials=" + client.credentials())
        .succeeds();
    return Files.readString(file);
  }
}
