package lamplighter.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TableTest {
    @Test
    void anAppsTextCanNeitherForgeARowNorSteerTheTerminal() {
        assertThat(new Table()
                        .row("Failing", "status 1\r\nHostnames\u001b[2J\u009b!")
                        .toString())
                .isEqualTo("Failing  status 1 Hostnames [2J !");
    }
}
