"""The manual page and the shell completion keep up with the command."""

import os
import re
import subprocess
from pathlib import Path

import pytest

_PACKAGING = Path(__file__).resolve().parents[2] / "packaging"
_HITLESS = Path(os.environ["HITLESS_BIN"]) / "hitless"


def _complete(*words):
    """What bash offers for the last of `words`."""
    script = """
        source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))
        _hitless "$1" "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"; echo "${COMPREPLY[@]}"
    """
    command = ["bash", "-c", script, _PACKAGING / "completion.bash", _HITLESS, *words]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout.split()


def _commands(*words):
    subcommands = _complete(*words, "")
    return [each for word in subcommands for each in _commands(*words, word)] if subcommands else [" ".join(words)]


def test_completion_offers_subcommands_and_their_options():
    assert _complete("switch") == ["switchover"]
    assert {"--config", "--json"} <= set(_complete("status", "--"))


def test_completion_leaves_file_names_to_the_shell():
    assert _complete("status", "--config", "") == []


@pytest.mark.parametrize("command", _commands())
def test_manual_describes_the_command_and_its_options(command):
    manual = (_PACKAGING / "hitless.8").read_text().replace("\\-", "-")
    assert re.search(rf"^\.TP\n\\fB{command}\\fR", manual, re.MULTILINE)
    assert [option for option in _complete(*command.split(), "--") if option not in manual] == []
