"""Strict reading of TOML into dataclasses, with errors that name the file, the line and the key."""

import dataclasses
import difflib
import json
import math
import tomllib


class BadKey(Exception):
    """`path` leads from the top of the document to the key, through table names and array indices."""

    def __init__(self, path, problem):
        super().__init__(problem)
        self.path = tuple(path)
        self.problem = problem

    def describe(self, file_name, text):
        name = ".".join(part for part in self.path if isinstance(part, str))
        return f"{file_name}:{line_of(text, self.path)}: {name}: {self.problem}"


def key(default, check):
    """A dataclass field that a file may set. `check` returns the value to keep, or raises ValueError."""
    return dataclasses.field(default=default, metadata={"check": check})


def table(kind):
    return key(kind(), lambda value: read(kind, value))


def tables(kind):
    def check(values):
        if not isinstance(values, list):
            raise ValueError("must be an array of tables, written with double brackets")
        return tuple(_within(index, lambda value: read(kind, value), value) for index, value in enumerate(values))

    return key((), check)


def read(kind, values):
    if not isinstance(values, dict):
        raise ValueError(f"must be a table, not {_show(values)}")
    checks = {field.name: field.metadata["check"] for field in dataclasses.fields(kind) if field.metadata}
    for name in values:
        if name not in checks:
            near = difflib.get_close_matches(name, checks, 1)
            hint = f"did you mean {near[0]}?" if near else f"the keys here are {', '.join(checks)}"
            raise BadKey([name], f"unknown key; {hint}")
    return kind(**{name: _within(name, checks[name], value) for name, value in values.items()})


def _within(name, check, value):
    try:
        return check(value)
    except ValueError as error:
        raise BadKey([name], str(error)) from None
    except BadKey as error:
        raise BadKey((name, *error.path), error.problem) from None


def integer(low, high):
    def check(value):
        if type(value) is not int or not low <= value <= high:
            raise ValueError(f"must be a whole number from {low} to {high}, not {_show(value)}")
        return value

    return check


def number(low=0, high=math.inf):
    def check(value):
        if type(value) not in (int, float) or not math.isfinite(value) or not low <= value <= high:
            bounds = f"of at least {low}" if high == math.inf else f"from {low} to {high}"
            raise ValueError(f"must be a number {bounds}, not {_show(value)}")
        return value

    return check


def positive(value):
    if type(value) not in (int, float) or not 0 < value < math.inf:
        raise ValueError(f"must be a number above 0, not {_show(value)}")
    return value


def boolean(value):
    if type(value) is not bool:
        raise ValueError(f"must be true or false, not {_show(value)}")
    return value


def one_of(*choices):
    def check(value):
        if value not in choices:
            raise ValueError(f"must be one of {', '.join(map(_show, choices))}, not {_show(value)}")
        return value

    return check


def rows(**columns):
    """An array of arrays, each with one value for each of the named columns."""

    def check_row(row):
        if not isinstance(row, list) or len(row) != len(columns):
            raise ValueError(f"each entry must be [{', '.join(columns)}], not {_show(row)}")
        for (name, check_cell), cell in zip(columns.items(), row):
            try:
                check_cell(cell)
            except ValueError as error:
                raise ValueError(f"{name} {error}") from None
        return tuple(row)

    def check(value):
        if not isinstance(value, list):
            raise ValueError(f"must be an array of [{', '.join(columns)}], not {_show(value)}")
        return tuple(map(check_row, value))

    return check


def _show(value):
    return json.dumps(value, default=str)


def line_of(text, path):
    """The line that sets `path` or, if the file leaves it at its default, the nearest table around it.

    tomllib keeps no positions, so this asks it for the first statement after which the key exists.
    """
    lines = text.splitlines(keepends=True)
    best_depth, best_line, statement_start = 0, 1, 1
    for end in range(1, len(lines) + 1):
        try:
            depth = _depth_present(tomllib.loads("".join(lines[:end])), path)
        except tomllib.TOMLDecodeError:
            continue  # In the middle of a value that spans lines.
        if depth > best_depth:
            best_depth, best_line = depth, statement_start
        statement_start = end + 1
    return best_line


def _depth_present(document, path):
    for depth, part in enumerate(path):
        try:
            document = document[part]
        except (KeyError, IndexError):
            return depth
    return len(path)
