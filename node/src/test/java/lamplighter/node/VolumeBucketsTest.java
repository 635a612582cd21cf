package lamplighter.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.move.BucketAddress;
import org.junit.jupiter.api.Test;

class VolumeBucketsTest {
    private static final Failure MISSING =
            new Failure(Failure.Kind.REJECTED, "404 NoSuchBucket" + Failure.IF_NO_BUCKET, true);

    @Test
    void aVolumeBucketsFailureNamesItAndAdvisesNothingForTheCluster() {
        assertThat(answersFor("s3://data/volumes/v/head"))
                .hasSize(4)
                .containsOnly(new Failure(
                        Failure.Kind.REJECTED,
                        "404 NoSuchBucket (check that it exists), at the volume bucket s3://data",
                        true));
    }

    @Test
    void theClustersOwnKeepsItsAdvice() {
        assertThat(answersFor("volumes/v/head")).hasSize(4).containsOnly(MISSING);
    }

    private static List<Object> answersFor(String key) {
        var bucket = new VolumeBuckets(new Missing(), _ -> new Missing(), () -> new BucketAddress("s3://fleet", null));
        var answers = new ArrayList<Object>();
        bucket.get(key, null, answers::add);
        bucket.put(new Write(key, null, new byte[0]), answers::add);
        bucket.list(key, null, answers::add);
        bucket.delete(key, null, answers::add);
        return answers;
    }

    private static final class Missing implements Bucket {
        @Override
        public void get(String key, ETag known, Consumer<GetResult> reply) {
            reply.accept(MISSING);
        }

        @Override
        public void put(Write write, Consumer<PutResult> reply) {
            reply.accept(MISSING);
        }

        @Override
        public void list(String prefix, String continuation, Consumer<ListResult> reply) {
            reply.accept(MISSING);
        }

        @Override
        public void delete(String key, ETag version, Consumer<DeleteResult> reply) {
            reply.accept(MISSING);
        }
    }
}
