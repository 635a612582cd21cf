package lamplighter.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.s3.ScriptedServer.HANG_UP;
import static lamplighter.s3.ScriptedServer.error;
import static lamplighter.s3.ScriptedServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ServerSocketFactory;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.Failure.Kind;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.StoreTime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import software.amazon.awssdk.utils.Md5Utils;

class HttpBucketTest {
    private static final StoreTime NOON =
            new StoreTime(Instant.parse("2027-01-05T12:00:00Z").toEpochMilli());
    private static final String MODIFIED = "Last-Modified: Tue, 05 Jan 2027 12:00:00 GMT";
    private static final String MD5 = "5d41402abc4b2a76b9719d911017c592";

    private final ScriptedServer server = new ScriptedServer(ServerSocketFactory.getDefault());
    private final Client client = new Client(server.endpoint("http://127.0.0.1"));

    HttpBucketTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        server.close();
    }

    private static void assertFailure(Object result, Kind kind, String reason) {
        assertThat(result).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.reason()).contains(reason);
            assertThat(failure.kind()).isEqualTo(kind);
        });
    }

    @Test
    void aSwapSignsItsConditionGenerationAndBody() {
        server.script = _ -> reply(200, "", "ETag: \"new\"", "x-amz-request-id: 1");
        var write = new Write("apps/7 é", new ETag("old"), "hello".getBytes(UTF_8), OptionalLong.of(9));

        PutResult result = client.call((s3, reply) -> s3.put(write, reply));

        assertThat(result).isEqualTo(new PutResult.Applied(new ETag("new"), NOON));
        var seen = server.requests.getFirst();
        assertThat(seen.line()).isEqualTo("PUT /fleet/prod/apps/7%20%C3%A9 HTTP/1.1");
        assertThat(seen.body()).isEqualTo("hello");
        assertThat(seen.headers())
                .containsEntry("If-Match", "\"old\"")
                .containsEntry("x-amz-meta-generation", "9")
                .containsEntry("User-Agent", "lamplighter/box/b1")
                .containsEntry("X-Amz-Date", "20270105T121000Z")
                .containsEntry(
                        "x-amz-content-sha256", "2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824")
                .doesNotContainKeys("Expect", "If-None-Match");
        assertThat(seen.headers().get("Authorization"))
                .contains("Credential=id/20270105/eu-west-1/s3/aws4_request", ";if-match;", ";x-amz-meta-generation");
    }

    @Test
    void tagsCanGoWithoutQuotes() {
        server.script = _ -> reply(304, "");
        var bare = new Client(server.endpoint("http://127.0.0.1"), new Dialect(true, false, null, null));

        GetResult result = bare.call((s3, reply) -> s3.get("roster", new ETag("t"), reply));

        assertThat(result).isEqualTo(new GetResult.Unchanged(NOON));
        assertThat(server.requests.getFirst().headers()).containsEntry("If-None-Match", "t");
    }

    @ParameterizedTest
    @CsvSource({
        "503, SlowDown, THROTTLED",
        "503, SlowDownWrite, THROTTLED",
        "429, TooManyRequests, THROTTLED",
        "503, ServiceUnavailable, UNAVAILABLE",
        "500, InternalError, UNAVAILABLE",
        "409, ConditionalRequestConflict, UNAVAILABLE",
        "400, RequestTimeout, UNAVAILABLE",
        "400, ExpiredToken, REJECTED",
        "400, BadDigest, REJECTED",
        "403, AccessDenied, REJECTED",
        "501, NotImplemented, REJECTED"
    })
    void anErrorIsNoVerdictAndIsNotRetried(int status, String code, Kind kind) {
        server.script = _ -> error(status, code);
        assertFailure(client.create(), kind, status + " " + code + ": why");
        assertThat(server.requests)
                .singleElement()
                .matches(seen -> "*".equals(seen.headers().get("If-None-Match")));
    }

    @ParameterizedTest
    @CsvSource({"412, PreconditionFailed", "404, NoSuchKey"})
    void aFailedConditionIsARefusal(int status, String code) {
        server.script = _ -> error(status, code);
        assertThat(client.create()).isEqualTo(new PutResult.Refused());
    }

    @ParameterizedTest
    @CsvSource({"BadDigest", "Md5Mismatch"})
    void aTestOfALiveKeyIsRefusedByAStoreThatSkipsConditions(String code) {
        server.script = seen -> Md5Utils.md5AsBase64(seen.body().getBytes(UTF_8))
                        .equals(seen.headers().get("Content-MD5"))
                ? reply(200, "", "ETag: \"new\"", "x-amz-request-id: 1")
                : error(400, code);
        var test = new Write("apps/7", Write.NEVER_LANDS, "junk".getBytes(UTF_8));

        assertThat(client.<PutResult>call((s3, reply) -> s3.put(test, reply))).isEqualTo(new PutResult.Refused());
        assertThat(client.create()).isInstanceOf(PutResult.Applied.class);
    }

    @Test
    void onlyTheStoreCanSayThatAnObjectIsMissing() {
        server.script = _ -> error(404, "NoSuchKey");
        assertThat(client.get()).isEqualTo(new GetResult.Missing(NOON));
        server.script = _ -> reply(404, "<html>no route</html>");
        assertFailure(client.get(), Kind.REJECTED, "check --endpoint");
    }

    @ParameterizedTest
    @CsvSource({
        "text/html, 65a1b2c3-1a, Server, true",
        "application/json, 65a1b2c3-1a, Server, true",
        "text/html, 5d41402abc4b2a76b9719d911017c592, x-amz-request-id, true",
        "application/octet-stream, 5d41402abc4b2a76b9719d911017c592-2, Server, false",
        "application/octet-stream, 0x8DC1, x-amz-request-id, false"
    })
    void aFrontsPageIsNeitherAnObjectNorAWriteThatLanded(String type, String tag, String header, boolean isPage) {
        server.script = _ -> reply(200, "soon", "Content-Type: " + type, "ETag: " + tag, header + ": 1", MODIFIED);

        assertThat(List.of(client.get(), client.create(), client.delete()))
                .allMatch(result ->
                        isPage ? result instanceof Failure failure && failure.mayPass() : !(result instanceof Failure));
    }

    @ParameterizedTest
    @CsvSource({
        "200, text/html, 65a1b2c3-0, Server",
        "200, text/plain, 65a1b2c3-0, Server",
        "200, text/html, d41d8cd98f00b204e9800998ecf8427e, x-amz-request-id",
        "412, text/html, 65a1b2c3-0, Server"
    })
    void norIsAnEmptyPageOrAFrontsOwnRefusal(int status, String type, String tag, String header) {
        server.script = _ -> reply(status, "", "Content-Type: " + type, "ETag: " + tag, header + ": 1", MODIFIED);

        assertThat(List.of(client.get(), client.create(), client.delete()))
                .allMatch(result -> result instanceof Failure failure && failure.mayPass());
    }

    @Test
    void aStoreMayGiveAnyTypeToItsVerdictOnAPut() {
        server.script = _ -> reply(200, "", "Content-Type: text/html", "ETag: " + MD5);
        assertThat(client.create()).isInstanceOf(PutResult.Applied.class);
        server.script = _ -> error(412, "PreconditionFailed", "Content-Type: text/html");
        assertThat(client.create()).isInstanceOf(PutResult.Refused.class);
    }

    @ParameterizedTest
    @CsvSource({"roster, " + MD5 + ", true", "roster, other, false", "rosters/1, " + MD5 + ", false"})
    void htmlIsACorruptObjectIfTheBucketListsIt(String key, String tag, boolean isObject) {
        String listing = "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>prod/" + key + "</Key><ETag>"
                + tag + "</ETag><LastModified>2027-01-05T12:00:00Z</LastModified><Size>6</Size></Contents>"
                + "</ListBucketResult>";
        server.script = seen -> seen.line().contains("list-type=2")
                ? reply(200, listing)
                : reply(200, "<html>", "Content-Type: text/html", "ETag: " + MD5, MODIFIED);

        assertThat(client.get()).isInstanceOf(isObject ? GetResult.Found.class : Failure.class);
    }

    @Test
    void thatListingMayBeginWithAnEmptyPage() {
        String empty =
                "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>more</NextContinuationToken></ListBucketResult>";
        String rest = "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>prod/roster</Key><ETag>" + MD5
                + "</ETag><LastModified>2027-01-01T00:00:00Z</LastModified><Size>6</Size></Contents></ListBucketResult>";
        server.script = seen -> seen.line().contains("list-type=2")
                ? reply(200, seen.line().contains("continuation-token=more") ? rest : empty)
                : reply(200, "<html>", "Content-Type: text/html", "ETag: " + MD5, MODIFIED);

        GetResult read = client.call((s3, reply) -> s3.get("roster", null, reply));

        assertThat(read).isInstanceOf(GetResult.Found.class);
    }

    @Test
    void aMissingBucketIsNoVerdictOnAnyObject() {
        server.script = _ -> error(404, "NoSuchBucket");
        ListResult listed = client.call((s3, reply) -> s3.list("beats/", null, reply));

        assertThat(List.of(client.get(), client.create(), client.delete(), listed))
                .allSatisfy(result -> assertFailure(result, Kind.REJECTED, "run 'lamplighter init'"));
    }

    @ParameterizedTest
    @CsvSource({
        "404, NoSuchBucket, true",
        "307, TemporaryRedirect, true",
        "400, ExpiredToken, true",
        "403, AccessDenied, false"
    })
    void someRejectionsPassByThemselves(int status, String code, boolean mayPass) {
        server.script = _ -> error(status, code);
        assertThat(((Failure) client.get()).mayPass()).isEqualTo(mayPass);
    }

    @Test
    void theWrongRegionIsNamed() {
        server.script = _ -> error(301, "PermanentRedirect", "x-amz-bucket-region: ap-south-1");
        assertFailure(client.get(), Kind.REJECTED, "the bucket is in ap-south-1");
    }

    @Test
    void aLostReplyIsUnknownAndTheWriteIsNotSentAgain() {
        server.script = _ -> HANG_UP;
        assertFailure(client.create(), Kind.UNAVAILABLE, "closed");
        assertThat(server.requests).hasSize(1);
    }

    @Test
    void aDeleteNamesItsVersionUnlessTheStoreDoesNotImplementThat() {
        Supplier<DeleteResult> delete = () -> client.call((s3, reply) -> s3.delete("k", new ETag("t"), reply));
        server.script = _ -> error(412, "PreconditionFailed");
        assertThat(delete.get()).isEqualTo(new DeleteResult.Deleted());
        server.script = _ -> error(501, "NotImplemented");
        assertFailure(delete.get(), Kind.REJECTED, "501");
        server.script = _ -> reply(204, "");
        assertThat(delete.get()).isEqualTo(new DeleteResult.Deleted());

        assertThat(server.requests)
                .extracting(request -> request.headers().get("if-match"))
                .containsExactly("\"t\"", "\"t\"", null);
    }

    @Test
    void halfAnObjectIsNoObject() {
        server.script = _ -> reply(200, "whole", "ETag: \"t\"").replace("whole", "wh") + HANG_UP;
        assertFailure(client.get(), Kind.UNAVAILABLE, "");
    }

    @Test
    void aSuccessWithoutItsTagIsNoVerdict() {
        server.script = _ -> reply(200, "");
        assertFailure(client.create(), Kind.REJECTED, "no etag header");
    }

    @Test
    void aHugeReplyIsRefusedBeforeItIsRead() {
        server.script = _ -> "HTTP/1.1 200 OK\r\nContent-Length: " + (Connections.MAX_REPLY_BYTES + 1) + "\r\n\r\n";
        assertFailure(client.get(), Kind.REJECTED, "32 MiB");
    }

    @Test
    void aStalledCallTimesOutAndHoldsUpNoOther() {
        server.script = request -> request.line().startsWith("GET") ? "" : reply(204, "");
        var stalled = client.<GetResult>start((s3, reply) -> s3.get("roster", null, reply));

        assertThat(client.delete()).isEqualTo(new DeleteResult.Deleted());
        assertThat(stalled).isNotDone();
        assertFailure(stalled.join(), Kind.UNAVAILABLE, "no reply within");
    }

    @Test
    void ofTheCopiesOfAStalledCallOnlyTheFirstAndTheLatestStayOpen() throws InterruptedException {
        server.script = request -> request.line().startsWith("GET") ? "" : reply(204, "");
        var copies = new ArrayList<CompletableFuture<GetResult>>();
        for (int copy = 0; copy < 4; copy++) {
            copies.add(client.start((s3, reply) -> s3.get("roster", null, reply)));
            client.delete();
            Thread.sleep(500);
        }

        assertFailure(copies.get(1).join(), Kind.UNAVAILABLE, "sent again");
        assertFailure(copies.get(2).join(), Kind.UNAVAILABLE, "sent again");
        assertThat(copies.getFirst()).isNotDone();
        assertThat(copies.getLast()).isNotDone();
    }

    @Test
    void hundredsOfCallsAreInFlightAtOnceAndTheirConnectionsAreKept() {
        for (int round = 0; round < 2; round++) {
            var arrived = new CountDownLatch(300);
            server.script = _ -> {
                arrived.countDown();
                arrived.await();
                return reply(204, "");
            };
            var calls = Stream.generate(() -> client.<DeleteResult>start((s3, reply) -> s3.delete("k", reply)))
                    .limit(300)
                    .toList();
            assertThat(calls).allMatch(call -> call.join() instanceof DeleteResult.Deleted);
        }
        assertThat(server.connections).hasSize(300);
    }

    @Test
    void theCopyOfAStalledCallTakesNoConnectionThatWasIdleBesideIt() throws InterruptedException {
        var arrived = new CountDownLatch(5);
        server.script = _ -> {
            arrived.countDown();
            arrived.await();
            return reply(204, "");
        };
        Stream.generate(() -> client.<DeleteResult>start((s3, reply) -> s3.delete("k", reply)))
                .limit(5)
                .toList()
                .forEach(CompletableFuture::join);

        server.script = request -> request.line().startsWith("GET") ? "" : reply(204, "");
        var _ = client.<GetResult>start((s3, reply) -> s3.get("roster", null, reply));
        while (server.requests.size() < 6) {
            Thread.sleep(10);
        }
        Thread.sleep(Copies.STALLED.plusMillis(100));

        assertThat(client.delete()).isEqualTo(new DeleteResult.Deleted());
        assertThat(server.connections).hasSize(6);
    }

    @Test
    void aConnectionThatTheStoreClosedIsNotUsedAgain() throws Exception {
        server.script = _ -> reply(204, "") + HANG_UP;
        client.delete();
        while (!server.connections.getFirst().isClosed()) {
            Thread.sleep(10);
        }
        Thread.sleep(500);
        assertThat(client.delete()).isEqualTo(new DeleteResult.Deleted());
    }

    @ParameterizedTest
    @CsvSource({"MinIO, 2", "AmazonS3, 1"})
    void theCallAfterARefusalTakesANewConnectionIfTheServerHangsUp(String name, int connections) {
        server.script = _ -> error(412, "PreconditionFailed", "Server: " + name);
        client.create();
        client.create();
        assertThat(server.connections).hasSize(connections);
    }

    @ParameterizedTest
    @CsvSource({
        "MinIO, none, true",
        "nginx, dd9025bab4ad464b049177c95eb6ebf374d3b3fd1af9251148b658df7ac2e3e8, true",
        "MinIO AIStor, dd9025bab4ad464b049177c95eb6ebf374d3b3fd1af9251148b658df7ac2e3e8, false",
        "nginx, Zq0Xw3kT9mB+7hLr2VdYc5uNfE8aJp1sGi6oKx4/RtWyHb0nMl3eQv7UzCg2DjSA, false"
    })
    void minioIsKnownBehindAProxyThatHidesItsName(String name, String hostId, boolean isMinio) {
        server.script = _ -> error(
                404, "NoSuchKey", "Server: " + name, "x-amz-request-id: 18A0C1D2E3F40516", "x-amz-id-2: " + hostId);
        client.create();
        assertThat(client.admin().isMinio()).isEqualTo(isMinio);
    }

    @Test
    void aStoreIsIdentifiedOnlyByAnIdOrAKnownName() {
        server.script = _ -> error(404, "NoSuchKey", "Server: nginx");
        client.create();
        assertThat(client.admin().isIdentified()).isFalse();

        server.script = _ -> error(404, "NoSuchKey", "Server: nginx", "x-amz-id-2: abc");
        client.create();
        assertThat(client.admin().isIdentified()).isTrue();
    }

    /** Only its own error codes are left to know it by. */
    @Test
    @ExpectedToFail(value = "journal/bugs/U5-minio-passes-the-doctor.md", withExceptions = AssertionError.class)
    void andBehindOneThatHidesItsIdsToo() {
        server.script = request -> request.toString().contains("..")
                ? error(400, "XMinioInvalidResourceName", "Server: nginx")
                : error(404, "NoSuchKey", "Server: nginx");
        client.create();
        assertThat(client.admin().isMinio()).isTrue();
    }

    @Test
    void aStoreThatIsDownIsUnavailable() throws IOException {
        server.close();
        assertFailure(client.get(), Kind.UNAVAILABLE, "http://127.0.0.1:");
    }

    @Test
    void anEmptyPageNeedNotBeTheLast() {
        server.script = _ -> reply(
                200,
                "<ListBucketResult><IsTruncated>true</IsTruncated>"
                        + "<NextContinuationToken>b/+=</NextContinuationToken></ListBucketResult>");

        ListResult result = client.call((s3, reply) -> s3.list("beats/", "a/+=", reply));

        assertThat(result).isEqualTo(new ListResult.Page(List.of(), "b/+=", NOON));
        assertThat(server.requests.getFirst().line())
                .startsWith("GET /fleet?")
                .contains("list-type=2", "prefix=prod%2Fbeats%2F", "continuation-token=a%2F%2B%3D");
    }

    @Test
    void aPutCarriesItsChecksumAndTheEncryptionAskedForUnderItsSignature() {
        server.script = _ -> reply(200, "", "ETag: t");
        new Client(server.endpoint("http://127.0.0.1"), new Dialect(false, false, "aws:kms", "alias/fleet")).create();

        var headers = server.requests.getLast().headers();
        assertThat(headers)
                .containsEntry("Content-MD5", "ndTkYSaMgDT1yFZOFVxnpg==")
                .containsEntry("x-amz-server-side-encryption", "aws:kms")
                .containsEntry("x-amz-server-side-encryption-aws-kms-key-id", "alias/fleet");
        assertThat(headers.get("Authorization")).contains("content-md5", "x-amz-server-side-encryption");
    }

    @Test
    void makingTheBucketSurvivesAnErrorAtEachStep() {
        var answers = new ArrayDeque<>(List.of(
                error(500, "InternalError"),
                error(404, "NoSuchBucket"),
                error(503, "SlowDown"),
                error(409, "BucketAlreadyOwnedByYou")));
        server.script = _ -> answers.remove();
        client.admin().createIfMissing();
        assertThat(answers).isEmpty();
    }

    @Test
    void anOperatorsCallGetsPastOneStallAndGivesUpOnSilenceBeforeAnyCopyTimesOut() {
        server.script = _ -> server.requests.size() == 1 ? "" : reply(200, "");
        client.admin().createIfMissing();

        server.script = _ -> "";
        assertThatThrownBy(client.admin()::createIfMissing).hasMessageContaining("has not answered for 8 s");
    }

    @Test
    void aMissingBucketIsMadeInItsRegionAndAnExistingOneIsLeftAlone() {
        server.script = request -> request.line().startsWith("GET") ? error(404, "NoSuchBucket") : reply(200, "");
        client.admin().createIfMissing();
        assertThat(server.requests.getLast().line()).startsWith("PUT /fleet ");
        assertThat(server.requests.getLast().body()).contains("<LocationConstraint>eu-west-1<");

        server.script = _ -> reply(200, "");
        client.admin().createIfMissing();
        assertThat(server.requests).hasSize(3);
    }
}
