package lamplighter.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Stream;
import lamplighter.cli.common.OperatorCommand;
import lamplighter.edge.admin.EdgeApi;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class WholeApiTest {
    /** They need a folder, or act where no fleet runs, and so no edge. */
    private static final Set<String> NOT_FOR_A_RUNNING_FLEET =
            Set.of("init", "backup", "restore", "recover", "cluster upgrade", "cluster move");

    @Test
    void everyCommandForARunningFleetHasItsCall() throws IOException {
        JsonNode document;
        try (var in = EdgeApi.class.getResourceAsStream("openapi.json")) {
            document = new ObjectMapper().readTree(in);
        }

        assertThat(document.findValues("x-commands").stream()
                        .flatMap(JsonNode::valueStream)
                        .map(JsonNode::asText))
                .containsExactlyInAnyOrderElementsOf(operatorCommands(Main.commandLine())
                        .filter(name -> !NOT_FOR_A_RUNNING_FLEET.contains(name))
                        .toList());
    }

    private static Stream<String> operatorCommands(CommandLine command) {
        return command.getCommand() instanceof OperatorCommand
                ? Stream.of(command.getCommandSpec().qualifiedName().substring("lamplighter ".length()))
                : command.getSubcommands().values().stream().flatMap(WholeApiTest::operatorCommands);
    }
}
