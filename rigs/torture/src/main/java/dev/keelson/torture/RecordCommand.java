package dev.keelson.torture;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.client.ClientOptions;
import dev.keelson.torture.history.Clock;
import dev.keelson.torture.history.HistoryFile;
import dev.keelson.torture.workload.Fleet;
import dev.keelson.torture.workload.Supervisor;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "record",
    description = {
      "Run the workstations against a given cluster, without injecting faults, and end with an audit.",
      "Any number of machines may record on one dataset. Check all of its histories together."
    },
    showDefaultValues = true,
    sortOptions = false)
final class RecordCommand implements Callable<Integer> {
  @Option(
      names = "--history",
      required = true,
      paramLabel = "FOLDER",
      description = "Where to record.",
      showDefaultValue = Visibility.NEVER)
  Path folder = Path.of("");

  @Option(
      names = "--dataset",
      paramLabel = "ROOT",
      description = "The root of its objects, made if absent.")
  String dataset = "torture";

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin WorkloadOptions workload = new WorkloadOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    workload.validate();
    ClientOptions options = connection.clientOptions();
    String prefix = HexFormat.of().toHexDigits(new SecureRandom().nextInt()) + "-";
    try (HistoryFile history = new HistoryFile(folder, prefix + "supervisor", Clock.system());
        Supervisor supervisor = new Supervisor(options, dataset, history);
        Fleet fleet = workload.start(supervisor, folder, prefix + "w", options.addresses())) {
      Thread.sleep(Duration.ofSeconds(workload.seconds));
      fleet.finish();
      supervisor.audit(options.addresses());
    }
    return 0;
  }
}
