package lamplighter.node.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import lamplighter.e2e.tools.Tools;
import lamplighter.operator.OperatorException;
import lamplighter.operator.volumes.Export;
import lamplighter.operator.volumes.VolumeCopy;
import lamplighter.protocol.kernel.Context;
import lamplighter.volume.ObjectId;
import lamplighter.volume.Staging;
import lamplighter.volume.StoredObject;
import lamplighter.volume.VolumeId;
import lamplighter.volume.VolumeStore;
import lamplighter.volume.tree.ObjectSink;
import lamplighter.volume.tree.Quota;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Archives that real programs write go through a tree, and real programs read them back. */
class ArchiveIT {
    private static final String MAKE = """
            mkdir -p in/data/empty in/var/lib/db; cd in
            head -c 2500000 /dev/urandom >data/large; : >data/nothing; echo secret >var/lib/db/mode; chmod 4750 var/lib/db/mode
            long=data/$(printf 'd%.0s' $(seq 120)); mkdir $long; echo long >$long/$(printf 'f%.0s' $(seq 255))
            echo text >'data/caf\u00e9 = x'; echo bytes >"data/$(printf 'caf\\351')"; echo newline >"data/$(printf 'a\\nb')"
            ln data/large var/lib/db/same; ln -s /etc/passwd data/absolute; ln -s ../$long/../$long data/far; mkfifo data/pipe
            for i in $(seq 30); do echo $i | dd of=data/sparse bs=1M seek=$i conv=notrunc status=none; done; truncate -s 40M data/sparse
            touch -d '1969-07-20 20:17:40' data/nothing; touch -d '2020-02-02 02:02:02.123456789' data/large
            """;

    private static final String LIST = """
            cd %s; find data var/lib/db -printf '%%p %%y %%m %%U:%%G %%n %%l %s\\n' -type f -exec cksum {} + | sort | od -c
            """;

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;

        Gap(String promise) {
            super(promise);
        }
    }

    @TempDir
    Path dir;

    private String sh(String script) throws Exception {
        return Tools.run(Map.of("LC_ALL", "C.UTF-8"), "sh", "-ec", "cd \"$0\"; " + script, dir.toString())
                .orFail();
    }

    /** Imports {@code in.tar}, and exports it as {@code out.tar}. */
    private void passThrough(Quota quota) throws IOException, BadArchive {
        passThrough(dir, quota);
    }

    private static void passThrough(Path dir, Quota quota) throws IOException, BadArchive {
        List<String> folders = List.of("/data", "/var/lib/db");
        Staging staging =
                new VolumeStore(new Context(null, null, new Random(1), null), new VolumeId("shop")).stage(null);
        try (var spool = new Spool(dir, "--temp");
                InputStream in = Files.newInputStream(dir.resolve("in.tar"));
                OutputStream out = Files.newOutputStream(dir.resolve("out.tar"))) {
            var sink = new ObjectSink() {
                @Override
                public ObjectId add(byte[] body) {
                    StoredObject object = staging.make(body);
                    spool.write(object);
                    return object.id();
                }

                @Override
                public void drop(ObjectId object) {
                    spool.delete(object);
                }
            };
            byte[] root = new Unpacking(new TarReader(in), folders, quota, sink)
                    .run(false)
                    .root();
            var export = new Export(new VolumeCopy(root, spool), folders);
            new Packing(new Listing(export), spool, out, (_, _) -> {}).run();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tar -C in -cS .                              | tar    | %Ts
            tar -C in -cS --format=pax data var/lib/db   | bsdtar | %T@
            bsdtar -C in -cf - --format=pax .            | tar    | %T@
            bsdtar -C in -cf - data var                  | tar    | %Ts
            """)
    void everyKindOfFileComesBackAsItWas(String pack, String unpacker, String time) throws Exception {
        String bsdtar = Tools.find("bsdtar");
        sh(MAKE);
        // bsdtar warns of the name that is not UTF-8.
        sh(pack.replace("bsdtar", bsdtar) + " >in.tar || test -s in.tar");

        passThrough(Quota.of(4 << 20));

        sh("mkdir out; %s -C out -xpf out.tar".formatted(unpacker.replace("bsdtar", bsdtar)));
        assertThat(sh(LIST.formatted("out", time))).isEqualTo(sh(LIST.formatted("in", time)));
        assertThat(Files.size(dir.resolve("out.tar"))).isLessThan(3 << 20);
        Files.move(dir.resolve("out.tar"), dir.resolve("in.tar"), StandardCopyOption.REPLACE_EXISTING);
        passThrough(Quota.of(4 << 20));
        assertThat(dir.resolve("out.tar")).hasSameBinaryContentAs(dir.resolve("in.tar"));
    }

    @Test
    void aFileWithHolesIsUnpackedRightlyOrNotAtAll() throws Exception {
        sh(
                "mkdir data; for name in a b $(printf 'c%.0s' $(seq 120)); do echo $name >data/$name; truncate -s 64K data/$name; done; tar -cSf in.tar data");

        passThrough(Quota.of(1 << 20));

        sh("python3 -m tarfile -e out.tar python; diff -r data python/data");
        sh("mkdir box; if %s tar -C box -xf out.tar; then diff -r data box/data; fi".formatted(Tools.find("busybox")));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/busybox-cannot-unpack-holes.md", withExceptions = Gap.class)
    void busyBoxUnpacksAFileWithHoles() throws Exception {
        sh("mkdir data box; echo text >data/file; truncate -s 64K data/file; tar -cSf in.tar data");
        passThrough(Quota.of(1 << 20));

        String outcome = sh("%s tar -C box -xf out.tar 2>&1 || echo stopped".formatted(Tools.find("busybox")));

        if (outcome.contains("stopped")) {
            throw new Gap("any tar unpacks an export: " + outcome);
        }
        sh("diff -r data box/data");
    }

    /** Passes an archive through in the folder that it is given, and prints how that ended. */
    static final class Alone {
        private Alone() {}

        public static void main(String[] arguments) throws IOException {
            try {
                passThrough(Path.of(arguments[0]), Quota.of(1 << 20));
                System.out.print("done");
            } catch (BadArchive | OperatorException refusal) {
                System.out.print(refusal.getMessage());
            }
        }
    }

    /** @param members Python, which adds to the archive {@code tar} or writes to its {@code file} */
    private String passThroughASmallHeap(String members) throws Exception {
        Files.writeString(dir.resolve("make.py"), """
                from tarfile import *
                import io
                file = io.open('in.tar', 'wb'); tar = open(fileobj=file, mode='w', format=PAX_FORMAT)
                """ + members + "\ntar.close(); file.close()");
        return sh("python3 make.py; ln -s /dev/null out.tar; '%s/bin/java' -Xmx64m -cp '%s' '%s' ."
                .formatted(
                        System.getProperty("java.home"), System.getProperty("java.class.path"), Alone.class.getName()));
    }

    /** Whole paths would take 100 MB. */
    @Test
    void manyFilesInADeepFolderNeedLittleMemory() throws Exception {
        assertThat(passThroughASmallHeap("""
                for i in range(1000): tar.addfile(TarInfo('data/' + ('n' * 250 + '/') * 400 + str(i)))
                """)).isEqualTo("done");
    }

    @Test
    void aPathThatNoImportCouldAlwaysReadIsRefused() throws Exception {
        assertThat(passThroughASmallHeap("tar.addfile(TarInfo('data/' + ('n' * 250 + '/') * 2100 + 'file'))"))
                .contains("has over 500000 bytes");
    }

    @Test
    void aSparseFilesMapCannotFillTheHeap() throws Exception {
        assertThat(passThroughASmallHeap("""
                parts = b'3000000\\n' + b'0\\n0\\n' * 3000000
                member = TarInfo('data/file'); member.size = len(parts)
                member.pax_headers = {'GNU.sparse.major': '1', 'GNU.sparse.realsize': '1'}
                tar.addfile(member, io.BytesIO(parts))
                """)).contains("more parts than there is memory for");
    }

    @Test
    void aLaterMemberWinsAndAFolderWithNoMemberGoesToItsFirstFilesOwner() throws Exception {
        sh(
                "mkdir -p data/sub; echo 1 >data/sub/file; tar -cf in.tar --format=ustar --owner=7 --group=8 data/sub/file; echo 22 >data/sub/file;"
                        + " tar -rf in.tar --format=ustar --owner=7 --group=8 data/sub/file");

        passThrough(Quota.of(1 << 20));

        assertThat(sh("tar --numeric-owner -tvf out.tar | awk '{print $2, $3, $6}'"))
                .isEqualTo("7/8 0 data/\n7/8 0 data/sub/\n7/8 3 data/sub/file\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            :                                                              ; it is empty
            tar -c mistyped || true                                        ; it has no members
            mkdir none && tar -C none -c .                                 ; it has no members
            tar -cz data                                                   ; it is not a tar archive
            tar -c data/big | head -c 100000                               ; it ends too soon
            tar -c data/file data/big | head -c 1024                       ; it ends too soon
            tar -c data/file data/big | sed 's,data/big,data/bug,'         ; is damaged
            tar -c data/file && tar -c data/big                            ; goes on after its end
            tar -C data -c .                                               ; is outside the volume, which has /data, /var/lib/db
            tar -c --transform s,data,database, data                       ; is outside the volume
            tar -cP data/../data/file                                      ; is outside the volume
            tar -c --transform s,data/file,var/file, data/file             ; is outside the volume
            tar -c --transform s,data/link,data, data/link                 ; must be a folder
            tar -c --transform s,data/file,data/link/x, data/link data/file; lies beneath a link
            tar -c --transform s,data/file,etc/passwd,RS data/file data/same; no earlier file
            tar -C / -c --transform s,dev,data, dev/null                   ; is a device
            tar -c data/huge | head -c 512                                 ; does not fit the volume
            tar -c --transform s,big,copy, data/big data/file --hard-dereference data/other; does not fit the volume
            """)
    void aBadArchiveIsRefused(String make, String why) throws Exception {
        sh(
                "mkdir data; echo 1 >data/file; ln data/file data/same; ln -s /etc data/link; truncate -s 600K data/big data/other; truncate -s 9G data/huge");
        sh("{ " + make + "; } >in.tar");

        assertThatThrownBy(() -> passThrough(Quota.of(1 << 20)))
                .isInstanceOf(BadArchive.class)
                .hasMessageContaining(why);
    }

    /** Each damaged header gets its checksum back, or nothing behind that check would be tried. */
    @Test
    void noDamageGetsAnythingButARefusal() throws Exception {
        sh(
                "mkdir data; cd data; echo 1 >file; ln file same; ln -s file link; echo 1 | dd of=sparse bs=1M seek=1 status=none; cd ..;"
                        + " tar -cSb1 --format=pax data >pax.tar; tar -cSb1 data >gnu.tar");
        var random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            byte[] bytes = Files.readAllBytes(dir.resolve(round % 2 == 0 ? "pax.tar" : "gnu.tar"));
            int block = Member.BLOCK * random.nextInt(bytes.length / Member.BLOCK);
            for (int left = random.nextInt(1, 6); left > 0; left--) {
                bytes[block + random.nextInt(random.nextBoolean() ? 160 : Member.BLOCK)] =
                        (byte) "0179-./ \n\0\200\377xLS".charAt(random.nextInt(15));
            }
            if (bytes[block + 257] == 'u') {
                byte[] sum = "%06o\0 "
                        .formatted(Member.checksum(Arrays.copyOfRange(bytes, block, block + Member.BLOCK)))
                        .getBytes(UTF_8);
                System.arraycopy(sum, 0, bytes, block + 148, sum.length);
            }
            Files.write(dir.resolve("in.tar"), bytes);

            assertThat(catchThrowable(() -> passThrough(Quota.of(1 << 20))))
                    .as("round %d", round)
                    .satisfiesAnyOf(
                            failure -> assertThat(failure).isNull(),
                            failure -> assertThat(failure).isInstanceOf(BadArchive.class));
        }
    }
}
