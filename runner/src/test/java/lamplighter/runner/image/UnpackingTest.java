package lamplighter.runner.image;

import static lamplighter.protocol.agent.slots.Urgency.WANTED;
import static lamplighter.runner.image.Workshop.ALL;
import static lamplighter.runner.image.Workshop.obtain;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Json;
import lamplighter.runner.tools.Tool;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Layers that are unpacked apart must show what one unpacking of the whole image does. */
class UnpackingTest {
    private static final String BASE = """
            mkdir -p usr/bin tmp srv/old/deep home/app; ln -s usr/bin bin; ln -s /srv absolute; chmod 1777 tmp
            echo one >usr/bin/tool; echo old >srv/old/deep/file; echo other >srv/other; echo >"$(printf 'caf\\351')"
            chown 1000:1001 home/app; chmod 750 home/app""" + ALL;

    private Workshop shop;
    private Fetcher fetcher;

    @BeforeEach
    void open(@TempDir Path dir) throws IOException {
        shop = new Workshop(dir);
        fetcher = shop.open();
        shop.build("base", "empty", BASE);
    }

    @Test
    void aJailStepsDownOnceItIsMadeAndHasNoNetworkToMake(@TempDir Path dir) throws IOException {
        Path entrance = dir.resolve("entrance");
        Path archive = shop.dir.resolve("layer.tar");
        var tool = new Tool(
                List.of("sh", "-c", "echo \"$*\" >\"$0/command\"; exec \"$@\"", dir.toString()), entrance.toString());
        var unpacker = new Unpacker(
                tool, archive, Files.createDirectory(dir.resolve("made")), Files.createDirectory(dir.resolve("work")));

        assertThat(unpacker.alone(
                        Hashing.sha256().hashBytes(Files.readAllBytes(archive)).toString(), Tool.Watch.NONE))
                .isPresent();

        assertThat(entrance).hasContent("0");
        assertThat(dir.resolve("command"))
                .content()
                .doesNotContain("--unshare-net")
                .containsSubsequence("nsenter --net", "bwrap", Tool.STEP_DOWN, "openssl");
    }

    static Stream<Arguments> layers() {
        return Stream.of(
                argumentSet("owners and modes", false, """
                        mkdir -m 2570 d; echo >d/f; chown 33:34 d d/f; chmod 6755 d/f; ln d/f d/g; ln -s /etc/x l
                        chown -h 7:8 l; mkfifo p; mknod null c 1 3; echo >closed; chmod 0 closed""" + ALL),
                argumentSet(
                        "whiteouts",
                        false,
                        "mkdir srv new; touch srv/.wh.old .wh.bin new/.wh.nothing \"$(printf '.wh.caf\\351')\"" + ALL),
                argumentSet("an opaque folder", false, "mkdir srv; touch srv/-early srv/.wh..wh..opq srv/z" + ALL),
                argumentSet("a folder deleted and made anew", false, "mkdir srv; touch .wh.srv srv/new" + ALL),
                argumentSet(
                        "a link for a folder, and the reverse", false, "ln -s tmp srv; mkdir bin; touch bin/x" + ALL),
                argumentSet("a file deleted and made anew", false, "touch .wh.bin; echo file >bin" + ALL),
                argumentSet(
                        "a folder that comes twice",
                        false,
                        "mkdir srv; touch srv/a; pack .; pack --no-recursion ./srv"),
                argumentSet(
                        "a file in place of its own link",
                        true,
                        "ln -s /dev/null conf; pack .; rm conf; echo on >conf; pack ./conf"),
                argumentSet(
                        "no mark at its end",
                        false,
                        "echo 1 >a; tar -cf ../layer.tar --format=ustar .; truncate -s 1536 ../layer.tar"),
                argumentSet("an opaque root", true, "touch .wh..wh..opq only" + ALL),
                argumentSet(
                        "folders left out",
                        true,
                        "mkdir -p tmp home/app x; touch tmp/a home/app/b x/c; pack */? home/app/b"),
                argumentSet("through a lower link", true, "mkdir bin absolute; touch bin/a absolute/b; pack */?"),
                argumentSet("a hard link to a lower file", true, """
                        mkdir srv; touch srv/other; ln srv/other z; pack .; tar --delete -f ../layer.tar ./srv/other"""));
    }

    @ParameterizedTest
    @MethodSource("layers")
    void theFilesAreThoseOfUmoci(boolean needsOthers, String layer) throws IOException {
        var ref = shop.build("app", "base", layer, "touch top" + ALL);

        Image image = obtain(fetcher, ref, WANTED);

        assertThat(shop.filesOf(image)).contains("./top f").isEqualTo(shop.filesByUmoci(ref));
        assertThat(image.files().topFirst().toString().contains("stacked")).isEqualTo(needsOthers);
    }

    @Test
    void aLayerIsSharedWhateverLiesBelowItUnlessItNeedsThat() throws IOException {
        shop.build("other", "empty", "mkdir -m 700 tmp" + ALL);
        String[] layers = {"echo same >same" + ALL, "mkdir tmp; touch tmp/x; pack tmp/x"};

        Image first = obtain(fetcher, shop.build("first", "base", layers), WANTED);
        Image second = obtain(fetcher, shop.build("second", "other", layers), WANTED);

        assertThat(first.files().topFirst().get(2))
                .isEqualTo(second.files().topFirst().get(2));
        assertThat(shop.filesOf(first)).contains("./tmp d 1777");
        assertThat(shop.filesOf(second)).contains("./tmp d 700");
    }

    @ParameterizedTest
    @ValueSource(strings = {"truncate -s 1800 ../layer.tar", "bzip2 ../layer.tar; mv ../layer.tar.bz2 ../layer.tar"})
    void aLayerOfWhichTarWouldShowOnlyAPartIsRefused(String spoil) throws IOException {
        var ref = shop.build("app", "base", "echo 1 >a; echo 2 >b; tar -cf ../layer.tar --format=ustar .; " + spoil);

        assertThatThrownBy(() -> obtain(fetcher, ref, WANTED)).isInstanceOf(IOException.class);
    }

    @Test
    void aHeaderThatWouldFillTheMemoryIsRefused() throws IOException {
        shop.sh("""
                python3 - <<'END' | zstd -1 >huge.tar.zst
                import sys, tarfile
                size, out = 400 << 20, sys.stdout.buffer
                header = tarfile.TarInfo("header")
                header.type, header.size = tarfile.XHDTYPE, size
                start = b"%d comment=" % size
                out.write(header.tobuf(tarfile.USTAR_FORMAT) + start + b"x" * ((1 << 20) - len(start)))
                for _ in range(398): out.write(b"x" * (1 << 20))
                out.write(b"x" * ((1 << 20) - 1) + b"\\n" + tarfile.TarInfo("file").tobuf() + bytes(1024))
                END
                """);
        Path archive = shop.dir.resolve("huge.tar.zst");
        var unpacker = new Unpacker(
                new Tool(List.of()),
                archive,
                Files.createDirectory(shop.dir.resolve("made")),
                Files.createDirectory(shop.dir.resolve("work")));

        assertThat(unpacker.alone(
                        Hashing.sha256().hashBytes(Files.readAllBytes(archive)).toString(), Tool.Watch.NONE))
                .isEmpty();
    }

    /** The second layer leaves its folder out, so umoci unpacks it. */
    @ParameterizedTest
    @ValueSource(strings = {".", "tmp/server"})
    void aProgramLosesNetRawAndKeepsItsOtherCapabilities(String packed) throws IOException {
        var ref = shop.build("app", "base", """
                mkdir tmp; touch tmp/server; chmod 755 tmp/server
                python3 -c 'import os, struct; os.setxattr("tmp/server", "security.capability", struct.pack("<5I", 0x2000001, 0x2400, 0, 0, 0))'
                pack\s""" + packed);

        String value = shop.within(
                obtain(fetcher, ref, WANTED),
                "python3 -c 'import os, sys; print(os.getxattr(sys.argv[1], \"security.capability\").hex())' $1/tmp/server");

        assertThat(value).startsWith("01000002" + "00040000");
    }

    @Test
    void aLayerMayComeTwice() throws IOException {
        var ref = shop.build("app", "base", "mkdir srv; touch srv/.wh.other srv/between" + ALL, BASE);

        assertThat(shop.filesOf(obtain(fetcher, ref, WANTED))).isEqualTo(shop.filesByUmoci(ref));
    }

    @Test
    void theMostLayersFitOneMount() throws IOException {
        Path folder = Files.createDirectory(shop.dir.resolve("a folder, with: odd signs"));
        var names = new ArrayList<Path>();
        for (int i = 0; i <= Layers.MOST; i++) {
            names.add(Path.of(i + "-" + "long".repeat(20)));
            Files.createFile(
                    Files.createDirectory(folder.resolve(names.getLast())).resolve("file-" + i));
        }

        String count = new Layers(folder, names)
                .change(
                        Files.createDirectory(folder.resolve("upper")),
                        Files.createDirectory(folder.resolve("work")),
                        root -> shop.sh("ls $1 | wc -l", root));

        assertThat(count).isEqualTo(Integer.toString(Layers.MOST + 1));
    }

    /** In each, {@code $out} is a folder of the machine's. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo bad >x; pack -P --transform \"s,x,$out/secret,\" x",
                "echo bad >x; pack -P --transform \"s,x,../../../../../../../../../..$out/new,\" x",
                "ln -s $out l; pack l; rm l; mkdir l; echo bad >l/secret; pack l/secret",
                "ln -s $out l; pack l; rm l; mkdir l; touch l/.wh.secret l/.wh..wh..opq; pack l/.wh*",
                "echo >x; ln x y; pack -P --transform \"s,^x,$out/secret,RS\" x y",
                "mkdir d; touch d/.wh... d/.wh.. d/.wh. .wh...; pack ."
            })
    void aHostileLayerReachesNothingOutsideItsFolder(String layer) throws IOException {
        Image neighbour = obtain(fetcher, new ImageRef.Layout(shop.layout, "base"), WANTED);
        String files = shop.filesOf(neighbour);
        String outside = "stat -c '%n %a %u %h %Z' outside outside/*; cat outside/*";
        String before = shop.sh("mkdir outside; echo hidden >outside/secret; " + outside);
        var ref = shop.build("app", "base", "out=" + shop.dir + "/outside; " + layer);

        String shown;
        try {
            shown = shop.within(obtain(fetcher, ref, WANTED), "find $1 -type f -exec cat {} +");
        } catch (IOException refusal) {
            shown = refusal.toString();
        }

        assertThat(shown).doesNotContain("hidden");
        assertThat(shop.sh(outside)).isEqualTo(before);
        assertThat(shop.filesOf(neighbour)).isEqualTo(files);
    }

    @Test
    void aLayerThatIsNotWhatItsDigestSaysIsRefusedAndPoisonsNoOtherImage() throws IOException {
        shop.sh("""
                cp -a layout forged; cd forged/blobs/sha256
                for blob in *; do if gzip -tq $blob; then tar -czf $blob -C ../.. index.json; fi; done
                """);

        assertThatThrownBy(() -> obtain(fetcher, new ImageRef.Layout(shop.dir.resolve("forged"), "base"), WANTED))
                .hasMessageContaining("does not match its digest");
        var honest = new ImageRef.Layout(shop.layout, "base");
        assertThat(shop.filesOf(obtain(fetcher, honest, WANTED))).isEqualTo(shop.filesByUmoci(honest));
    }

    @Test
    void anImageForAnotherProcessorIsRefusedByName() throws IOException {
        shop.sh("umoci config --image layout:base --tag mainframe --architecture s390x");
        var ref = new ImageRef.Layout(shop.layout, "mainframe");

        assertThatThrownBy(() -> fetcher.lookUp(ref)).hasMessageContaining("built for linux/s390x, and this box is");
        assertThatThrownBy(() -> obtain(fetcher, ref, WANTED)).hasMessageContaining("linux/s390x");
    }

    @Test
    void anIndexGivesThisProcessorsImageOrSaysWhichItHas() throws IOException {
        String digest = Layouts.digestOf(new ImageRef.Layout(shop.layout, "base"));
        var foreign = List.of(entry("0".repeat(64), "linux", "riscv64"), entry("0".repeat(64), "windows", "amd64"));
        var all = new ArrayList<>(foreign);
        all.addAll(List.of(
                entry("0".repeat(64), "linux", "386"),
                entry(digest, "linux", "amd64"),
                entry(digest, "linux", "arm64")));

        assertThat(shop.filesOf(obtainIndex(all))).contains("./usr/bin/tool");
        assertThatThrownBy(() -> obtainIndex(foreign)).hasMessageContaining("linux/riscv64, windows/amd64");
    }

    private static Map<String, Object> entry(String digest, String system, String processor) {
        return Map.of("digest", "sha256:" + digest, "platform", Map.of("os", system, "architecture", processor));
    }

    private Image obtainIndex(List<Map<String, Object>> entries) throws IOException {
        byte[] index = Json.encode(Map.of("manifests", entries));
        String digest = Hashing.sha256().hashBytes(index).toString();
        Files.write(shop.layout.resolve("blobs/sha256/" + digest), index);
        return fetcher.obtain("index", new ImageRef.Layout(shop.layout, ""), digest, WANTED, Tool.Watch.NONE);
    }
}
