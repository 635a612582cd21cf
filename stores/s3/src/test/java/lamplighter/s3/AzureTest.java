package lamplighter.s3;

import static lamplighter.s3.ScriptedServer.HANG_UP;
import static lamplighter.s3.ScriptedServer.error;
import static lamplighter.s3.ScriptedServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import javax.net.ServerSocketFactory;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.Failure.Kind;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.time.StoreTime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The settings, and those of Azure's replies that its emulator cannot be made to give. */
class AzureTest {
    private static final String LISTING = """
            <?xml version="1.0" encoding="utf-8"?><EnumerationResults ContainerName="fleet"><Prefix>prod/</Prefix><Blobs><Blob>\
            <Name>prod/beats/a</Name><Properties><Creation-Time>Mon, 04 Jan 2027 09:00:00 GMT</Creation-Time>\
            <Last-Modified>Tue, 05 Jan 2027 11:59:58 GMT</Last-Modified><Etag>0x8DC1</Etag><Content-Length>7</Content-Length>\
            <BlobType>BlockBlob</BlobType></Properties><OrMetadata /></Blob></Blobs>%s</EnumerationResults>""";

    private final ScriptedServer server = new ScriptedServer(ServerSocketFactory.getDefault());
    private final Client client = new Client(config(server.endpoint("http://127.0.0.1"), "dev", "a2V5"));

    AzureTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        server.close();
    }

    private static StoreConfig config(URI endpoint, String account, String key) {
        return StoreConfig.of(
                Location.parse("az://fleet/prod"),
                endpoint,
                Dialect.PLAIN,
                Map.of("AZURE_STORAGE_ACCOUNT", account, "AZURE_STORAGE_KEY", key));
    }

    private ListResult list(String body) {
        server.script = _ -> reply(200, body);
        return client.call((bucket, reply) -> bucket.list("beats/", null, reply));
    }

    private static void assertFails(Object result, Kind kind) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(kind));
    }

    @ParameterizedTest
    @CsvSource({
        "503, ServerBusy, THROTTLED",
        "500, OperationTimedOut, THROTTLED",
        "500, InternalError, UNAVAILABLE",
        "409, ContainerBeingDeleted, UNAVAILABLE",
        "404, ContainerNotFound, REJECTED",
        "404, ResourceNotFound, REJECTED",
        "412, LeaseIdMissing, REJECTED",
        "401, InvalidAuthenticationInfo, REJECTED",
        "403, AuthorizationPermissionMismatch, REJECTED"
    })
    void anErrorIsNoVerdictAndIsNotRetried(int status, String code, Kind kind) {
        server.script = _ -> error(status, code);
        DeleteResult deleted = client.call((bucket, reply) -> bucket.delete("roster", new ETag("0x1"), reply));
        List.of(client.create(), client.get(), deleted).forEach(result -> assertFails(result, kind));
        assertThat(server.requests).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"409, BlobAlreadyExists", "412, ConditionNotMet", "404, BlobNotFound"})
    void aConditionThatDoesNotHoldIsARefusal(int status, String code) {
        server.script = _ -> error(status, code);
        assertThat(client.create()).isEqualTo(new PutResult.Refused());
    }

    @Test
    void aWriteWhoseReplyIsLostIsUnknownAndSentOnce() {
        server.script = _ -> HANG_UP;
        assertFails(client.create(), Kind.UNAVAILABLE);
        assertThat(server.requests)
                .singleElement()
                .satisfies(request -> assertThat(request.headers())
                        .containsEntry("If-None-Match", "*")
                        .containsEntry("x-ms-date", "Tue, 05 Jan 2027 12:10:00 GMT"));
    }

    @Test
    void aPageFromAFrontIsNeitherAWriteNorABlob() {
        server.script = _ -> reply(200, "", "ETag: \"0x8DC1\"", "x-ms-request-id: 1");
        assertFails(client.create(), Kind.REJECTED);
        server.script = _ -> reply(200, "<html>", "ETag: \"0x8DC1\"", "x-ms-request-id: 1", "Content-Type: text/html");
        assertFails(client.get(), Kind.REJECTED);
    }

    @ParameterizedTest
    @CsvSource({"<NextMarker />,", "<NextMarker/>,", "<NextMarker></NextMarker>,", "<NextMarker>2!8</NextMarker>, 2!8"})
    void aListingHasTheStoresTimesAndSizes(String marker, String continuation) {
        var now = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
        var beat = new ListResult.Entry("beats/a", new ETag("0x8DC1"), new StoreTime(now - 2000), 7);
        assertThat(list(LISTING.formatted(marker)))
                .isEqualTo(new ListResult.Page(List.of(beat), continuation, new StoreTime(now)));
    }

    @Test
    void aListingThatLacksAPartIsRefusedWhole() {
        String whole = LISTING.formatted("<NextMarker />");
        for (String part : List.of("<NextMarker />", "</EnumerationResults>", "<Content-Length>", "Tue, 05 Jan")) {
            assertFails(list(whole.replace(part, "")), Kind.REJECTED);
        }
    }

    @Test
    void aKeyThatEndsInADotIsNeverSent() {
        GetResult result = client.call((bucket, reply) -> bucket.get("beats/a.", null, reply));
        assertFails(result, Kind.REJECTED);
        assertThat(server.requests).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        ", https://dev.blob.core.windows.net/fleet",
        "https://dev.blob.core.chinacloudapi.cn/, https://dev.blob.core.chinacloudapi.cn/fleet",
        "http://127.0.0.1:10000, http://127.0.0.1:10000/dev/fleet",
        "http://azurite:10000, http://azurite:10000/dev/fleet",
        "http://azurite.test:10000/dev, http://azurite.test:10000/dev/fleet"
    })
    void theAccountIsInTheHostOrInThePath(URI endpoint, String container) {
        Address address = config(endpoint, "dev", "a2V5").address();
        assertThat(address + address.bucketPath()).isEqualTo(container);
    }

    @ParameterizedTest
    @CsvSource({
        "http://127.0.0.1:1, '', a2V5, AZURE_STORAGE_ACCOUNT",
        "http://127.0.0.1:1, evil.example/, a2V5, AZURE_STORAGE_ACCOUNT",
        "http://127.0.0.1:1, dev, hunter2!, Base64",
        "http://127.0.0.1:1, dev, '', only over https",
        "http://127.0.0.1:1/other, dev, a2V5, must be /dev"
    })
    void badSettingsAreRefusedWithoutShowingTheKey(URI endpoint, String account, String key, String complaint) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> config(endpoint, account, key))
                .withMessageContaining(complaint)
                .withMessageNotContaining("hunter2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"az://", "az://ab", "az://a.b", "az://a--b", "az://Fleet", "az://fleet/x./y", "azure://fleet"})
    void aBadContainerIsRefused(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Location.parse(text));
    }
}
