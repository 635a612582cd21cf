package lamplighter.volume;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.Failure;
import org.junit.jupiter.api.Test;

/** The store has moved one object of a volume to an archive, and answers all other calls. */
class ArchivedObjectTest {
    private final Yard yard = new Yard();
    private int refusals;

    @Test
    void aReadOfItEnds() {
        Yard.Owner first = yard.owner(1);
        ObjectId object = first.add(100);
        assertThat(first.save("root")).isInstanceOf(SaveResult.Saved.class);
        // A head carries its new objects, until a later save finds them in the bucket.
        yard.settle();
        assertThat(first.save("later")).isInstanceOf(SaveResult.Saved.class);
        Volume volume = yard.open(refusingReadsOf(Yard.ID.key(object)), 2);

        CompletableFuture<FetchResult> read = Yard.start(reply -> volume.fetch(object, reply));
        yard.world.runFor(Duration.ofMinutes(9));

        assertThat(refusals).isPositive();
        assertThat(read.getNow(null))
                .isInstanceOfSatisfying(
                        Ending.class, end -> assertThat(end.reason()).contains(Yard.ID.key(object) + " is archived"));

        Volume later = yard.open(yard.world.context("box"), 3);
        CompletableFuture<FetchResult> again = Yard.start(reply -> later.fetch(object, reply));
        yard.settle();
        assertThat(again.getNow(null)).as("once it is back").isInstanceOf(FetchResult.Fetched.class);
    }

    @SuppressWarnings("unchecked")
    private Context refusingReadsOf(String key) {
        Context box = yard.world.context("box");
        return box.on(Reflection.newProxy(Bucket.class, (_, method, arguments) -> {
            if (!method.getName().equals("get") || !arguments[0].equals(key)) {
                return method.invoke(box.bucket(), arguments);
            }
            refusals++;
            var reply = (Consumer<Failure>) arguments[2];
            box.after(
                    Duration.ofMillis(10),
                    () -> reply.accept(new Failure(Failure.Kind.REJECTED, "403 InvalidObjectState")));
            return null;
        }));
    }
}
