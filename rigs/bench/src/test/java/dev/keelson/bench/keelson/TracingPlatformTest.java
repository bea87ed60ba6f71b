package dev.keelson.bench.keelson;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.platform.Platform;
import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TracingPlatformTest {
  /** Or else a method that the client gains would have its default in the benchmark alone. */
  @Test
  void passesOnEveryMethod() throws NoSuchMethodException {
    for (Class<?> wrapper :
        Stream.concat(
                Stream.of(TracingPlatform.class),
                Stream.of(TracingPlatform.class.getDeclaredClasses()))
            .toList()) {
      for (Class<?> wrapped : wrapper.getInterfaces()) {
        assertThat(wrapped.getNestHost()).isEqualTo(Platform.class);
        for (Method method : wrapped.getMethods()) {
          assertThat(
                  wrapper
                      .getMethod(method.getName(), method.getParameterTypes())
                      .getDeclaringClass())
              .as(method.toString())
              .isEqualTo(wrapper);
        }
      }
    }
  }
}
