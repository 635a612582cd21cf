package lamplighter.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import lamplighter.store.http.Limits;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a fresh store with one bucket and an audit log. */
abstract class RunningStore {
    static final ObjectMapper JSON = new ObjectMapper();

    @TempDir
    Path directory;

    Store store;

    @BeforeEach
    void start() throws IOException {
        restart(Limits.forThisHeap(Limits.DEFAULT_CONNECTIONS), InstantSource.system());
        assertThat(ask(Wire.put("/demo", "")).status()).isEqualTo(200);
    }

    void restart(Limits limits, InstantSource clock) throws IOException {
        stop();
        var local = StoreConfig.local(directory.resolve("data"), Clients.ACCESS_KEY, Clients.SECRET_KEY);
        store = Store.start(new StoreConfig(
                local.listen(),
                null,
                local.data(),
                local.credentials(),
                local.domain(),
                local.faults(),
                directory.resolve("audit"),
                limits,
                clock));
    }

    @AfterEach
    void stop() {
        if (store != null) {
            store.close();
        }
    }

    Wire connect() throws IOException {
        return new Wire(store.endpoint());
    }

    Wire.Reply ask(String request) throws IOException {
        return Wire.once(store.endpoint(), request);
    }

    List<JsonNode> audit() throws IOException {
        return readAudit(directory.resolve("audit"));
    }

    static List<JsonNode> readAudit(Path file) throws IOException {
        return JSON.readerFor(JsonNode.class)
                .<JsonNode>readValues(Files.readString(file))
                .readAll();
    }
}
