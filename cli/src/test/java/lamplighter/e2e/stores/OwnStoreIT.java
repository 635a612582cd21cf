package lamplighter.e2e.stores;

import java.nio.file.Path;

class OwnStoreIT extends StoreContract {
    @Override
    Server start(Path dir) throws Exception {
        return Server.ours(dir);
    }
}
