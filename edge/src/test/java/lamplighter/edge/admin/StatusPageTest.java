package lamplighter.edge.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import lamplighter.node.admin.AdminServer;
import lamplighter.protocol.routing.Router.Holder;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.link.FailingApps;
import lamplighter.protocol.state.roster.Member;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.support.ui.ExpectedConditions;
import org.openqa.selenium.support.ui.WebDriverWait;

/** The status page in headless Chromium, at 3,000 boxes. It leaves a picture in target/status-page.png. */
class StatusPageTest {
    private static final String MARKUP = "<img src=x onerror=\"document.title='run'\">";

    private ChromeDriver browser;

    private static Optional<File> onPath(String program) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst();
    }

    @BeforeEach
    void openBrowser() {
        Optional<File> chromium = onPath("chromium");
        Optional<File> driver = onPath("chromedriver");
        assumeTrue(
                (chromium.isPresent() && driver.isPresent()) || System.getenv("LAMPLIGHTER_TEST_REQUIRE_TOOLS") != null,
                "install chromium and chromium-driver to test the status page");
        var options = new ChromeOptions()
                .setBinary(chromium.orElseThrow())
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-sync",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-dev-shm-usage",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--hide-scrollbars",
                        "--window-size=1340,1400");
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox");
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driver.orElseThrow())
                        .build(),
                options);
    }

    @AfterEach
    void closeBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    private void awaitText(String id, String text) {
        new WebDriverWait(browser, Duration.ofSeconds(30), Duration.ofMillis(100))
                .until(ExpectedConditions.textToBePresentInElementLocated(By.id(id), text));
    }

    private static FailingApps failing(int count, String app, String why) {
        return new FailingApps(count, List.of(new FailingApps.App(app, why, 180_000)));
    }

    @Test
    void isRedWhileAnAppFailsThoughItsBoxIsWell() throws Exception {
        var fleet = new FakeFleet(2);
        fleet.add("shop.example", "shop", 0);
        fleet.failing.put("box-0000", failing(1, "shop", "it keeps failing: exited with status 1"));
        var server = new AdminServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
        try (server;
                var _ = new EdgeApi(
                        server,
                        new PrometheusRegistry(),
                        new EdgeProfile("e", "p", "key"),
                        fleet,
                        null,
                        fleet.logs())) {
            browser.get("http://127.0.0.1:" + server.start().port());
            awaitText("verdict", "1 app is failing");
            assertThat(browser.findElement(By.id("verdict")).getDomAttribute("class"))
                    .isEqualTo("bad");

            fleet.failing.clear();

            awaitText("verdict", "no app is failing");
            assertThat(browser.findElement(By.id("verdict")).getDomAttribute("class"))
                    .isEmpty();
            assertThat(browser.findElement(By.id("failing-apps")).isDisplayed()).isFalse();
        }
    }

    @Test
    void followsAFailoverAndKeepsTextAsText() throws Exception {
        var fleet = new FakeFleet(3000);
        for (int i = 0; i < 12_000; i++) {
            fleet.add("shop-" + i + ".example", "shop-" + i, i % 3000);
        }
        var server = new AdminServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
        var edge = new EdgeProfile("edge-1", "datacenter", "key");
        try (server;
                var _ = new EdgeApi(server, new PrometheusRegistry(), edge, fleet, null, fleet.logs())) {
            String origin = "http://127.0.0.1:" + server.start().port();
            browser.get(origin);
            awaitText("verdict", "Every hostname has a live box");
            assertThat(browser.executeScript("return document.querySelectorAll('#pools .box').length"))
                    .isEqualTo(3000L);

            Member leaving = fleet.members.get(700);
            fleet.members.set(700, new Member(701, leaving.incarnation(), 1, leaving.profile(), BoxState.DRAINING));
            fleet.silent.add("box-1502");
            for (int slot : List.of(41, 977, 1177)) {
                fleet.kill(slot, "no beat for its lease of 8 s");
            }
            awaitText("verdict", "12 hostnames are dark");
            fleet.holders.put(41, new Holder(fleet.members.get(100), 2));
            fleet.holders.put(977, new Holder(fleet.members.get(2000), 2));
            awaitText("verdict", "4 hostnames are dark");
            awaitText("dark", "shop-1177.example no-owner");
            awaitText("departures", "box-0041 2027-01-05 09:30:00 no beat");
            awaitText("moves", "shop-3041.example and 3 more box-0041 box-0101 2");
            awaitText("pools", "box-1502 silent");
            browser.findElement(By.id("search")).sendKeys("177.EX");
            awaitText("found", "shop-177.example shop-177 box-0177 1");
            browser.findElement(By.id("search")).clear();
            browser.findElement(By.id("search")).sendKeys("1177.");
            awaitText("found", "shop-11177.example shop-11177 box-2177 1\nshop-1177.example shop-1177 dark: no-owner");
            new WebDriverWait(browser, Duration.ofSeconds(30))
                    .until(ExpectedConditions.numberOfElementsToBe(By.cssSelector("#found tr"), 2));
            fleet.failing.put("box-0007", failing(1, "shop-7", "it keeps failing: exited with status 1"));
            awaitText("verdict", "4 hostnames are dark, and 1 app is failing");
            fleet.failing.put("box-0008", failing(1, "shop-8", "the bucket has lost a part of its volume: its head"));
            fleet.failing.put("box-0009", failing(1, "shop-9", "it does not start: no such image"));
            awaitText("failing", "shop-9 box-0009 it does not start: no such image 3 min");
            Files.write(Path.of("target/status-page.png"), browser.getScreenshotAs(OutputType.BYTES));

            fleet.failing.clear();
            fleet.members.forEach(
                    member -> fleet.failing.put(member.box(), failing(400, "on-" + member.box(), MARKUP)));
            awaitText("total-failing", "1,198,800");
            awaitText("failing-note", "And 1,198,788 more");
            awaitText("failing", MARKUP);
            assertThat(browser.findElements(By.cssSelector("#failing tr"))).hasSize(12);

            fleet.kill(5, MARKUP);
            browser.findElement(By.id("search")).sendKeys(MARKUP);
            awaitText("departures", MARKUP);
            awaitText("found-note", MARKUP);
            assertThat(browser.findElements(By.tagName("img"))).isEmpty();
            assertThat((List<?>)
                            browser.executeScript("return performance.getEntriesByType('resource').map(e => e.name)"))
                    .isNotEmpty()
                    .allMatch(url -> url.toString().startsWith(origin));
        }
        awaitText("verdict", "this page is out of date");
    }
}
