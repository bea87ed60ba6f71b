package dev.keelson.server.node.disk.io;

import static dev.keelson.server.node.disk.FailingDevice.SECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.node.disk.FailingDevice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a minute of errors without a break is damage. */
class DiskReadsTest {
  private final FailingDevice device = new FailingDevice();
  private Path file;

  @BeforeEach
  void failFor59Seconds(@TempDir Path folder) throws IOException {
    file = Files.write(folder.resolve("table"), new byte[100]);
    failFor(59 * SECOND);
    assertThatThrownBy(this::read).isInstanceOf(ReadFailedException.class);
    device.pass(56 * SECOND);
  }

  @Test
  void anErrorThatEndsAfterTheMinutesLastRecheckIsForgotten() {
    device.pass(5 * SECOND);
    failFor(2 * SECOND);
    assertThatThrownBy(this::read).isInstanceOf(ReadFailedException.class);
  }

  @Test
  void aGoodReadRestartsTheMinute() throws Exception {
    device.sleep(3 * SECOND);
    read();
    failFor(3 * SECOND);
    device.sleep(2 * SECOND);
    assertThatThrownBy(this::read).isInstanceOf(ReadFailedException.class);
  }

  @Test
  void anErrorThatGoesOnIsDamage() {
    failFor(60 * SECOND);
    device.pass(5 * SECOND);
    device.pass(5 * SECOND);
    assertThatThrownBy(this::read).isInstanceOf(UnusableFolderException.class);
  }

  private void failFor(long micros) {
    device.spoil(new BadSectors(file, 0, 100), micros);
  }

  private void read() throws IOException {
    try (FileChannel channel = device.reads.open(file)) {
      device.reads.read(file, channel, ByteBuffer.allocate(100), 0);
    }
  }
}
