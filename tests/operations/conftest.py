import shutil
import tempfile
from pathlib import Path

import pytest
from rig import Site


@pytest.fixture
def folder(request):
    """Not pytest's own, whose path is too long for a Unix socket. The processes' log is shown if the test fails."""
    path = Path(tempfile.mkdtemp(prefix="hitless-", dir=getattr(request.module, "FOLDERS_IN", None)))
    yield path
    if (path / "log").exists():
        print((path / "log").read_text()[-8000:])
    shutil.rmtree(path)


@pytest.fixture
def make_site(folder):
    sites = []

    def make(**options):
        sites.append(Site(folder, **options))
        return sites[-1]

    yield make
    for site in sites:
        site.close()


@pytest.fixture
def site(make_site):
    """A protected pair, with no steering."""
    site = make_site()
    site.start()
    return site
