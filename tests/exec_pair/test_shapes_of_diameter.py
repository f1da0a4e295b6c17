"""The table of test_shapes.py, with the messages taken for Diameter's."""

import pytest
from test_shapes import ENDS, SHAPES, check_cell


@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize("shape", SHAPES)
def test_each_request_is_done_once_or_recoverable(run, peer, port, aside, tmp_path, shape, end):
    check_cell(run, peer, port, aside, tmp_path / "ledger", shape, ENDS[end], "diameter")
