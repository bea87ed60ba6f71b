package dev.keelson.client.internal.platform;

import static org.assertj.core.api.Assertions.assertThat;

import javax.net.ssl.SSLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DenialTest {
  @ParameterizedTest
  @CsvSource({
    "bad_certificate, true",
    "certificate_unknown, true",
    "certificate_required, true",
    "unknown_ca, true",
    "protocol_version, true",
    "internal_error, false",
    "bad_record_mac, false",
    "unexpected_message, false"
  })
  void onlyAnAlertAboutCredentialsOrSettingsFailsCalls(String alert, boolean denial) {
    assertThat(SocketLink.isDenial(new SSLException("Received fatal alert: " + alert)))
        .isEqualTo(denial);
  }
}
