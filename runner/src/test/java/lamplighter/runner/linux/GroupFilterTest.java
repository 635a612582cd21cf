package lamplighter.runner.linux;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupFilterTest {
    /** Makes that call of x86's 32-bit table, with arguments of 0, and exits with 0 if it then leads its group. */
    private static final String PROGRAM = """
            import ctypes, mmap, os, sys
            code = mmap.mmap(-1, 4096, prot=7)
            code.write(bytes.fromhex("53 b8 %02x000000 31db 31c9 cd80 5b c3" % int(sys.argv[1])))
            ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))()
            sys.exit(os.getpgrp() != os.getpid())
            """;

    /** They are {@code setsid} and {@code setpgid}. */
    @ParameterizedTest
    @ValueSource(strings = {"66", "57"})
    void aGroupThatA32BitProgramMakesIsHeardOf(String call) throws Exception {
        assumeFalse(Seccomp.IS_ARM, "the program is for x86");
        try (var starter = Executors.newSingleThreadExecutor()) {
            GroupFilter filter = starter.submit(GroupFilter::install).get().orElseThrow();
            var leader = new CompletableFuture<Integer>();
            Thread.ofPlatform().daemon().start(() -> {
                while (!leader.isDone()) {
                    filter.passNext(leader::complete);
                }
            });

            Process program = starter.submit(new ProcessBuilder("/usr/bin/python3", "-c", PROGRAM, call)::start)
                    .get();

            assertThat(program.waitFor(60, SECONDS)).isTrue();
            assertThat(program.exitValue()).isZero();
            assertThat(leader).isCompletedWithValue((int) program.pid());
        }
    }
}
