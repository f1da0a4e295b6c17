"""Every link between the documents leads to a file that exists, and to a heading of that file."""

import re
import subprocess
from pathlib import Path

_ROOT = Path(__file__).resolve().parents[2]
_PAGES = [
    *_ROOT.glob("*.md"),
    *(
        page
        for folder in ("client", "docs", "drill", "exec", "proxy", "src", "tests")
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


def _dead_links(root, pages):
    links = [(page, link) for page in pages for link in re.findall(r"\]\(([^):\s]+)\)", _prose(page))]
    assert len(links) > 100
    return [f"{page.relative_to(root)}: {link}" for page, link in links if not _leads_somewhere(page, link)]


def test_every_link_leads_somewhere():
    assert _dead_links(_ROOT, _PAGES) == []


def test_packaged_manual_is_whole_and_has_no_dead_link(tmp_path):
    subprocess.run([_ROOT / "packaging/manual.py", tmp_path], check=True)
    for page in (_ROOT / "README.md", _ROOT / "CHANGELOG.md", *(_ROOT / "docs").rglob("*.md")):
        assert (tmp_path / page.relative_to(_ROOT)).read_text() == page.read_text()
    # The journal's own links are not kept up.
    pages = [page for page in tmp_path.rglob("*.md") if page.parent.name != "journal"]
    assert _dead_links(tmp_path, pages) == []
