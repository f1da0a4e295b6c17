"""Every link between the documents leads to a file that exists, and to a heading of that file."""

import re
from pathlib import Path

_ROOT = Path(__file__).resolve().parents[2]
_PAGES = [
    *_ROOT.glob("*.md"),
    *(
        page
        for folder in ("client", "docs", "drill", "exec", "src", "tests")
        for page in (_ROOT / folder).rglob("*.md")
    ),
]


def _prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def _anchors(page):
    headings = re.findall(r"^#+ (.*)$", _prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def _leads_somewhere(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in _anchors(target))


def test_every_link_leads_somewhere():
    links = [(page, link) for page in _PAGES for link in re.findall(r"\]\(([^):\s]+)\)", _prose(page))]
    assert len(links) > 100
    assert [f"{page.relative_to(_ROOT)}: {link}" for page, link in links if not _leads_somewhere(page, link)] == []
