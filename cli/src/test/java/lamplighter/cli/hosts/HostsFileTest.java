package lamplighter.cli.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.List;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.state.catalog.AppName;
import lamplighter.protocol.state.catalog.Hostname;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostsFileTest {
    private static HostsFile parse(String text) {
        try {
            return new HostsFile(Reader.of(text), () -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void aLargeFileIsReadInPartsWithEveryRowAndLineNumber(String end) {
        var text = new StringBuilder("hostname,note" + end);
        for (int i = 0; i < 30_000; i++) {
            text.append("h" + i + ".example,\"" + ("a note" + end).repeat(19) + "\"" + end);
        }

        var file = parse(text + "bad..example" + end + "last.example,\"open" + end);

        assertThat(file.assignments()).hasSize(30_000);
        assertThat(file.lineOf("h29999.example")).isEqualTo(2 + 20 * 29_999);
        assertThat(file.problems()).extracting(Problem::line).containsExactly(600_002L, 600_003L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hostname,app\na.example,shop\nb.example,\n",
                "\uFEFFhostname,app\r\na.example,shop\r\nb.example,\r\n",
                "hostname,app\ra.example,shop\rb.example",
                "hostname;app\na.example;shop\nb.example;\n",
                "hostname\tapp\na.example\tshop\nb.example\t\n",
                "\"hostname\",\"app\"\n\"a.example\",\"shop\"\n\"b.example\",\"\"\n",
                "\nhostname,app\n\na.example,shop\n,\n  \nb.example\n,,\n",
                "Customers, as of \"March\n\nHostname;App\na.example;shop\nb.example\n",
                "sep=;\nHOST NAME;APP;;\nA.EXAMPLE.;shop;;\nb.example;;;\n",
                " hostname , app \n a.example\u00a0, \"shop\" \nb.example , \n",
                "note,app,hostname\n\"two\nlines\",shop,a.example\n,,b.example\n",
                "Domain name,Domain type,App\na.example,x,shop\nb.example,y,\n",
                "Domain\ndomain,hostname,app\nc.example,a.example,shop\nc.example,b.example\n",
                "#,hostname,app\n1,a.example,shop\n2,b.example,\n",
                "hostname,app\n# From the old panel, \"legacy\" plan only, \"$1\na.example,shop\nb.example\n",
                "customer,hostname,app\nAcme,a.example,shop\n# Bolt,c.example,c\n#no more, see below\nCog,b.example\n",
                "# old,c.example,c\ncustomer,hostname,app\nAcme,a.example,shop\nCog,b.example\n",
                "hostname,app,note\na.example,shop,\"see\n#12\"\nb.example\n",
                "number,hostname,app\n#1,a.example,shop\n#2,b.example,\n",
                "hostname,app\na.example,shop\n# a remark\nhostname,app\nb.example\na.example,shop\n"
            })
    void aTableIsReadAsPeopleSaveIt(String text) {
        var file = parse(text);

        assertThat(file.problems()).isEmpty();
        assertThat(file.assignments())
                .containsExactly(new Assignment("a.example", "shop"), new Assignment("b.example", null));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.example\nb.example",
                "\uFEFFa.example\r\n\r\n B.example. \r\n",
                "Domain\r\na.example\r\nb.example\r\n",
                "# ours\n\"a.example\"\nb.example\n",
                "sep=;\na.example\nb.example\n",
                "a.example;;\nb.example;;\n",
                "Our domains\nHostname\na.example\nb.example\n",
                "hostname\na.example\nhostname\nb.example\n"
            })
    void soIsAList(String text) {
        var file = parse(text);

        assertThat(file.problems()).isEmpty();
        assertThat(file.assignments())
                .containsExactly(new Assignment("a.example", null), new Assignment("b.example", null));
    }

    @Test
    void whatCouldBeMisreadIsAProblemThatNamesItsLine() {
        assertProblem("a.example\n\nb..example\n", "line 3: 'b..example' is not a hostname");
        assertProblem("a.example,shop\n", "line 1: a file with several columns needs the header");
        assertProblem("hostname,app\na.example,x\napp,hostname\ny,b.example\n", "line 3: it is a second header");
        assertProblem("Domains\na.example\n", "line 1: 'Domains' has no dot");
        assertProblem("hostname,app\na.example,x\nTotal,1\n", "line 3: 'Total' has no dot");
        assertProblem("a.example\nhostname\nb.example\n", "line 1: 'a.example' stands above the header");
        assertProblem("acme,a.example,a\ncustomer,hostname,app\n", "line 1: 'a.example' stands above the header");
        assertProblem("customer,hostname\nAcme,a.example\n#Bolt,b.example\n", "line 3: it starts with # and has");
        assertProblem("number,hostname\n1,a.example\n#2,b.example\n", "line 3: it starts with # and has");
        assertProblem("hostname,note\na.example,\"\nb.example,\"\n", "line 2: a quote here runs on");
        assertProblem("note,hostname\n\",a.example\n\",b.example\n", "line 2: a quote here runs on");
        assertProblem("hostname,app,App\n", "line 1: two columns are named app");
        assertProblem("hostname,app\na.example,x,y\n", "line 2: it has more columns");
        assertProblem("hostname,app\n,shop\n", "line 2: the hostname is missing");
        assertProblem("hostname,app\na.example,=cmd()\n", "line 2: '=cmd()' is not an app name");
        assertProblem(
                "hostname,app\na.example,x\nA.example,y\n",
                "line 3: a.example is given to app y here, but to app x on line 2");
        assertProblem("Title\nhostname,note\na.example,\"two\nlines\"\n\"b.example\n", "line 5: a quote is not closed");
    }

    @Test
    void everyBadLineIsNumberedAsSedWould() {
        var file = parse(
                "T\ritle\nDomain\r\n\"v\r\rpn.example\"\r\na.example\r\n\"x\"y\r\nb..example\r\n\"open\r\nc.example\r\nd:80\r\n");

        assertThat(file.problems()).extracting(Problem::line).containsExactly(3L, 5L, 6L, 7L, 9L);
        assertThat(parse("a.example\rb..example\r").problems())
                .extracting(Problem::line)
                .containsExactly(2L);
        assertProblem("a.example,x\nb.example,y\n", "line 1: a file with several columns");
        assertProblem("host,domain\nwww,a.example\n", "line 1: several columns may hold");
    }

    @Test
    void onlyALineThatCannotMisleadAboutOthersMayBeSkipped() {
        var file = parse("hostname,app\na.example,x\nb..example\nc.example,x\na.example,y\n");

        assertThat(file.problems()).hasSize(2).allMatch(Problem::skippable);
        assertThat(file.assignments()).containsExactly(new Assignment("c.example", "x"));
        for (String text :
                List.of("hostname,app\napp,hostname\nx.y,b.example\n", "hostname,note\na.example,\"see\nb.example\n")) {
            assertThat(parse(text).problems()).isNotEmpty().noneMatch(Problem::skippable);
        }
    }

    @Test
    void likelyMistakesArePointedOut() {
        assertThat(parse("hostname,application\na.example,shop\n").warnings())
                .singleElement()
                .asString()
                .contains("[application]");
        assertThat(parse("hostname,app\na.example,shop\nb.example,Shop\n").warnings())
                .singleElement()
                .asString()
                .contains("line 3: shop and Shop");
        assertThat(parse("").warnings()).containsExactly("it has no hostnames");
    }

    @Property(tries = 3000)
    void anyTextGivesValidNamesOrProblems(@ForAll("fragments") List<String> fragments) {
        var file = parse(String.join("", fragments));

        assertThat(file.problems()).allMatch(problem -> problem.toString().matches("line [1-9]\\d*: .+"));
        assertThat(file.assignments()).allSatisfy(assignment -> {
            assertThat(Hostname.normalise(assignment.hostname())).isEqualTo(assignment.hostname());
            assertThat(AppName.isValid(assignment.appOrDefault())).isTrue();
        });
    }

    @Test
    void anExportedRowIsNoHeaderWhateverItsNames() {
        String id = "a".repeat(32);
        var file = parse("hostname,app,app_id\ndomain,app,%1$s\nhostname,app,%1$s\n".formatted(id));

        assertThat(file.problems()).isEmpty();
        assertThat(file.assignments()).extracting(Assignment::hostname).containsExactly("domain", "hostname");
        assertProblem("hostname,app,app_id\na.example,x\napp,hostname,note\n", "line 3: it is a second header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NULL", "null", "None", "nil", "undefined", "NA", "NaN", "nan", "\\N", "(null)", "#N/A"})
    void aMarkForAMissingValueIsNoApp(String mark) {
        assertProblem("hostname\tapp\na.example\tnullable\nb.example\t" + mark, "line 3: ");
        assertProblem("hostname,app,app_id\na.example," + mark + "," + mark, "line 2: ");
    }

    @Test
    void butAnExportMayHaveAnAppOfThatName() {
        var file = parse("hostname,app,app_id\na.example,NULL," + "a".repeat(32));

        assertThat(file.problems()).isEmpty();
        assertThat(file.assignments()).extracting(Assignment::app).containsExactly("NULL");
    }

    @Test
    void aTitleAboveAPlainListIsNamedAsOne() {
        assertProblem("Our domains\na.example\n", "line 1: it has a space, as a title does");
    }

    @Provide
    Arbitrary<List<String>> fragments() {
        return Arbitraries.of(
                        "hostname",
                        "app",
                        "a.example",
                        "*.b.example",
                        "ü",
                        ",",
                        ";",
                        "\t",
                        "\"",
                        "\n",
                        "\r",
                        " ",
                        "#",
                        "\0")
                .list()
                .ofMaxSize(20);
    }

    private static void assertProblem(String text, String start) {
        assertThat(parse(text).problems()).singleElement().asString().startsWith(start);
    }
}
