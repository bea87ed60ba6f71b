package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import java.time.Duration;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** A call that needs the cache file's disk gives up if that hangs, and works once it answers. */
class HungDiskTest extends LaptopTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  @Test
  void connectGivesUp() {
    assertGivesUp(this::connect);
    assertThat(read(connect(), X)).isZero();
  }

  @Test
  void closeGivesUp() {
    Database laptop = connect();
    read(laptop, X);
    assertGivesUp(laptop::close);
    laptop.close();
    assertThat(afterCrash(file(), view -> showsThePresent(view, X))).isTrue();
  }

  @Test
  void aReadOfAPageThatIsStillToBeLoadedGivesUp() {
    saveALargeFile();
    Database laptop = connect();
    assertGivesUp(() -> laptop.offline().get(X));
    assertThat(value(laptop.offline(), X)).isZero();
  }

  @Test
  void closeKeepsToItsTimeoutOnASlowDisk() {
    saveALargeFile();
    change(1, X);
    Database laptop = connect();
    cluster.diskDelay = TIMEOUT.minusMillis(500);
    long startNanos = cluster.nanoTime();

    try {
      laptop.close();
    } catch (UnavailableException _) {
      // Giving up in time is allowed.
    }

    assertThat(Duration.ofNanos(cluster.nanoTime() - startNanos))
        .isLessThan(TIMEOUT.plusSeconds(1));
  }

  @Test
  void connectSharesItsTimeoutBetweenASlowDiskAndASilentCluster() {
    cluster.always(Request.Open.class, _ -> true);
    cluster.diskDelay = TIMEOUT.minusMillis(500);
    long startNanos = cluster.nanoTime();

    assertThatThrownBy(this::connect).isInstanceOf(UnavailableException.class);

    assertThat(Duration.ofNanos(cluster.nanoTime() - startNanos))
        .isLessThan(TIMEOUT.plusMillis(1500));
  }

  @Test
  void aFileThatOpensTooLateIsLeftWholeForTheNextTry() {
    try (Database first = connect()) {
      read(first, X);
    }
    int savedBytes = file().length;
    cluster.diskDelay = TIMEOUT.plusSeconds(1);
    assertThatThrownBy(this::connect).isInstanceOf(UnavailableException.class);

    passTimeUntil(() -> file().length > savedBytes);

    assertThat(afterCrash(file(), view -> showsThePresent(view, X))).isTrue();
  }

  @Test
  void aSmallFileIsLeftToTheBackgroundAfterHalfOfTheTimeout() {
    try (Database first = connect()) {
      read(first, X);
    }
    cluster.diskDelay = TIMEOUT.minusSeconds(1);
    Database laptop = connect();
    cluster.diskDelay = Duration.ZERO;

    // Only a page that is still to be loaded needs the disk.
    assertGivesUp(() -> laptop.offline().get(X));
    assertThat(value(laptop.offline(), X)).isZero();
  }

  /** The next client loads it in the background. */
  private void saveALargeFile() {
    long[] meshes = LongStream.range(50, 55).map(page -> Ids.of(page, 0)).toArray();
    change(8 << 20, meshes);
    try (Database first = cluster.connect(options())) {
      first.read(view -> view.getMany(meshes));
      read(first, X);
    }
  }

  private Database connect() {
    return cluster.connect(options().withTimeout(TIMEOUT));
  }

  private void assertGivesUp(ThrowingCallable call) {
    cluster.threadsToHang.set(Integer.MAX_VALUE);
    assertThatThrownBy(call).isInstanceOf(UnavailableException.class).hasMessageContaining("disk");
    cluster.threadsToHang.set(0);
  }
}
