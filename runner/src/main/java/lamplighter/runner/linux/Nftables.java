package lamplighter.runner.linux;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.SymbolLookup;

/**
 * A session of libnftables(3), in the network namespace in which it was opened. A table that it makes with {@code flags owner} is
 * its own: nobody else can change or flush that table, and the kernel removes it when the session or its process ends.
 */
public final class Nftables implements AutoCloseable {
    @SuppressWarnings("restricted")
    private final SymbolLookup library = SymbolLookup.libraryLookup("libnftables.so.1", Arena.global());

    private final long context = function("nft_ctx_new").callForPointer(0);

    public Nftables() {
        function("nft_ctx_buffer_output").call(context);
        function("nft_ctx_buffer_error").call(context);
    }

    /** Carries out all the commands or none, and returns what they print. */
    public synchronized String run(String commands) throws IOException {
        try (var arena = Arena.ofConfined()) {
            int result = function("nft_run_cmd_from_buffer")
                    .call(context, arena.allocateFrom(commands).address());
            String output = function("nft_ctx_get_output_buffer").callForText(context);
            String errors = function("nft_ctx_get_error_buffer").callForText(context);
            if (result != 0) {
                throw new IOException(
                        "nftables: " + errors.replaceAll("[\\s^~]+", " ").strip());
            }
            return output;
        }
    }

    private Libc function(String name) {
        return new Libc(library, name);
    }

    /** Once. */
    @Override
    public synchronized void close() {
        function("nft_ctx_free").call(context);
    }
}
