package dev.keelson.objects;

import static dev.keelson.objects.ObjectCodecTest.decode;
import static dev.keelson.objects.ObjectCodecTest.encode;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An instance is remembered for as long as it lives, and no longer. */
class OriginsTest {
  record Point(int x, String secret) {}

  record Route(List<Point> points) {}

  @StoredAs("Point")
  record OldPoint(int x) {}

  @StoredAs("Route")
  record OldRoute(List<OldPoint> points) {}

  private static byte[] route(int x) {
    return encode(new Route(List.of(new Point(x, "of " + x), new Point(0, ""))));
  }

  @Test
  void instancesThatOutliveTheirObjectsAreKnownAmongManyThatDoNot() {
    List<OldPoint> kept = new ArrayList<>();
    for (int x = 0; x < 20_000; x++) {
      OldRoute route = decode(OldRoute.class, route(x));
      if (x % 97 == 0) {
        kept.add(route.points().getFirst());
      }
      if (x % 5000 == 4999) {
        assertThat(decode(Route.class, encode(new OldRoute(kept))).points())
            .allMatch(point -> point.secret().equals("of " + point.x()));
        System.gc();
      }
    }
  }

  @Test
  void aFullHeapLeavesInstancesKnown(@TempDir Path folder) throws Exception {
    Programs.run(
        System.getProperty("java.home"),
        Collector.class.getName(),
        "fillsItsHeapAgainAndAgain",
        folder,
        "-Xmx16m",
        "-XX:+UseSerialGC");
  }

  public static final class Collector {
    private record Link(Object value, Link next) {}

    public static void main(String[] args) {
      byte[] stored = route(1);
      List<OldPoint> early = decode(OldRoute.class, stored).points();
      byte[] exact = encode(new Point(2, ""));
      Link kept = new Link(decode(Point.class, exact), null);
      try {
        while (true) {
          kept = new Link(new byte[64 << 10], kept);
        }
      } catch (OutOfMemoryError full) {
        kept = kept.next().next();
      }
      for (int round = 0; round < 40; round++) {
        try {
          while (true) {
            kept = new Link(decode(Point.class, exact), kept);
          }
        } catch (OutOfMemoryError full) {
          // A different amount is freed each time, so that the next error strikes elsewhere.
          for (int i = 0; i < 10 + round; i++) {
            kept = kept.next();
          }
        }
      }
      kept = null;
      assertThat(encode(new OldRoute(early))).isEqualTo(stored);
    }
  }

  @Test
  void theBytesOfInstancesThatHaveGoneAreLetGo() {
    byte[] stored = route(1);
    encode(decode(OldRoute.class, stored));
    var bytes = new WeakReference<>(stored);
    stored = route(2);
    for (int round = 0; round < 100 && !bytes.refersTo(null); round++) {
      System.gc();
      for (int i = 0; i < 10_000; i++) {
        decode(OldRoute.class, stored);
      }
    }
    assertThat(bytes.get()).isNull();
  }
}
