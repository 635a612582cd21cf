package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClosedStreamsIT {
    @Test
    void noFileOfTheProgramTakesTheirPlace(@TempDir Path dir) {
        try (var cluster = Cluster.start(dir)) {
            Result result = cluster.sh("""
                    "$@" store --listen 127.0.0.1:0 --data other <&- >&- 2>&- &
                    trap 'kill -KILL $!' EXIT
                    until [[ $(readlink /proc/$!/fd/*) == *lamplighter.jar* ]]; do kill -0 $!; sleep 0.1; done
                    readlink /proc/$!/fd/{0,1,2}
                    """);

            assertThat(result.out().lines()).containsExactly("/dev/null", "/dev/null", "/dev/null");
        }
    }

    @Test
    void aCommandWhoseOutputIsClosedStillFails(@TempDir Path dir) {
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "shop.test");

            assertThat(cluster.sh("\"$@\" hosts export >&-").exit()).isOne();
        }
    }
}
