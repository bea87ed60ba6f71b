package dev.keelson.server.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NeedlessResendsTest {
  @TempDir Path folder;

  @Test
  void areTheResendsThatWereReportedAsDuplicatesSinceTheLastLook() throws IOException {
    NeedlessResends needless = new NeedlessResends(folder);
    count(1000, 980);
    assertThat(needless.share()).isEqualTo(0.98);
    count(1100, 985);
    assertThat(needless.share()).isEqualTo(0.05);
  }

  @Test
  void withoutTheCountersNoResendProvesALoss() {
    assertThat(new NeedlessResends(folder).share()).isEqualTo(1);
  }

  private void count(long resends, long duplicates) throws IOException {
    Files.writeString(
        folder.resolve("snmp"),
        "Ip: Forwarding\nIp: 1\nTcp: MaxConn RetransSegs\nTcp: -1 " + resends + "\n");
    Files.writeString(
        folder.resolve("netstat"),
        "TcpExt: TCPDSACKRecv TCPDSACKRecvSegs\nTcpExt: " + duplicates + " 7\n");
  }
}
