package lamplighter.box.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.time.Scheduler;

/**
 * Whether a driver's app still has its {@code $PORT}. A listing cannot say, since an app may close the port and live
 * on. The driver's {@code start} vouches only for what listened then, which is nothing if the port is forwarded.
 */
final class VouchedPort {
    private final Run run;
    private final Scheduler scheduler;
    private List<ListeningSocket> vouched;

    /** To be made as the {@code start} ends. */
    VouchedPort(Run run, Scheduler scheduler) {
        this.run = run;
        this.scheduler = scheduler;
        vouched = ListeningSocket.allOn(run.port());
    }

    static boolean isAt(Run run, String address) {
        return List.of("127.0.0.1", "localhost", "0.0.0.0").stream()
                .anyMatch(host -> address.equals(host + ":" + run.port()));
    }

    /** That also proves that the app is alive. */
    boolean hasVouchedSocket() {
        return includesVouched(ListeningSocket.allOn(run.port()));
    }

    /** A new socket passes only if a process that has this run's token holds it. */
    void confirm(Consumer<Boolean> isTheApps) {
        List<ListeningSocket> sockets = ListeningSocket.allOn(run.port());
        if (includesVouched(sockets)) {
            isTheApps.accept(true);
        } else if (sockets.isEmpty()) {
            isTheApps.accept(vouched.isEmpty());
        } else {
            // The search reads every process's descriptors, which no freeze may wait for.
            Thread.ofPlatform().daemon().name("port-holder").start(() -> {
                boolean isOwn = ProcessHandle.allProcesses()
                        .mapToInt(process -> (int) process.pid())
                        .anyMatch(pid -> sockets.getFirst().mayBeHeldBy(pid) && hasToken(pid));
                scheduler.execute(() -> {
                    if (isOwn) {
                        vouched = sockets;
                    }
                    isTheApps.accept(hasVouchedSocket()); // A fresh look, as it may answer a later question.
                });
            });
        }
    }

    /** Workers may each have a socket, by {@code SO_REUSEPORT}. Only the same user can add one beside the app's. */
    private boolean includesVouched(List<ListeningSocket> sockets) {
        if (Collections.disjoint(sockets, vouched)) {
            return false;
        }
        vouched = sockets;
        return true;
    }

    private boolean hasToken(int pid) {
        try {
            String environment = Files.readString(Path.of("/proc/" + pid + "/environ"), ISO_8859_1);
            return environment.contains(Run.TOKEN + "=" + run.environment().get(Run.TOKEN) + "\0");
        } catch (IOException _) {
            return false; // It has exited, or is hidden from the guard.
        }
    }
}
