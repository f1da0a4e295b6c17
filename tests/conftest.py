"""An expected failure must be the expected one: `xfail(reason=..., shows="a part of its message or failing line")`.

A bug that can show in several ways has a tuple of them.
"""

import pytest


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if not hasattr(report, "wasxfail") or call.excinfo is None or call.excinfo.errisinstance(pytest.xfail.Exception):
        return
    shows = item.get_closest_marker("xfail").kwargs.get("shows", ())
    messages = [shows] if isinstance(shows, str) else shows
    failing_lines = [line for line in str(item.repr_failure(call.excinfo)).splitlines() if line.startswith((">", "E "))]
    if call.when != "call" or not any(message in line for message in messages for line in failing_lines):
        del report.wasxfail
        report.outcome = "failed"
        report.sections.append(("expected failure", f"It was to fail in its own body, and to show: {shows}"))
