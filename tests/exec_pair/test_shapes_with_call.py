"""The table of test_shapes.py under the contract `call`."""

import pytest
from test_shapes import ENDS, SHAPES, check_cell


@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize("shape", SHAPES)
def test_the_list_is_exact_if_the_contract_is_kept(run, peer, port, aside, tmp_path, shape, end):
    check_cell(run, peer, port, aside, tmp_path / "ledger", shape, ENDS[end], "none", "call")
