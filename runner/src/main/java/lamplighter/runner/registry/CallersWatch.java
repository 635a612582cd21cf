package lamplighter.runner.registry;

import java.io.IOException;
import java.nio.file.FileSystemException;
import lamplighter.runner.tools.Tool;

/** Tells an endpoint's failure, after which the next endpoint is asked, from a failure of the box or a caller that has given up. */
final class CallersWatch implements Tool.Watch {
    private final Tool.Watch callers;
    private boolean hasFailed;

    CallersWatch(Tool.Watch callers) {
        this.callers = callers;
    }

    @Override
    public void check() throws IOException {
        try {
            callers.check();
        } catch (IOException e) {
            hasFailed = true;
            throw e;
        }
    }

    void throwUnlessOfEndpoint(IOException failure) throws IOException {
        if (hasFailed || failure instanceof FileSystemException) {
            throw failure;
        }
    }
}
