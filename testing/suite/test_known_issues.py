"""Holds the page of known issues, and the tests that are expected to fail, to each other.

Both name an issue by its page in journal/bugs: a Java test in `@ExpectedToFail`, and a script by its own name.
"""

import re
import unittest

from testing.suite import bug_index, java
from testing.suite.pool import ROOT

PAGE = r"journal/bugs/([\w.-]+)\.md"


def expected_failures() -> set[str]:
    """The pages that they name."""
    sources = "".join(test.source.read_text() for test in java.test_classes())
    named = re.findall(rf'@ExpectedToFail\b(?:\(\s*(?:value =\s*)?"{PAGE})?', sources)
    return {*named, *(script.stem for script in ROOT.glob("testing/open-bugs/[FGK]*.py"))}


class KnownIssuesTest(unittest.TestCase):
    """A test that begins to pass fails the build, and cannot then be taken out while its issue is listed."""

    def setUp(self) -> None:
        """Reads the pages. A limit is an issue that has no fix."""
        self.page = "".join((ROOT / "docs" / name).read_text() for name in ("known-issues.md", "limits.md"))
        self.tested = expected_failures()

    def test_each_known_issue_has_an_expected_failure(self) -> None:
        """An issue is a section of the third level."""
        issues = re.split(r"^### ", self.page, flags=re.MULTILINE)[1:]
        self.assertTrue(issues)
        for issue in issues:
            with self.subTest(issue.partition("\n")[0]):
                pages = set(re.findall(PAGE, issue))
                self.assertTrue(pages, "it links to no page in journal/bugs")
                self.assertEqual(set(), pages - self.tested, "no test is expected to fail for these")

    def test_each_expected_failure_is_a_known_issue(self) -> None:
        """Or a missed target of speed."""
        listed = set(re.findall(PAGE, self.page + (ROOT / "docs/performance.md").read_text()))
        self.assertEqual(set(), self.tested - listed)

    def test_the_index_of_bugs_is_current(self) -> None:
        """Its statuses come from these pages."""
        self.assertTrue(bug_index.INDEX.read_text() == bug_index.index(), "run: python3 -m testing.suite.bug_index")
