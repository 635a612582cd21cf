package lamplighter.runner.process;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import lamplighter.runner.linux.Linux;

/**
 * Another process of the box, which has the bucket's keys and talks on its standard input and output.
 *
 * @param input the descriptor on which its messages come
 */
public record Piped(ProcessHandle process, int input, int output) {
    /** In a session of its own, out of reach of signals to this one's group or terminal. */
    public static Piped start(List<String> command) throws IOException {
        int[] orders = Linux.pipe();
        int[] news = Linux.pipe();
        var builder = new ProcessBuilder(new ArrayList<>(command))
                .redirectInput(new File("/proc/self/fd/" + orders[0]))
                .redirectOutput(new File("/proc/self/fd/" + news[1]))
                .redirectError(Redirect.INHERIT);
        builder.command().addFirst("setsid");
        builder.environment().putAll(System.getenv()); // The JVM's copy still has the keys that Secrets has hidden.
        // The command has the bucket's address. After a move to one with no endpoint, this would be the old one.
        builder.environment().remove("LAMPLIGHTER_ENDPOINT");
        try {
            return new Piped(Program.start(builder).toHandle(), news[0], orders[1]);
        } catch (IOException e) {
            Linux.close(news[0]);
            Linux.close(orders[1]);
            throw e;
        } finally {
            Linux.close(orders[0]);
            Linux.close(news[1]);
        }
    }
}
