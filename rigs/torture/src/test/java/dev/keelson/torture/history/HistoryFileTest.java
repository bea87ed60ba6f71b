package dev.keelson.torture.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryFileTest {
  @Test
  void theLayoutChangesOnlyWithTheFormat() {
    assertThat(HistoryFile.FORMAT + " " + HistoryFile.CODEC.layout())
        .isEqualToNormalizingWhitespace(
            """
            9 {1=(int string long), 2=(long (long long int long)* (long [CREATE, APPEND,
            OVERWRITE, DELETE] int)*), 3=(long [COMMITTED, AUDITED, THREW, ABORTED, FAILED,
            IN_DOUBT, OBSERVED] long long long long string), 4=(long [COMMITTED, AUDITED, THREW, ABORTED,
            FAILED, IN_DOUBT, OBSERVED] long long), 5=(longs (long long)), 6=(string (long long)),
            7=(longs longs longs (long long long)*), 8=(string string (long long) boolean
            string), 9=(string (long long)), 10=(string), 11=(), 20=(long string longs (long long)),
            21=(long [RELEASING, RELEASED, BREAKING, BROKEN] long), 22=(long long (long long)),
            30=(string boolean), 31=(long long), 32=(long long longs), 33=(long long),
            34=(long (long long) string), 35=((long long) long), 36=(string), 37=(long),
            38=(long long), 39=((long long) string), 40=((long long)), 41=(long), 42=((long long)),
            43=((long long) int)}
            """);
  }
}
