package lamplighter.e2e.stores;

import java.nio.file.Path;
import lamplighter.e2e.Launcher;
import org.junit.jupiter.api.Test;

class SeaweedFsIT extends StoreContract {
    @Override
    Server start(Path dir) throws Exception {
        return Server.seaweedFs(dir);
    }

    @Test
    void aHostnameFailsOver() {
        Launcher anyone = server.launcher(Server.BUCKET + "/prod");
        Failover.check(anyone, anyone, anyone);
    }
}
