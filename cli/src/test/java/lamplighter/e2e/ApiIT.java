package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import lamplighter.e2e.apps.Probe;
import lamplighter.e2e.tools.Tools;
import lamplighter.protocol.state.app.AppVolume;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client that is generated from the edge's own document makes every call, and every answer is held to that document. */
@Timeout(420)
class ApiIT {
    @TempDir
    Path dir;

    @Test
    void aGeneratedClientRunsAFleet() throws IOException, InterruptedException {
        String generator = Tools.find("openapi-generator-cli");
        var probe = new Probe(dir);
        try (var cluster = Cluster.start(dir)) {
            String key = dir.resolve("key").toString();
            cluster.ok(
                    "cluster",
                    "set",
                    "secret-key=" + cluster.ok("secrets", "keygen", key).strip());
            Daemon doomed = cluster.box("a", probe.boxFlags("--secret-key-file=" + key));
            cluster.box("b", probe.boxFlags("--secret-key-file=" + key));
            cluster.awaitSettled(2);
            orphanAVolume(cluster);
            Path tokens =
                    Files.writeString(dir.resolve("tokens"), "reader read\npanel apps\noperator fleet\nrunner exec\n");
            Daemon edge = cluster.edge("e", "--admin-token-file=" + tokens);
            edge.awaitListening();
            assertThatAPlainProcessTakesNoCommand(cluster, edge);
            String document = edge.admin("/v1/openapi.json").body();
            Path panel = buildPanel(generator, Files.writeString(dir.resolve("openapi.json"), document));

            String answers = run(
                    Tools.find("node"),
                    panel.toString(),
                    "http://" + edge.admin(),
                    "" + doomed.process().pid());

            assertThat(answers + edge.log()).doesNotContain("hunter2");
            assertFollow(
                    Launcher.parse(document),
                    answers.lines().map(Launcher::parse).toList());
        }
    }

    /**
     * Leaves what the restore of a backup that lacks its app would: a volume, and no note of a deletion. No edge may run yet, since one that
     * had read the note would sweep the head away as a late write.
     */
    private static void orphanAVolume(Cluster cluster) {
        cluster.ok("apps", "create", "forgotten", "volume=/data", "pools=later");
        cluster.ok("volumes", "snapshot", "forgotten");
        String head = "volumes/%s/head"
                .formatted(
                        cluster.json("volumes", "show", "forgotten").path("id").asText());
        try (var objects = cluster.storedObjects()) {
            byte[] saved = objects.bytes(head);
            cluster.ok("apps", "delete", "forgotten");
            objects.tags(AppVolume.DELETIONS).keySet().forEach(objects::delete);
            objects.delete(head);
            objects.create(head, saved);
        }
    }

    private static void assertThatAPlainProcessTakesNoCommand(Cluster cluster, Daemon edge) {
        cluster.ok("apps", "create", "plain", "env.A=1");
        edge.awaitAdminPort();
        Result refused =
                cluster.run("apps", "exec", "plain", "--edge=" + edge.admin(), "--admin-token=runner", "--", "id");
        assertThat(refused.exit()).isOne();
        assertThat(refused.err()).contains("the app plain is no container");
        cluster.ok("apps", "delete", "plain");
    }

    private Path buildPanel(String generator, Path document) throws IOException, InterruptedException {
        run(generator, "generate", "-g", "typescript-fetch", "-i", document.toString(), "-o", dir + "/client");
        try (var source = ApiIT.class.getResourceAsStream("/api/panel.ts")) {
            Files.copy(source, dir.resolve("panel.ts"));
        }
        String types = Tools.CHECKOUT.resolve(".tools/lib/node_modules/@types").toString();
        run(
                Tools.find("tsc"),
                "--strict",
                "--target",
                "es2024",
                "--module",
                "nodenext",
                "--typeRoots",
                types,
                "--types",
                "node",
                dir + "/panel.ts");
        return dir.resolve("panel.js");
    }

    private static void assertFollow(JsonNode document, List<JsonNode> answers) {
        // A client must allow further fields. The server must send none that the document lacks.
        forbidFurtherFields(document);
        var schemas = SchemaRegistry.withDialect(Dialects.getOpenApi30());
        // A generated client opens no WebSocket. ExecIT makes that call.
        var succeeded = new HashSet<>(List.of("execInApp"));
        for (JsonNode answer : answers) {
            JsonNode operation = document.path("paths")
                    .propertyStream()
                    .filter(path ->
                            answer.path("path").asText().matches(path.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                    .findAny()
                    .orElseThrow()
                    .getValue()
                    .path(answer.path("method").asText().toLowerCase(Locale.ROOT));
            JsonNode response = operation.at("/responses/" + answer.path("status"));
            if (answer.path("status").asInt() < 400) {
                assertThat(response).as("%s", answer).isNotEmpty();
                succeeded.add(operation.path("operationId").asText());
            } else if (response.isMissingNode()) {
                response = document.at("/components/responses/Failure");
            }
            if (!answer.path("body").isNull()) {
                ObjectNode schema =
                        response.at("/content/application~1json/schema").deepCopy();
                schema.set("components", document.path("components"));
                assertThat(schemas.getSchema(schema).validate(answer.path("body")))
                        .as("%s", answer)
                        .isEmpty();
            }
        }
        assertThat(succeeded).containsExactlyInAnyOrderElementsOf(document.findValuesAsText("operationId"));
    }

    private static void forbidFurtherFields(JsonNode node) {
        node.forEach(ApiIT::forbidFurtherFields);
        if (node instanceof ObjectNode schema && schema.has("properties")) {
            schema.put("additionalProperties", false);
        }
    }

    private static String run(String... command) throws IOException, InterruptedException {
        return Tools.run(Map.of(), command).orFail();
    }
}
