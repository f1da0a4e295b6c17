import pytest

pytest.register_assert_rewrite("recorded_run")
from recorded_run import RecordedRun  # noqa: E402


@pytest.fixture
def run(tmp_path):
    return RecordedRun("plain", tmp_path)


@pytest.fixture
def pair(tmp_path):
    return RecordedRun("twins", tmp_path)
