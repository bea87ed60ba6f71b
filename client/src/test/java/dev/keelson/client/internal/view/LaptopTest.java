package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.io.TempDir;

/** What tests of a workstation with a cache file share. */
abstract class LaptopTest extends ScriptedTest {
  static final int LARGE = 9000;

  @TempDir Path folder;
  private int copies;

  ClientOptions options() {
    return ScriptedCluster.options().withCacheBytes(64 << 20).withCacheFile(folder.resolve("ship"));
  }

  /** A colleague gives these objects new values of this length. */
  long change(int length, long... ids) {
    Map<Long, byte[]> values = new HashMap<>();
    for (long id : ids) {
      values.put(id, new byte[length]);
      new Random(cluster.model.number ^ id).nextBytes(values.get(id));
    }
    return cluster.commit(values);
  }

  /** Lets the clients' time pass quickly until a state is reached. */
  void passTimeUntil(BooleanSupplier condition) {
    ScriptedCluster.awaitTrue(
        () -> {
          cluster.compute(Duration.ofMillis(25));
          return condition.getAsBoolean();
        });
  }

  void cutOff(Database db) {
    refuseSessions(cluster);
    cluster.cutAll();
    ScriptedCluster.awaitTrue(() -> !db.isOnline());
  }

  /** Carries a commit out without telling the client, and returns its id. */
  String inDoubt(Runnable commit) {
    cluster.once(
        Request.Commit.class,
        request -> {
          request.carryOut();
          request.answer(new Reply.Unknown());
        });
    cluster.once(Request.Resolve.class, resolve -> resolve.answer(new Reply.Unknown()));
    return catchThrowableOfType(InDoubtException.class, commit::run).transactionId();
  }

  byte[] file() {
    try {
      return Files.readAllBytes(folder.resolve("ship"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts a client with no cluster in reach, from what a crash has left of a file. */
  boolean afterCrash(byte[] file, Predicate<View> check) {
    return afterCrash(file, new byte[0], check);
  }

  /** The same with a note of the last commit beside it. */
  boolean afterCrash(byte[] file, byte[] note, Predicate<View> check) {
    Path copy = folder.resolve("crashed" + copies++);
    try (ScriptedCluster away = new ScriptedCluster()) {
      refuseSessions(away);
      Files.write(copy, file);
      Files.write(Path.of(copy + ".commit"), note);
      ClientOptions options = options().withCacheFile(copy).withTimeout(Duration.ofMillis(1));
      return check.test(away.connect(options).offline());
    } catch (UnavailableException nothingSaved) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      copy.toFile().delete();
    }
  }

  boolean showsThePresent(View view, long... ids) {
    return showsCommitFrom(cluster.model.number, view, ids);
  }

  /** Whether the view has all these objects, as they were after one commit from this one on. */
  boolean showsCommitFrom(long earliest, View view, long... ids) {
    Map<Long, byte[]> shown = new HashMap<>();
    try {
      Arrays.stream(ids).forEach(id -> shown.put(id, view.get(id)));
    } catch (UnavailableException e) {
      return false;
    }
    synchronized (cluster) {
      for (long number = earliest; number <= cluster.model.number; number++) {
        long at = number;
        if (Arrays.stream(ids).allMatch(id -> Arrays.equals(shown.get(id), valueAt(id, at)))) {
          return true;
        }
      }
    }
    return false;
  }

  private byte[] valueAt(long id, long number) {
    Version version = cluster.model.at(id, number);
    return version.kind() == Version.Kind.DELETED ? null : version.bytes();
  }

  static void refuseSessions(ScriptedCluster of) {
    of.always(
        Request.Open.class,
        open -> {
          open.connection.cut();
          return true;
        });
  }
}
