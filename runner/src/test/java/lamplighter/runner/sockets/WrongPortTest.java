package lamplighter.runner.sockets;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.runner.run.Members;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WrongPortTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            127.0.0.1 | it listens there now, so it may need longer to start
            0.0.0.0   | it listens there now, so it may need longer to start
            127.0.0.2 | it listens on 127.0.0.2, so have it listen on 0.0.0.0
            """)
    void onlyOneThatListensOnAnotherAddressIsToldToChangeIt(String host, String advice) throws Exception {
        Process app = new ProcessBuilder("/usr/bin/python3", "-c", """
                        import os, socket, sys
                        os.setsid()
                        server = socket.create_server((sys.argv[1], 0))
                        print(server.getsockname()[1], flush=True)
                        sys.stdin.read()
                        """, host).start();
        try {
            String port = app.inputReader(US_ASCII).readLine();

            assertThat(WrongPort.advice(new Members.OfProcessGroups(List.of(app.pid())), "127.0.0.1:" + port))
                    .isEqualTo(" on port %s; %s", port, advice);
        } finally {
            app.destroyForcibly();
        }
    }
}
