package dev.keelson.objects;

import static dev.keelson.objects.ObjectCodecTest.decode;
import static dev.keelson.objects.ObjectCodecTest.encode;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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
